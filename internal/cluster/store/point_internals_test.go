package store

import "example.org/entente/internal/model/record"

// ForgetPoints does to the import points what a doubt about the disk does.
func (s *Store) ForgetPoints() {
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	for _, p := range record.AllPartitions() {
		s.standing.forget(p)
	}
}
