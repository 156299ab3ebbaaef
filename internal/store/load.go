package store

import (
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/storage/picture"
)

// Merging reports whether large blocks are coming to this store, or much is waiting to.
// A store that is only busy is not merging.
func (s *Store) Merging() bool {
	for partner, records := range s.Stats().Backlog {
		if records >= logstore.SmallBlock && s.Routes.Link(partner) == route.Up {
			return true
		}
	}
	return s.activity.takesBacklog()
}

// Totals sums up the verdicts of this store's own partitions as they were last
// judged. It asks no other store and judges nothing.
func (s *Store) Totals() (sum picture.Totals) {
	l := s.layout()
	for _, p := range record.AllPartitions() {
		if l.Holds(s.name, p) {
			sum = sum.Plus(s.picture.Partition(p).LastTotals())
		}
	}
	return sum
}
