package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// callMoved asks which partitions a store has all of under a map, at its present addresses.
const callMoved rpc.Method[replica.Copy, []record.Partition] = "store/moved"

func (s *Store) serveMoved(_ context.Context, wanted replica.Copy) ([]record.Partition, error) {
	// Such a store may never finish copying, so it holds up a map no more than a dead one.
	if s.failing() {
		return nil, fmt.Errorf("%w: the disk of %s takes no writes", rpc.ErrUnavailable, s.name)
	}
	l := s.layout()
	if l.ID() == wanted.Map && l.Now.Knows(wanted.Under) {
		return record.PartitionsWhere(func(p record.Partition) bool { return s.ready(l, p) }), nil
	}
	// Once a map names it, its empty disk would pass for a lost one. Until then runAbsolution can clear it.
	if !l.Names(s.name) && !s.standing.refilled() {
		return nil, peers.NotReady(s.name)
	}
	return nil, s.Process.Moved()
}

// runMaps has the first live store begin each new map once its stores can serve it, and declare it settled once
// they have copied their partitions. Only then are old copies handed over and deleted, and only then may another map follow.
func (s *Store) runMaps() {
	for wait := time.Duration(0); ; {
		changed := s.Board.Changed()
		state := s.Board.State()
		l, due := peers.LayoutOf(state.MapsInUse()), state.MapsDue()
		if wait = time.Minute; !l.Settled() || len(due) > 0 {
			wait = 250 * time.Millisecond
			first := slices.IndexFunc(l.Now.Stores, func(n placement.Node) bool { return !s.peer(n.Name).Dead() })
			if first >= 0 && l.Now.Stores[first].Name != s.name {
				s.peer(l.Now.Stores[first].Name).Probe()
			} else if step := s.nextStep(state, l, due); step != nil {
				if err := s.Board.Publish(s.ctx, step); err != nil {
					s.Log.Warn("declare a map begun or settled", "error", err)
				}
			}
		}
		if !host.Pause(s.ctx, wait, changed) {
			return
		}
	}
}

// nextStep returns the document that begins or settles a map, if it is time for one.
func (s *Store) nextStep(state *metadata.State, l layout, due []*placement.Map) metadata.Document {
	if s.Process.Moved() != nil {
		return nil // it would count its own disk
	}
	for _, next := range due {
		if s.canServe(next) && s.canServe(l.Maps()[0]) {
			return metadata.NewBegun(s.Identity, next.ID)
		}
	}
	if !l.Settled() && s.moved(l.Now) {
		return state.NewSettled(s.Identity, l.ID())
	}
	return nil
}

// askMoved returns the partitions that each of a map's stores has all of under it. Those that do not answer, or cannot write, are left out.
func (s *Store) askMoved(m *placement.Map) map[string]*partitionSet {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	answers := map[string]*partitionSet{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, node := range m.Stores {
		wg.Go(func() {
			if parts, err := peers.Ask(ctx, s.peers.Get(node.Name), (*peers.Peer).Dead, callMoved, s.serveMoved, replica.Copy{Map: m.ID, Under: m.Addressing()}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[node.Name] = new(setOf(parts))
			}
		})
	}
	wg.Wait()
	return answers
}

func (s *Store) canServe(m *placement.Map) bool { return everyMajority(m, s.askMoved(m)) }

func everyMajority(m *placement.Map, answers map[string]*partitionSet) bool {
	var out []string
	for _, node := range m.Stores {
		if answers[node.Name] == nil {
			out = append(out, node.Name)
		}
	}
	return m.WithoutMajority(out) == 0
}

// moved reports whether each partition is whole on a majority of its new
// replicas, and on every one of them that answers.
func (s *Store) moved(m *placement.Map) bool {
	answers := s.askMoved(m)
	for name, whole := range answers {
		if slices.ContainsFunc(record.AllPartitions(), func(p record.Partition) bool { return m.Holds(name, p) && !whole[p] }) {
			return false
		}
	}
	return everyMajority(m, answers)
}
