package past

import (
	"context"
	"slices"
	"sync"

	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// A merge that goes on has no checkpoint of its end, and reports go on coming while its two pictures are made.
// So each partition's records are noted when a comparison first needs them, and both pictures are of those.

// moments are what this store's partitions held for the latest comparisons, the last used first.
type moments struct {
	mu   sync.Mutex
	kept []*moment
}

type moment struct {
	name uint64
	held map[record.Partition]checkpoint.Checkpoint
}

const mostMoments = 64

// end returns what a partition held at a When.
func (s *Service) end(shard store.Shard, w When) (found, error) {
	f, err := s.find(shard, w.At)
	if w.Moment != 0 {
		f.Checkpoint = s.moments.note(w.Moment, shard.Partition, f.Checkpoint)
	}
	if w.Moment != 0 && len(w.Without) == 0 { // the picture with the merge is of the records that have come
		f.Summarised = nil
	}
	return f, err
}

// note returns the first checkpoint that it was given for a moment and a partition.
func (all *moments) note(name uint64, p record.Partition, now checkpoint.Checkpoint) checkpoint.Checkpoint {
	all.mu.Lock()
	defer all.mu.Unlock()
	m := &moment{name, map[record.Partition]checkpoint.Checkpoint{}}
	if i := slices.IndexFunc(all.kept, func(m *moment) bool { return m.name == name }); i >= 0 {
		m = all.kept[i]
		all.kept = slices.Delete(all.kept, i, i+1)
	}
	all.kept = slices.Insert(all.kept[:min(len(all.kept), mostMoments-1)], 0, m)
	if _, noted := m.held[p]; !noted {
		m.held[p] = now
	}
	return m.held[p]
}

// liveStates is statesOf the live picture, which alone has what a summary says. It takes the When of the picture with a merge that goes on.
// A thing that has had other reports since the moment has the states of its records of then, and is returned among the stirred.
// So has any that is Grouped, since its other ids may have had some.
func (s *Service) liveStates(ctx context.Context, shard store.Shard, w When, merges []Since, things, grouped []string) (all []Change, others agreed, stirred []string, _ error) {
	end, err := s.end(shard, w)
	if err != nil {
		return nil, others, nil, err
	}
	unseen := shard.Picture.SinceHold(end.Held)
	if all, others, err = statesOf(shard.Picture, things, grouped); err != nil {
		return nil, others, nil, err
	}
	stirred, err = thingsAround(shard, frontier.Of(shard.Frontier().Minus(end.Held), unseen).Only(func(log frontier.Log) bool {
		return log.Lane != frontier.Private && !slices.ContainsFunc(merges, func(m Since) bool { return m.Network == log.Origin })
	}))
	if stirred = union(stirred, grouped); things != nil {
		stirred = thingsAmong(stirred, things)
	}
	if err != nil || len(stirred) == 0 {
		return all, others, nil, err
	}
	then, _, err := s.rebuild(ctx, shard, w, stirred, thingsAmong(grouped, stirred))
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
