package block

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"example.org/entente/internal/model/record"
)

// A tree is the leaves of an RFC 6962 Merkle tree: one for each thing's records.
type tree struct {
	leaves []tlog.Hash
	rows   []byte // of the open leaf, not yet hashed
	hash   hash.Hash
	last   record.Record // of the open leaf
	open   bool
}

// add makes one thing's records the next leaf.
func (t *tree) add(run []record.Record) {
	t.addPart(run)
	t.endLeaf()
}

// addPart takes the next records of one thing, of which more may follow.
func (t *tree) addPart(part []record.Record) {
	// A few at a time, so that the busiest thing needs no buffer of its own size.
	const atOnce = 8 << 10
	if t.hash == nil {
		t.hash = sha256.New()
	}
	prev := &t.last
	if !t.open || prev.Thing != part[0].Thing {
		t.endLeaf()
		t.rows, t.open, prev = append(t.rows, rfc6962LeafPrefix), true, nil
	}
	for i := range part {
		if t.rows, prev = record.AppendRow(t.rows, prev, &part[i]), &part[i]; len(t.rows) >= atOnce {
			t.hash.Write(t.rows)
			t.rows = t.rows[:0]
		}
	}
	t.last = *prev
}

func (t *tree) endLeaf() {
	if t.open {
		t.hash.Write(t.rows)
		t.leaves, t.rows, t.open = append(t.leaves, tlog.Hash(t.hash.Sum(t.rows[:0]))), t.rows[:0], false
		t.hash.Reset()
	}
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
