package store

import "example.org/entente/internal/model/record"

// BeginRush has the store behave as if a large block had just come.
func BeginRush(s *Store) { s.activity.blocks.prolongBy(true) }

// HoldCores keeps a store's passes waiting.
func HoldCores(s *Store) (release func()) {
	for range s.bulkCores() {
		s.cores.await(urgentWork)
	}
	return func() {
		for range s.bulkCores() {
			s.cores.giveBack()
		}
	}
}

// HasSummary reports whether a store holds a summary of a thing's partition.
func HasSummary(s *Store, thing string) bool {
	return len(s.summaries.TipsOf([]record.Partition{record.PartitionOf(thing)})) > 0
}
