package store

import (
	"iter"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Private returns what is held of the partition's private logs.
func (s Shard) Private() frontier.Frontier {
	return s.ledger.View(s.Partition, func(log frontier.Log) bool { return log.Lane == frontier.Private })
}

// Held yields this store's own partitions with no barrier. They may lack what is saved, and have what is not.
func (s *Store) Held() iter.Seq[Shard] {
	return func(yield func(Shard) bool) {
		l := s.layout()
		for _, p := range record.AllPartitions() {
			if l.Holds(s.name, p) && !yield(s.shard(p)) {
				return
			}
		}
	}
}
