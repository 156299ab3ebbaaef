package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// A partitionSet is an array, so that its order is fixed and its zero value is empty.
type partitionSet [record.Partitions]bool

func setOf(parts []record.Partition) (set partitionSet) {
	for _, p := range parts {
		set[p] = true
	}
	return set
}

func partitionsWhere(keep func(record.Partition) bool) (parts []record.Partition) {
	for p := range record.Partitions {
		if keep(record.Partition(p)) {
			parts = append(parts, record.Partition(p))
		}
	}
	return parts
}

func allPartitions() []record.Partition {
	return partitionsWhere(func(record.Partition) bool { return true })
}

// A layout is the home map in force, and those that partitions are moving from: the last
// that was settled, and then any rivals. Something may have been saved under each.
type layout struct {
	now    *placement.Map
	before []*placement.Map
}

func (s *Store) layout() layout {
	maps := s.Board.State().MapsInUse()
	if len(maps) == 0 {
		return layout{now: &noMap}
	}
	return layout{maps[len(maps)-1], maps[:len(maps)-1]}
}

var noMap placement.Map

func (l layout) id() placement.ID { return l.now.ID }

func (l layout) settled() bool { return len(l.before) == 0 }

func (l layout) maps() []*placement.Map { return append(slices.Clip(l.before), l.now) }

// same reports whether two layouts have the same maps.
func (l layout) same(other layout) bool {
	return slices.EqualFunc(l.maps(), other.maps(), func(a, b *placement.Map) bool { return a.ID == b.ID })
}

// holders returns a partition's replicas, then the stores that it is leaving.
func (l layout) holders(p record.Partition) []string {
	names := l.now.Replicas(p)
	for _, m := range l.before {
		for _, name := range m.Replicas(p) {
			if !slices.Contains(names, name) {
				names = append(slices.Clip(names), name)
			}
		}
	}
	return names
}

func (l layout) holds(store string, p record.Partition) bool {
	return l.now.Holds(store, p) || slices.ContainsFunc(l.before, func(m *placement.Map) bool { return m.Holds(store, p) })
}

// names reports whether a store is in any of the maps.
func (l layout) names(store string) bool {
	return slices.ContainsFunc(l.maps(), func(m *placement.Map) bool { _, ok := m.Store(store); return ok })
}

func (l layout) address(store string) string {
	node, ok := l.now.Store(store)
	for i := 0; !ok && i < len(l.before); i++ {
		node, ok = l.before[i].Store(store)
	}
	return node.Address
}

// replicasOf returns the replicas of some partitions, each once.
func replicasOf(l layout, parts []record.Partition) (names []string) {
	for _, p := range parts {
		for _, name := range l.now.Replicas(p) {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

func majority(replicas []string) int { return len(replicas)/2 + 1 }

// hasSaved reports whether this store would still know of a layout's map after a restart.
func (s *Store) hasSaved(l layout) bool {
	m := s.Board.Saved().Map(s.home)
	return m != nil && m.ID >= l.id()
}

// catchUpMap learns the map of a peer that is ahead, or teaches one that is behind.
func (s *Store) catchUpMap(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if err := s.Board.SyncWith(ctx, s.peer(name).endpoint()); err != nil {
		s.Log.Debug("exchange maps", "peer", name, "error", err)
	}
}

func errOtherMap(name string, theirs, ours placement.ID) error {
	return fmt.Errorf("%w: %s has map %s, not %s", rpc.ErrOutdated, name, theirs, ours)
}
