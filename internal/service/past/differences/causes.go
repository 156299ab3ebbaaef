package differences

import (
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/base/sorted"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A fact can change with no new record under its id: by a revocation or a treaty, or by a record under a linked id or a twin.

// StirredSince takes some of a partition's things, in order. For each that has ever been linked or had a twin,
// it says whether any id that it may have been judged with may have had a record after a time.
func (s *Service) StirredSince(ctx context.Context, shard store.Shard, things []string, t past.Time, stale bool) (map[string]bool, error) {
	grouped, err := s.past.Grouped(ctx, shard, stale)
	if things = sorted.Among(things, grouped); err != nil || len(things) == 0 {
		return nil, err
	}
	ctx, policy := store.WithCut(ctx, nil), s.store.Policy()
	members := picture.NewMembers(policy, s.past.Instant(checkpoints.EndOfTime), 2*len(things))
	if _, err := s.past.GatherUnsure(ctx, members, nil, past.When{At: checkpoints.EndOfTime, Policy: policy.Version, Stale: stale}, new(answer.Known), picture.Wanted{}, things); err != nil {
		return nil, err
	}
	reach := map[string][]string{}
	for _, thing := range things {
		reach[thing] = append(slices.Clone(members.Reach(thing, true)), thing)
	}
	ids := past.Divided(slices.Concat(slices.Collect(maps.Values(reach))...))
	replies, _, err := s.reportedQuery().Ask(ctx, s.store, ids.Partitions(), stale, reportedAsk{t, ids})
	reported, stirred := sorted.Union(slices.Concat(replies...), nil), map[string]bool{}
	for thing, others := range reach {
		stirred[thing] = len(sorted.Minus(others, reported)) < len(others)
	}
	return stirred, err
}

type reportedAsk struct {
	After past.Time
	IDs   past.ByPartition
}

// Share keeps a request to one store's partitions.
func (ask reportedAsk) Share(parts []record.Partition) reportedAsk {
	ask.IDs = ask.IDs.Share(parts)
	return ask
}

// reportedQuery returns those of some ids that may have had a record after a time.
func (s *Service) reportedQuery() store.Query[reportedAsk, []string] {
	return store.Query[reportedAsk, []string]{
		Name: "past/reported",
		Run: func(_ context.Context, shards []store.Shard, ask reportedAsk) (reported []string, _ error) {
			for _, shard := range shards {
				ids := ask.IDs[shard.Partition]
				if things, known := ThingsAmong(s.store, shard, ask.After, ids); known {
					ids = things
				}
				reported = append(reported, ids...)
			}
			return reported, nil
		},
	}
}
