// Package tables makes and keeps the tables of sources against which a backlog is
// recoded for a slow link (package recode). Whatever goes wrong with a table, blocks
// cross as they are stored, so it can cost only time. Nothing here is saved to disk.
package tables

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/format/recode"
)

// A Name tells tables apart, and says where to get one. The zero Name is that of none.
type Name struct {
	_     struct{} `cbor:",toarray"`
	Hash  uint64
	Size  int
	Maker string // a store of the table's origin
}

// A Table is a recode.Table with the bytes that it was read from.
type Table struct {
	Name
	Packed []byte
	table  *recode.Table
}

// Read unpacks an origin's table, unless that takes more than limit bytes of memory.
func Read(origin string, name Name, packed []byte, limit int) (*Table, error) {
	if len(packed) != name.Size || xxh3.Hash(packed) != name.Hash {
		return nil, fmt.Errorf("%w: it is not the table that was named", recode.ErrMalformed)
	}
	t, err := recode.ReadTable(origin, packed, limit-len(packed))
	if err != nil {
		return nil, err
	}
	return &Table{name, packed, t}, nil
}

func (t *Table) memory() int { return len(t.Packed) + t.table.Size() }

// PartSize is the length of all but the last of the parts in which a table crosses.
const PartSize = 16 << 10

// Parts returns how many parts the table has.
func (n Name) Parts() int { return (n.Size + PartSize - 1) / PartSize }

// Part returns one part of a table's bytes.
func Part(packed []byte, i int) []byte { return packed[i*PartSize : min((i+1)*PartSize, len(packed))] }

// Recode gives a block its body for the link, if that is the shorter.
func (t *Table) Recode(b *block.Block) error {
	if b.Span.Log.Origin != t.table.Network() {
		return nil
	}
	set, err := b.Open()
	if err != nil {
		return err
	}
	if body := t.table.Encode(set.Records); len(body) < len(b.Body) {
		b.Body = body
	}
	return nil
}

// Restore undoes Recode. The block has still to be verified.
func (t *Table) Restore(b *block.Block) error {
	records, err := t.table.Decode(b.Body, b.Span.Len())
	if err != nil {
		return fmt.Errorf("block %s: %w", b.Span, err)
	}
	b.Body = column.Encode(records)
	return nil
}
