package past

import (
	"slices"
	"sync"

	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/checkpoints"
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

// End returns what a partition held at a When.
func (s *Service) End(shard store.Shard, w When) (checkpoints.Found, error) {
	f, err := s.Find(shard, w.At)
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
