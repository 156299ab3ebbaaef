package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// After a start, and above all after an upgrade, a store has its picture to open or rebuild, and has yet to be confirmed by its fellow replicas.
// Meanwhile it leaves reads to them, and tells an orchestrator not to stop the next store. If they are no better off, it serves as it can.

const callStart rpc.Method[struct{}, start] = "store/start"

// A start says how far a store has got since it started.
type start struct{ Built, Confirmed bool }

var (
	errRebuilding  = errors.New("this store is rebuilding its picture, and others answer meanwhile")
	errUnconfirmed = errors.New("this store has yet to catch up with each of the others")
)

// rebuildsBeside reports whether a read of a partition would wait here, and might not at another replica.
func (s *Store) rebuildsBeside(l layout, p record.Partition) bool {
	return !s.judging.Built(p) && s.othersKeep(l, p)
}

// Built reports whether the store has caught up, and has judged all its partitions since it started.
func (s *Store) Built() bool {
	unbuilt, _ := s.unfinished(s.layout())
	return len(unbuilt) == 0 && s.Ready()
}

func (s *Store) unfinished(l layout) (unbuilt, unconfirmed []record.Partition) {
	held := l.Now.Held(s.name)
	return slices.DeleteFunc(slices.Clone(held), s.judging.Built), s.standing.Unconfirmed(held)
}

func (s *Store) serveStart(context.Context, struct{}) (start, error) {
	if !s.Ready() {
		return start{}, peers.NotReady(s.name)
	}
	unbuilt, unconfirmed := s.unfinished(s.layout())
	return start{len(unbuilt) == 0, len(unconfirmed) == 0}, nil
}

// Starting returns what a store that is Ready has yet to do before it could stand in for another.
// It returns nil if the others need it now, so that stores which all start together are not all out of service.
func (s *Store) Starting(ctx context.Context) error {
	// A store that stays unconfirmed for longer waits for something that its peers cannot give.
	const confirmedWithin = 30 * time.Second
	l := s.layout()
	unbuilt, unconfirmed := s.unfinished(l)
	if time.Since(s.opened) > confirmedWithin {
		unconfirmed = nil
	}
	if len(unbuilt)+len(unconfirmed) == 0 {
		return nil
	}
	others := s.startsOf(ctx, l, slices.Concat(unbuilt, unconfirmed))
	lacksBuilt := func(p record.Partition) bool {
		return !slices.ContainsFunc(l.Now.Replicas(p), func(name string) bool { return others[name].Built })
	}
	if len(unbuilt) > 0 && !slices.ContainsFunc(unbuilt, lacksBuilt) {
		return errRebuilding
	}
	for _, p := range unconfirmed {
		if replicas := l.Now.Replicas(p); len(replicas) > 1 && !slices.ContainsFunc(replicas, func(name string) bool { return name != s.name && others[name] != start{true, true} }) {
			return errUnconfirmed
		}
	}
	return nil
}

// startsOf asks the other replicas of some partitions. It leaves out those that are silent, or not Ready.
func (s *Store) startsOf(ctx context.Context, l layout, parts []record.Partition) map[string]start {
	const patience = 500 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	starts := map[string]start{}
	for _, node := range l.Now.Stores {
		if node.Name == s.name || !slices.ContainsFunc(parts, func(p record.Partition) bool { return l.Now.Holds(node.Name, p) }) {
			continue
		}
		asking.Go(func() {
			if theirs, err := peers.Ask(ctx, s.peers.Get(node.Name), (*peers.Peer).Dead, callStart, s.serveStart, struct{}{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				starts[node.Name] = theirs
			}
		})
	}
	asking.Wait()
	return starts
}
