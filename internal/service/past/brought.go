package past

import (
	"cmp"
	"context"
	"errors"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// recordsOf returns how many a merge had brought by a time of which every partition has a checkpoint, or for EndOfTime so far.
// To count only distinct observations, it must read them. Then notices count only if nothing else came, so that the merge is still listed.
// After those come, if they are asked for, the things of which something may have come by then.
func (s *Service) recordsOf(ctx context.Context, m *Merge, at Time, distinct, undated bool) (int64, error) {
	counts, _, err := s.importedQuery().AskWith(ctx, s.store, nil, store.ReadOptions{Prefer: s.FirstReplica}, importedAsk{Since{Network: m.Network, After: m.Began}, at, distinct, undated})
	var all imported
	for _, n := range counts {
		if all.Records, all.Surplus, all.Undated = all.Records+n.Records, all.Surplus+n.Surplus, all.Undated+n.Undated; n.Unsaved {
			err = errors.New("some checkpoints of the cut have yet to be saved")
		}
	}
	return cmp.Or(all.Records-all.Surplus, all.Records, all.Undated), err
}

// An importedAsk is about what came from a network between two times.
type importedAsk struct {
	From     Since
	Until    Time
	Distinct bool
	Undated  bool `cbor:",omitempty"`
}

type imported struct {
	Records, Surplus int64
	Undated          int64 `cbor:",omitempty"` // of those that may have come by then, and are in no checkpoint of that time
	Unsaved          bool  // some snapshot has yet to become a checkpoint, so the count may change
}

// A count that runs out of time is not lost: the next goes on from the partitions that it has read.
func (s *Service) importedQuery() store.Query[importedAsk, imported] {
	run := func(ctx context.Context, shards []store.Shard, ask importedAsk) (n imported, _ error) {
		for i := 0; i < len(shards) && ctx.Err() == nil; i++ {
			n.Unsaved = n.Unsaved || len(s.snapshots.waiting(shards[i].Partition, nil)) > 0
			end, err := s.Find(shards[i], ask.Until)
			if err != nil {
				return n, err
			}
			_, brought, err := checkpoints.Without(shards[i], checkpoints.RestsOn(end.Checkpoint), []Since{ask.From})
			if err != nil {
				return n, err
			}
			if ask.Undated && end.At != ask.Until && len(end.Maybe) > 0 {
				things, err := s.UndatedThings(shards[i], When{At: ask.Until, Undated: []string{ask.From.Network}}, end)
				if n.Undated += int64(len(things)); err != nil {
					return n, err
				}
			}
			records := int64(frontier.Count(brought.Spans()))
			if ask.Until == checkpoints.EndOfTime && store.ImportsOf(s.store, shards[i].Partition)[ask.From.Network].Summary {
				records = max(records, 1) // its first tiers stand for no records
			}
			if n.Records += records; ask.Distinct && records > 0 {
				surplus, err := shards[i].Surplus(ask.From.Network, brought.Spans())
				if n.Surplus += surplus; err != nil {
					return n, err
				}
			}
		}
		return n, ctx.Err()
	}
	return store.Query[importedAsk, imported]{Name: "past/imported", Run: run}
}
