package past

import (
	"cmp"
	"context"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/store"
)

// recordsOf returns how many a merge had brought by a time of which every partition has a checkpoint.
// To count only distinct observations, it must read them. Then notices count only if nothing else came, so that the merge is still listed.
func (s *Service) recordsOf(ctx context.Context, m *Merge, at Time, distinct bool) (int64, error) {
	counts, _, err := importedQuery.AskAt(ctx, s.store, s.FirstReplica, nil, false, importedAsk{Since{m.Network, m.Began}, at, distinct})
	var all imported
	for _, n := range counts {
		all.Records, all.Surplus = all.Records+n.Records, all.Surplus+n.Surplus
	}
	return cmp.Or(all.Records-all.Surplus, all.Records), err
}

// An importedAsk is about what came from a network between two times. The zero value asks only for the answer's freshness.
type importedAsk struct {
	From     Since
	Until    Time
	Distinct bool
}

type imported struct{ Records, Surplus int64 }

// A count that runs out of time is not lost: the next goes on from the partitions that it has read.
var importedQuery = store.Query[importedAsk, imported]{
	Name: "past/imported",
	Run: func(ctx context.Context, shards []store.Shard, ask importedAsk) (n imported, _ error) {
		for i := 0; i < len(shards) && ask.From.Network != "" && ctx.Err() == nil; i++ {
			end, err := find(shards[i], ask.Until)
			if err != nil {
				return n, err
			}
			_, brought, err := without(shards[i], restsOn(end.Checkpoint), []Since{ask.From})
			if err != nil {
				return n, err
			}
			records := int64(frontier.Count(brought.Spans()))
			if n.Records += records; ask.Distinct && records > 0 {
				surplus, err := shards[i].Surplus(ask.From.Network, brought.Spans())
				if n.Surplus += surplus; err != nil {
					return n, err
				}
			}
		}
		return n, ctx.Err()
	},
}
