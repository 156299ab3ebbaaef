package store

import (
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

// OldPartitions returns how many partitions a store's saved notes mark as old.
func OldPartitions(saved []byte) (int, error) {
	var st standing
	err := st.load(logstore.Found{Notes: saved})
	return len(record.PartitionsWhere(func(p record.Partition) bool { return st.replicas.Durable().Recovering[p] })), err
}
