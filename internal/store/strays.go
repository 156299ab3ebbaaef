package store

import (
	"slices"
	"time"

	"entente/internal/record"
)

// dropStrays forgets the partitions that a settled map has taken from this store.
func (s *Store) dropStrays() {
	l := s.layout()
	if l.version() == 0 {
		return
	}
	strays := partitionsWhere(func(p record.Partition) bool { return !l.holds(s.name, p) && len(s.ledger.Frontier(p)) > 0 })
	if len(strays) == 0 {
		return
	}
	// Should the next map bring a partition back meanwhile, being old keeps it honest.
	s.standing.doubt(strays)
	s.saveNotes()
	for _, p := range strays {
		s.ledger.Drop(p)
	}
	now := s.layout()
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	for _, p := range strays {
		s.standing.Old[p] = now.version() != l.version()
		s.standing.forget(p)
	}
}

// runAbsolution lifts the doubt that a lost disk casts on partitions which are not
// this store's. No refill would, and a later map may bring them here. It first makes
// sure of the map, as an empty disk may have started with an old one.
func (s *Store) runAbsolution() {
	st := &s.standing
	for pause(s.ctx, time.Second, st.changed.Wait()) {
		l := s.layout()
		st.mu.Lock()
		others := partitionsWhere(func(p record.Partition) bool { return st.Old[p] && !l.holds(s.name, p) })
		st.mu.Unlock()
		others = slices.DeleteFunc(others, func(p record.Partition) bool { return len(s.ledger.Frontier(p)) > 0 }) // see dropStrays
		if len(others) == 0 || len(s.unready(l)) > 0 || s.GatherDocuments(s.ctx) != nil || s.layout().version() != l.version() {
			continue
		}
		st.mu.Lock()
		for _, p := range others {
			st.Old[p] = false
			st.forget(p)
		}
		st.mu.Unlock()
	}
}
