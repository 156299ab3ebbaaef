package store

import "entente/internal/record"

// EachHomeOnly yields the partition's home-only records, in no order and perhaps more than once.
func (s Shard) EachHomeOnly(yield func(run []record.Record) bool) error {
	return s.ledger.EachHomeOnly(s.Partition, yield)
}
