package query

import (
	"context"

	"entente/internal/record"
	"entente/internal/store"
)

// Reported streams a teller's highest-numbered report on each fact of some
// partitions, without its Extra. It reads the picture, not the logs, so its cost
// does not grow with history.
func (r *Reader) Reported(ctx context.Context, teller *record.Teller, parts []record.Partition, yield func([]record.Record) error) error {
	ask := reportedAsk{teller.Network, teller.Source, teller.Boot, teller.Authority, teller.Level}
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

type reportedAsk struct{ Network, Source, Boot, Authority, Level string }

var reportedQuery = store.Query[reportedAsk, packedRun]{
	Name: "reported",
	Run: func(_ context.Context, shards []store.Shard, ask reportedAsk) (packedRun, error) {
		records := shards[0].Picture.Reported(record.Intern(ask.Network, ask.Source, ask.Boot, ask.Authority, ask.Level))
		return packedRun{Network: ask.Network, Count: len(records), Rows: record.AppendRows(nil, records)}, nil
	},
}
