package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"entente/internal/charter"
	"entente/internal/placement"
	"entente/internal/record"
	"entente/internal/rpc"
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

// callMoved asks which partitions a store has all of under a map.
const callMoved rpc.Method[placement.ID, []record.Partition] = "store/moved"

func (s *Store) serveMoved(_ context.Context, id placement.ID) ([]record.Partition, error) {
	// Such a store may never finish copying, so it holds up a map no more than a dead one.
	if s.ledger.Failing() {
		return nil, fmt.Errorf("%w: the disk of %s takes no writes", rpc.ErrUnavailable, s.name)
	}
	if l := s.layout(); l.id() == id {
		return partitionsWhere(func(p record.Partition) bool { return s.ready(l, p) }), nil
	}
	return nil, nil
}

// runSettleMap declares a new map settled once its replicas have copied their
// partitions. Only then are old copies handed over and deleted, and only then may another map follow.
func (s *Store) runSettleMap() {
	for wait := time.Duration(0); ; {
		changed := s.Board.Changed()
		l := s.layout()
		if wait = time.Minute; !l.settled() {
			wait = 250 * time.Millisecond
			first := slices.IndexFunc(l.now.Stores, func(n placement.Node) bool { return !s.peer(n.Name).dead() })
			if first >= 0 && l.now.Stores[first].Name != s.name {
				s.peer(l.now.Stores[first].Name).probe()
			} else if s.moved(l) {
				if err := s.Board.Publish(s.ctx, charter.NewSettled(s.Identity, l.id())); err != nil {
					s.Log.Warn("declare the map settled", "map", l.id(), "error", err)
				}
			}
		}
		if !pause(s.ctx, wait, changed) {
			return
		}
	}
}

// moved reports whether each partition is whole on a majority of its new
// replicas, and on every one of them that answers.
func (s *Store) moved(l layout) bool {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	var answers sync.Map
	var wg sync.WaitGroup
	for _, node := range l.now.Stores {
		wg.Go(func() {
			if parts, err := ask(ctx, s.peer(node.Name), (*peer).dead, callMoved, s.serveMoved, l.id()); err == nil {
				answers.Store(node.Name, new(setOf(parts)))
			}
		})
	}
	wg.Wait()
	for _, p := range allPartitions() {
		whole := 0
		for _, name := range l.now.Replicas(p) {
			if set, ok := answers.Load(name); ok {
				if !set.(*partitionSet)[p] {
					return false
				}
				whole++
			}
		}
		if whole < majority(l.now.Replicas(p)) {
			return false
		}
	}
	return true
}
