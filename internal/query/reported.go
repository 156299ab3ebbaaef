package query

import (
	"context"

	"entente/internal/record"
	"entente/internal/storage/picture"
	"entente/internal/store"
)

// Reported streams what a feed last said on each fact of some partitions. It reads
// the picture, not the logs.
func (r *Reader) Reported(ctx context.Context, recall picture.Recall, parts []record.Partition, yield func([]record.Record) error) error {
	teller := recall.Teller
	ask := reportedAsk{teller.Network, teller.Source, teller.JoinedBoot, teller.Authority, teller.Level, recall.Issuer, recall.Era}
	return ahead(ctx, eachPartition(parts), func(page packedRun) error {
		records, err := record.ReadRows(page.Network, page.Rows, page.Count)
		if err != nil {
			return err
		}
		return yield(records)
	}, func(ctx context.Context, p record.Partition, emit func(packedRun) error) error {
		pages, _, err := reportedQuery.Ask(ctx, r.store, []record.Partition{p}, false, ask)
		if err != nil {
			return err
		}
		return emit(pages[0])
	})
}

type reportedAsk struct {
	Network, Source, Boot, Authority, Level, Issuer string
	Era                                             record.Era
}

var reportedQuery = store.Query[reportedAsk, packedRun]{
	Name: "reported",
	Run: func(_ context.Context, shards []store.Shard, ask reportedAsk) (packedRun, error) {
		teller := record.Intern(ask.Network, ask.Source, ask.Boot, ask.Authority, ask.Level)
		records := shards[0].Picture.Reported(picture.Recall{Teller: teller, Issuer: ask.Issuer, Era: ask.Era})
		return packedRun{Network: ask.Network, Count: len(records), Rows: record.AppendRows(nil, records)}, nil
	},
}
