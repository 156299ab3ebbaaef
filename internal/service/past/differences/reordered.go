package differences

import (
	"context"
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// mayHaveChanged compares the pictures of a merge that brought only crossings. Each restart gives one, and few change anything.
func (s *Service) mayHaveChanged(ctx context.Context, w past.When) bool {
	ctx, cancel := context.WithTimeout(ctx, checkpoints.CallTimeout/2)
	defer cancel()
	changed, _, err := s.changedQuery().AskWith(ctx, s.store, nil, store.ReadOptions{Prefer: s.past.FirstReplica}, w)
	return err != nil || slices.Contains(changed, true)
}

func (s *Service) changedQuery() store.Query[past.When, bool] {
	return store.Query[past.When, bool]{
		Name: "past/changed",
		Run: func(ctx context.Context, shards []store.Shard, w past.When) (bool, error) {
			for _, shard := range shards {
				end, err := checkpoints.Find(shard, w.At)
				if err != nil {
					return false, err
				}
				if things, err := thingsOfTheCut(shard, checkpoints.RestsOn(end.Checkpoint), w); err == nil && len(things) == 0 {
					continue
				}
				if changes, err := s.compare(ctx, shard, w); err != nil || len(changes) > 0 {
					return true, err
				}
			}
			return false, nil
		},
	}
}

// thingsOfTheCut returns, in order, those of all that a partition has got from anywhere since a When's merges began.
func thingsOfTheCut(shard store.Shard, end frontier.Frontier, w past.When) ([]string, error) {
	first := slices.MinFunc(w.Without, func(a, b past.Since) int { return a.After.Compare(b.After) })
	before, err := checkpoints.Find(shard, first.After)
	if err != nil {
		return nil, err
	}
	return checkpoints.ThingsAround(shard, frontier.Of(end.Minus(checkpoints.RestsOn(before.Checkpoint))))
}
