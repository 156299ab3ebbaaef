package block

import (
	"golang.org/x/mod/sumdb/tlog"

	"entente/internal/record"
)

// A tree is a Merkle tree in the storage order of package tlog. Its reader
// cannot fail, so neither can tlog's functions over it.
type tree struct {
	hashes []tlog.Hash
	leaves int64
	rows   []byte
}

func (t *tree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	out := make([]tlog.Hash, len(indexes))
	for i, at := range indexes {
		out[i] = t.hashes[at]
	}
	return out, nil
}

// add makes one thing's records the next leaf.
func (t *tree) add(run []record.Record) {
	t.rows = record.AppendRows(t.rows[:0], run)
	hashes, _ := tlog.StoredHashes(t.leaves, t.rows, t)
	t.hashes, t.leaves = append(t.hashes, hashes...), t.leaves+1
}

func (t *tree) digest() Digest {
	root, _ := tlog.TreeHash(t.leaves, t)
	return Digest{Things: t.leaves, Root: root[:]}
}
