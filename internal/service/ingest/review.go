package ingest

import (
	"context"
	"fmt"
	"math"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

// mostRounds bounds the looks at one batch, in which a row that is kept at home may keep another there.
const mostRounds = 5

var errTangled = fmt.Errorf("%w: the batch's reports speak of each other's home-only ones, and are checked a part at a time", rpc.ErrUnavailable)

// review has some of a batch's rows decided behind a read barrier, and saves nothing.
func (s *Service) review(ctx context.Context, batch, some rows) {
	policy := s.store.Policy()
	for round := range mostRounds {
		asked, thorough := some.ofThingsWhere(func(row *Row) bool { return checksOf(&row.Row, policy) != 0 }), round > 0
		asked = asked.where(func(row *Row) bool { return !row.Awaits }) // a held repeat keeps nothing else at home
		decided, unanswered, why := s.reviewQuery().ask(ctx, s.store, asked, thorough)
		unanswered.where(func(row *Row) bool { return checksOf(&row.Row, policy) != 0 }).fail(why)
		var citations []citing
		var unsure rows
		unplaced := false
		for _, row := range asked {
			if d := decided[row]; d != nil {
				if s.carryOut(d, row); d.Cites != nil {
					citations, row.unseen = append(citations, citing{row, d.Cites}), d.Cites
				}
				if unplaced = unplaced || d.Unplaced; d.Unsure {
					unsure = append(unsure, row)
				}
			}
			// What was lost may have been home-only. It may have been a plain report's first copy too, but no loss stops those.
			if row.Err == nil && needsCheck(row) {
				row.Err = s.store.Lost(row.Partition)
			}
		}
		again := s.followCitations(ctx, batch, some, citations, thorough)
		if !again && !unplaced {
			s.holdUnsure(some, unsure)
		}
		if s.findFirstCopies(ctx, asked.where(func(row *Row) bool { return row.Awaits })); !again && !unplaced {
			return
		}
	}
	// Those that are kept get saved, so the rest have less to wait for when they come again.
	some.where(needsCheck).fail(errTangled)
}

// findFirstCopies looks again at rows that have just been held. Their ids have changed, and a retry keeps its first stamp and form.
func (s *Service) findFirstCopies(ctx context.Context, held rows) {
	decided, unanswered, why := s.reviewQuery().ask(ctx, s.store, held, false)
	unanswered.fail(why)
	for row, d := range decided {
		s.carryOut(d, row)
	}
}

func needsCheck(row *Row) bool { return homeonly.NeedsCheck(&row.Record) }

func (s *Service) carryOut(d *decision, row *Row) {
	if d.Kept {
		s.keep(row)
	}
	if d.Stamp != nil {
		row.Stamp = *d.Stamp
	}
	row.Record, row.Review, row.longUnsure = *row.In(d.Form), d.Review, d.MayHold
	if d.Overloads {
		s.refuse(row)
	}
	if d.Unplaced {
		row.Record, row.Unplaced = withoutLocation(s.saltKey, row.Record), true
	}
}

func (s *Service) reviewQuery() rowQuery[*decision] {
	return newRowQuery("review", s.home, func(ctx context.Context, shard store.Shard, rows []*writes.Row, thorough bool) (map[int]*decision, error) {
		held, err := s.replica(ctx, shard)
		if err != nil {
			return nil, err
		}
		// This comes first, so that it counts nothing which the decisions may have missed.
		reviews := make([]uint8, len(rows))
		for i, row := range rows {
			reviews[i] = reviewOf(&row.Record, held.homeOnly)
		}
		all, err := decide(held, rows, shard.Picture.Policy(), thorough)
		if err == nil {
			err = all.keepWithdrawalsOfUnchecked(held, rows)
		}
		if err == nil && shard.Picture.Unconfirmed() {
			err = all.unsure(held, rows, s.longUnsure.Load())
		}
		for i, review := range reviews {
			if review > 1 {
				all.of(i).Review = review
			}
		}
		return all, err
	})
}

func reviewOf(r *record.Record, atHome func(homeonly.Citation) bool) uint8 {
	return uint8(min(1+homeonly.Bearing(r, atHome), math.MaxUint8))
}
