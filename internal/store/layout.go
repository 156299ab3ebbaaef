package store

import (
	"context"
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

// catchUpMap learns the map of a peer that is ahead, or teaches one that is behind.
func (s *Store) catchUpMap(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if err := s.Board.SyncWith(ctx, s.peer(name).Endpoint()); err != nil {
		s.Log.Debug("exchange maps", "peer", name, "error", err)
	}
}
