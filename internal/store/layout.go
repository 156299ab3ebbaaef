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

// A layout is the home map in force, and the one before it while partitions are moving.
type layout struct{ now, before *placement.Map }

func (s *Store) layout() layout {
	state := s.Board.State()
	l := layout{state.Map(s.home), state.PreviousMap()}
	if l.now == nil {
		l.now = &noMap
	}
	return l
}

var noMap placement.Map

func (l layout) version() int { return l.now.Version }

// holders returns a partition's replicas, then the stores that it is leaving.
func (l layout) holders(p record.Partition) []string {
	names := l.now.Replicas(p)
	if l.before != nil {
		for _, name := range l.before.Replicas(p) {
			if !slices.Contains(names, name) {
				names = append(slices.Clip(names), name)
			}
		}
	}
	return names
}

func (l layout) holds(store string, p record.Partition) bool {
	return l.now.Holds(store, p) || l.before != nil && l.before.Holds(store, p)
}

func (l layout) address(store string) string {
	node, ok := l.now.Store(store)
	if !ok && l.before != nil {
		node, _ = l.before.Store(store)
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

func errOtherMap(name string, theirs, ours int) error {
	return fmt.Errorf("%w: %s has map %d, not %d", rpc.ErrOutdated, name, theirs, ours)
}

// callMoved asks which partitions a store has all of under a version of the map.
const callMoved rpc.Method[int, []record.Partition] = "store/moved"

func (s *Store) serveMoved(_ context.Context, version int) ([]record.Partition, error) {
	if l := s.layout(); l.version() == version {
		return partitionsWhere(func(p record.Partition) bool { return s.ready(l, p) }), nil
	}
	return nil, nil
}

// runSettleMap declares a new map settled once its replicas have copied their
// partitions. Only then are old copies deleted, and only then may another map follow.
func (s *Store) runSettleMap() {
	for wait := time.Duration(0); ; {
		changed := s.Board.Changed()
		l := s.layout()
		if wait = time.Minute; l.before != nil {
			wait = 250 * time.Millisecond
			first := slices.IndexFunc(l.now.Stores, func(n placement.Node) bool { return !s.peer(n.Name).dead() })
			if first >= 0 && l.now.Stores[first].Name != s.name {
				s.peer(l.now.Stores[first].Name).probe()
			} else if s.moved(l) {
				if err := s.Board.Publish(s.ctx, charter.NewSettled(s.Identity, l.version())); err != nil {
					s.Log.Warn("declare the map settled", "map", l.version(), "error", err)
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
			if parts, err := ask(ctx, s.peer(node.Name), (*peer).dead, callMoved, s.serveMoved, l.version()); err == nil {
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
