package ingest

import (
	"context"
	"slices"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// An orphan is a withdrawal on a thing of which nothing shareable is held, in a partition that has lost data. What it
// takes back may have been home-only, and it would tell partners that the thing exists. So it is held as a repeat is; see lost.go.

// findOrphans parts a batch's rows into its orphans and the rest. It fails those of which it cannot tell.
func (s *Service) findOrphans(ctx context.Context, all rows) (orphans, rest rows) {
	if len(s.store.Board.State().Losses()) == 0 {
		return nil, all
	}
	claimed := map[string]bool{}
	for _, row := range all {
		claimed[row.Thing] = claimed[row.Thing] || !homeonly.Withdraws(&row.Record)
	}
	unknown, unanswered, why := s.unknownQuery().ask(ctx, s.store, all.where(func(row *Row) bool {
		return !claimed[row.Thing] && !row.HomeOnly && !row.Flags.Has(writes.Vouched) && !s.lastLoss(row.Partition).IsZero()
	}), false)
	unanswered.fail(why)
	return all.where(func(row *Row) bool { return unknown[row] }), all.where(func(row *Row) bool { return !unknown[row] })
}

// holdOrphans saves them at home. One that speaks of a known secret stays there for good.
func (s *Service) holdOrphans(ctx context.Context, batch, orphans rows) {
	if orphans == nil {
		return
	}
	s.review(ctx, batch, orphans)
	held := orphans.where(func(row *Row) bool { return !row.Kept })
	for _, row := range held {
		s.keep(row)
		row.Awaits = true
	}
	s.findFirstCopies(ctx, held)
	s.save(ctx, orphans)
}

// unknownQuery finds the rows whose things have no shareable record.
func (s *Service) unknownQuery() rowQuery[bool] {
	return newRowQuery("unknown-things", s.home, func(ctx context.Context, shard store.Shard, asked []*writes.Row, _ bool) (map[int]bool, error) {
		held, err := s.replica(ctx, shard)
		unknown := map[int]bool{}
		for i := 0; i < len(asked) && err == nil; i++ {
			thing := asked[i].Thing
			histories, why := held.histories([]string{thing})
			unknown[i], err = !slices.ContainsFunc(histories[thing], func(r record.Record) bool { return !r.HomeOnly }), why
		}
		return unknown, err
	})
}
