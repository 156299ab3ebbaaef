package block

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"entente/internal/record"
)

// A tree is the leaves of an RFC 6962 Merkle tree.
type tree struct {
	leaves []tlog.Hash
	rows   []byte
	hash   hash.Hash
}

// add makes one thing's records the next leaf.
func (t *tree) add(run []record.Record) {
	// A few at a time, so that the busiest thing needs no buffer of its own size.
	const atOnce = 256
	if t.hash == nil {
		t.hash = sha256.New()
	}
	h := t.hash
	h.Reset()
	t.rows = append(t.rows[:0], rfc6962LeafPrefix)
	var prev *record.Record
	for i := range run {
		if t.rows, prev = record.AppendRow(t.rows, prev, &run[i]), &run[i]; i%atOnce == atOnce-1 {
			h.Write(t.rows)
			t.rows = t.rows[:0]
		}
	}
	h.Write(t.rows)
	t.leaves = append(t.leaves, tlog.Hash(h.Sum(t.rows[:0])))
}

const rfc6962LeafPrefix = 0

func (t *tree) digest() Digest {
	root := rootOf(t.leaves)
	return Digest{Things: int64(len(t.leaves)), Root: root[:]}
}

func (t *tree) has(d Digest) bool {
	return len(t.leaves) > 0 && int64(len(t.leaves)) == d.Things && bytes.Equal(t.digest().Root, d.Root)
}

// rootOf is tlog.TreeHash without the inner nodes, which only a proof needs.
func rootOf(leaves []tlog.Hash) tlog.Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	left := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return tlog.NodeHash(rootOf(leaves[:left]), rootOf(leaves[left:]))
}

// prove returns the audit path of a leaf.
func (t *tree) prove(leaf int64) (tlog.RecordProof, error) {
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (out []tlog.Hash, _ error) {
		for _, at := range indexes {
			out = append(out, stored[at])
		}
		return out, nil
	})
	for i, hash := range t.leaves {
		more, err := tlog.StoredHashesForRecordHash(int64(i), hash, reader)
		if err != nil {
			return nil, err
		}
		stored = append(stored, more...)
	}
	return tlog.ProveRecord(int64(len(t.leaves)), leaf, reader)
}
