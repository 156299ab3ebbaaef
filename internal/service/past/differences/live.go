package differences

import (
	"context"
	"slices"

	"example.org/entente/internal/base/sorted"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// liveStates is statesOf the live picture, which alone has what a summary says. It takes the When of the picture with a merge that goes on.
// A thing that has had other reports since the moment has the states of its records of then, and is returned among the stirred.
// So has any that is Grouped, since its other ids may have had some.
func (s *Service) liveStates(ctx context.Context, shard store.Shard, w past.When, merges []past.Since, things, grouped []string) (all []Change, others agreed, stirred []string, _ error) {
	end, err := s.past.End(shard, w)
	if err != nil {
		return nil, others, nil, err
	}
	unseen := shard.SinceHold(end.Held)
	if all, others, err = statesOf(shard.Picture, things, grouped); err != nil {
		return nil, others, nil, err
	}
	stirred, err = checkpoints.ThingsAround(shard, frontier.Of(shard.Frontier().Minus(end.Held), unseen).Only(func(log frontier.Log) bool {
		return log.Lane != frontier.Private && !slices.ContainsFunc(merges, func(m past.Since) bool { return m.Network == log.Origin })
	}))
	if stirred = sorted.Union(stirred, grouped); things != nil {
		stirred = sorted.Among(stirred, things)
	}
	if err != nil || len(stirred) == 0 {
		return all, others, nil, err
	}
	then, _, err := s.past.RebuildGrouped(ctx, shard, w, stirred, sorted.Among(grouped, stirred))
	if err != nil {
		return nil, others, nil, err
	}
	steady, _, err := statesOf(then, stirred, nil)
	all = slices.DeleteFunc(all, func(c Change) bool {
		_, is := slices.BinarySearch(stirred, c.Key.Thing)
		return is
	})
	all = append(all, steady...)
	slices.SortFunc(all, func(a, b Change) int { return a.Compare(b.Position) })
	return all, others, stirred, err
}
