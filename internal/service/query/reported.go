package query

import (
	"context"
	"errors"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// ErrRelisted means that a feed has been loaded by a later release, whose reports replace all that the caller could make.
var ErrRelisted = errors.New("this feed has been loaded by a newer entente import: upgrade this one")

// Reported streams what a boot last said on each fact of some partitions. It reads
// the picture, not the logs.
func (r *Reader) Reported(ctx context.Context, recall picture.Recall, parts []record.Partition, yield func([]record.Record) error) error {
	return recallEach(ctx, r, reportedQuery, recall, parts, func(page reportedPage) error {
		if page.Relisted {
			return ErrRelisted
		}
		records, err := page.Run.Unpack()
		if err != nil {
			return err
		}
		return yield(records)
	})
}

// Listed streams what a feed says in each of some partitions.
func (r *Reader) Listed(ctx context.Context, recall picture.Recall, parts []record.Partition, yield func(answer.FeedPage) error) error {
	state := r.store.Board.State()
	var partial []string
	for kind, mark := range metadata.MarksOf(state) {
		if mark.Partial {
			partial = append(partial, kind)
		}
	}
	slices.Sort(partial)
	return recallEach(ctx, r, listedQuery, recall, parts, func(page answer.FeedPage) error {
		page.Partial = partial
		for _, loss := range state.Losses() {
			if loss.Date().After(page.Lost) {
				page.Lost = loss.Date()
			}
		}
		if err := r.widen(ctx, recall, &page); err != nil {
			return err
		}
		return yield(page)
	})
}

// widen adds to a page what lies under its things' agreed ids.
func (r *Reader) widen(ctx context.Context, recall picture.Recall, page *answer.FeedPage) error {
	const atOnce = 500
	for ids := range slices.Chunk(page.Linked, atOnce) {
		g := r.gathering("", false, answer.Freshness{})
		if err := r.Links.Gather(ctx, g, ids...); err != nil {
			return err
		}
		for i := range page.Facts {
			if _, linked := slices.BinarySearch(ids, page.Facts[i].Thing); linked {
				g.Group(page.Facts[i].Thing, false).Widen(recall, &page.Facts[i])
			}
		}
	}
	return nil
}

func recallEach[Page any](ctx context.Context, r *Reader, q store.Query[recallAsk, Page], recall picture.Recall, parts []record.Partition, yield func(Page) error) error {
	teller := recall.Teller
	ask := recallAsk{teller.Network, teller.Source, teller.JoinedBoot, teller.Authority, teller.Level, recall.Issuer, recall.Era, recall.Now}
	return ahead(ctx, eachPartition(parts), yield, func(ctx context.Context, p record.Partition, emit func(Page) error) error {
		pages, _, err := q.Ask(ctx, r.store, []record.Partition{p}, false, ask)
		if err != nil {
			return err
		}
		return emit(pages[0])
	})
}

type recallAsk struct {
	Network, Source, Boot, Authority, Level, Issuer string
	Era                                             record.Era
	Now                                             int64
}

func (ask recallAsk) recall() picture.Recall {
	return picture.Recall{Teller: record.Intern(ask.Network, ask.Source, ask.Boot, ask.Authority, ask.Level), Issuer: ask.Issuer, Era: ask.Era, Now: ask.Now}
}

type reportedPage struct {
	Run      record.Packed
	Relisted bool
}

var reportedQuery = store.Query[recallAsk, reportedPage]{
	Name: "last-reported",
	Run: func(_ context.Context, shards []store.Shard, ask recallAsk) (reportedPage, error) {
		records, relisted := shards[0].Picture.Reported(ask.recall())
		return reportedPage{record.Packed{Network: ask.Network, Count: len(records), Rows: record.AppendRows(nil, records)}, relisted}, nil
	},
}

var listedQuery = store.Query[recallAsk, answer.FeedPage]{
	Name: "listed",
	Run: func(_ context.Context, shards []store.Shard, ask recallAsk) (answer.FeedPage, error) {
		return shards[0].Picture.Listed(ask.recall()), nil
	},
}
