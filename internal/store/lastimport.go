package store

import (
	"slices"
	"sync"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/timeline"
)

// lastImport is when a store last stored records of another network's.
type lastImport struct {
	mu sync.Mutex
	at timeline.Instant
}

func (s *Store) noteImport(blocks []block.Block) {
	if slices.ContainsFunc(blocks, func(b block.Block) bool { return !s.isHome(b.Span.Log) }) {
		s.lastImport.mu.Lock()
		defer s.lastImport.mu.Unlock()
		s.lastImport.at, _ = s.Keeper.ExactEstimate()
	}
}

// LastImport returns a time, by a store's own estimate, since which it has stored no record of another network's. It may be zero.
func LastImport(s *Store) timeline.Instant {
	s.lastImport.mu.Lock()
	defer s.lastImport.mu.Unlock()
	return s.lastImport.at
}
