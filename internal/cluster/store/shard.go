package store

import (
	"iter"
	"slices"

	"example.org/entente/internal/model/frontier"
)

// Private returns what is held of the partition's private logs.
func (s Shard) Private() frontier.Frontier {
	return slices.DeleteFunc(slices.Clone(s.ledger.Frontier(s.Partition)), func(e frontier.Entry) bool { return e.Log.Lane != frontier.Private })
}

// Held yields this store's own partitions with no barrier. They may lack what is saved, and have what is not.
func (s *Store) Held() iter.Seq[Shard] {
	return func(yield func(Shard) bool) {
		l := s.layout()
		for _, p := range allPartitions() {
			if l.Holds(s.name, p) && !yield(s.shard(p)) {
				return
			}
		}
	}
}
