package ingest

import (
	"context"
	"slices"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// An orphan is a withdrawal that takes back no shareable report which is held, in a partition that has lost data. What it takes back may
// have been home-only. If that was shareable and a partner has it, the partner hands it back. So an orphan is held as a repeat is; see lost.go.

// findOrphans parts a batch's rows into its orphans and the rest. It fails those of which it cannot tell.
func (s *Service) findOrphans(ctx context.Context, all rows) (orphans, rest rows) {
	if len(s.store.Board.State().Losses()) == 0 {
		return nil, all
	}
	doubtful := func(row *Row) bool {
		return homeonly.Withdraws(&row.Record) && !row.HomeOnly && !row.Flags.Has(writes.Vouched) && !s.lastLoss(row.Partition).IsZero()
	}
	found, unanswered, why := s.orphanQuery().ask(ctx, s.store, all.ofThingsWhere(doubtful), false)
	unanswered.where(doubtful).fail(why)
	isOrphan := func(row *Row) bool { return found[row] && doubtful(row) }
	return all.where(isOrphan), all.where(func(row *Row) bool { return !isOrphan(row) })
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
	s.save(ctx, orphans, false)
}

// orphanQuery finds the withdrawals that take back nothing shareable, of what is held or among the rows.
func (s *Service) orphanQuery() rowQuery[bool] {
	return newRowQuery("orphans", s.home, func(ctx context.Context, shard store.Shard, asked []*writes.Row, _ bool) (map[int]bool, error) {
		held, err := s.replica(ctx, shard)
		if err != nil {
			return nil, err
		}
		return held.orphans(asked)
	})
}

func (r replica) orphans(asked []*writes.Row) (map[int]bool, error) {
	byThing, orphans := map[string][]int{}, map[int]bool{}
	for i, row := range asked {
		byThing[row.Thing] = append(byThing[row.Thing], i)
	}
	for name, some := range byThing {
		if !slices.ContainsFunc(some, func(i int) bool { return homeonly.Withdraws(&asked[i].Record) }) {
			continue
		}
		histories, err := r.histories([]string{name})
		if err != nil {
			return nil, err
		}
		// A report that needs a check may yet be kept at home.
		claims := slices.DeleteFunc(recordsOf(asked, some), func(r record.Record) bool { return homeonly.NeedsCheck(&r) })
		thing := homeonly.NewThing(r.shard.Picture.Policy(), append(histories[name], claims...))
		for _, i := range some {
			orphans[i] = homeonly.Withdraws(&asked[i].Record) && !thing.TakesBackShareable(&asked[i].Record)
		}
	}
	return orphans, nil
}
