package store

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
)

// A partitionSet is an array, so that its order is fixed and its zero value is empty.
type partitionSet [record.Partitions]bool

func setOf(parts []record.Partition) (set partitionSet) {
	for _, p := range parts {
		set[p] = true
	}
	return set
}

type layout = peers.Layout

func (s *Store) layout() layout { return peers.LayoutOf(s.Board.State().MapsInUse()) }

// replicasOf returns the replicas of some partitions, each once.
func replicasOf(l layout, parts []record.Partition) (names []string) {
	for _, p := range parts {
		for _, name := range l.Now.Replicas(p) {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// hasSaved reports whether this store would still know of a layout's map after a restart.
func (s *Store) hasSaved(l layout) bool {
	m := s.Board.Saved().Map(s.home)
	return m != nil && m.ID >= l.ID()
}

// catchUpMap learns the map of a peer that is ahead, or teaches one that is behind.
func (s *Store) catchUpMap(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if err := s.Board.SyncWith(ctx, s.peer(name).Endpoint()); err != nil {
		s.Log.Debug("exchange maps", "peer", name, "error", err)
	}
}
