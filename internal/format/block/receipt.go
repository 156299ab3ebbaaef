package block

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A Receipt proves, with no server, what one block says about one thing: these
// rows, and no others.
type Receipt struct {
	Span   frontier.Span
	Seal   *Seal
	Treaty int // the version under which the block was imported; not signed
	Count  int
	Rows   []byte
	Leaf   int64
	Proof  []tlog.Hash
	// Body takes the place of Proof if the origin sealed these packed bytes beside a false tree.
	Body []byte `cbor:",omitempty"`
}

// Receipt returns the receipt for a thing, or nil if the block does not mention it.
func (b *Block) Receipt(thing string) (*Receipt, error) {
	var t tree
	var r *Receipt
	err := b.Each(func(run []record.Record) bool {
		if run[0].Thing == thing {
			r = &Receipt{
				Span: b.Span, Seal: b.Seal, Treaty: b.Treaty,
				Count: len(run), Rows: record.AppendRows(nil, run), Leaf: int64(len(t.leaves)),
			}
		}
		t.add(run)
		return r != nil || run[0].Thing < thing
	})
	if err != nil || r == nil {
		return nil, err
	}
	if b.Seal.covers(b.Body) && !t.has(b.Seal.Digest) {
		r.Body, r.Leaf = b.Body, 0
		return r, nil
	}
	r.Proof, err = t.prove(r.Leaf)
	return r, err
}

// Verify checks the receipt and returns its records.
func (r *Receipt) Verify(keys Verifier) ([]record.Record, error) {
	if err := r.Seal.Verify(r.Span, keys); err != nil {
		return nil, fmt.Errorf("receipt for %s: %w", r.Span, err)
	}
	if err := r.checkRows(); err != nil {
		return nil, fmt.Errorf("receipt for %s: its rows are not the ones signed: %w", r.Span, err)
	}
	return record.ReadRows(r.Span.Log.Origin, r.Rows, r.Count)
}

func (r *Receipt) checkRows() error {
	if r.Body == nil {
		return checkLeaf(r.Proof, r.Seal.Things, tlog.Hash(r.Seal.Root), r.Leaf, r.Rows)
	}
	if !r.Seal.covers(r.Body) {
		return errors.New("the seal names another body")
	}
	found, b := false, Block{Span: r.Span, Body: r.Body}
	err := b.Each(func(run []record.Record) bool {
		found = len(run) == r.Count && bytes.Equal(record.AppendRows(nil, run), r.Rows)
		return !found
	})
	if err == nil && !found {
		return errors.New("the body has other rows")
	}
	return err
}
