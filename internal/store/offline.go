package store

import (
	"entente/internal/ledger"
	"entente/internal/picture"
	"entente/internal/record"
)

// LedgerPicture lets a ledger that is opened with no store count through a picture.
func LedgerPicture(p *picture.Picture) ledger.Picture { return ledgerPicture{p} }

// OldPartitions returns how many partitions a store's saved notes mark as old.
func OldPartitions(saved []byte) (int, error) {
	var st standing
	err := st.load(ledger.Found{Notes: saved})
	return len(partitionsWhere(func(p record.Partition) bool { return st.Old[p] })), err
}
