package store

import (
	"entente/internal/ledger"
	"entente/internal/record"
)

// OldPartitions returns how many partitions a store's saved notes mark as old.
func OldPartitions(saved []byte) (int, error) {
	var st standing
	err := st.load(ledger.Found{Notes: saved})
	return len(partitionsWhere(func(p record.Partition) bool { return st.Old[p] })), err
}
