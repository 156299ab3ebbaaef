package inventory

import (
	"errors"
	"slices"

	"example.org/entente/internal/model/frontier"
)

// A Change is an inventory, for someone who holds exactly the one from which it was drawn. An Update
// lists every span of a life that has grown, and a Change only the spans that have.
type Change struct {
	_ struct{} `cbor:",toarray"`
	// Kept says, for each span that is gone, how many stay between it and the one before.
	Kept  []uint32
	Added Update
}

// Since returns the change from an earlier inventory.
func (v *Inventory) Since(base *Inventory) *Change {
	c, rest, kept := new(Change), v.Spans, uint32(0)
	var added []frontier.Span
	for _, old := range base.Spans {
		for len(rest) > 0 && compareSpans(rest[0], old) < 0 {
			added, rest = append(added, rest[0]), rest[1:]
		}
		if len(rest) > 0 && rest[0] == old {
			rest, kept = rest[1:], kept+1
		} else {
			c.Kept, kept = append(c.Kept, kept), 0
		}
	}
	c.Added = Update{Head: v.Head, Spans: pack(append(added, rest...))}
	return c
}

// Changed returns the changed inventory, which is still to be verified.
func (v *Inventory) Changed(c *Change) (*Inventory, error) {
	spans, err := c.Added.unpack()
	if err != nil {
		return nil, err
	}
	rest := v.Spans
	if len(spans)+len(c.Kept) == 0 {
		return &Inventory{Subject: v.Subject, Head: c.Added.Head, Spans: rest}, nil
	}
	for _, kept := range c.Kept {
		if uint64(kept) >= uint64(len(rest)) {
			return nil, errors.New("the change is of another inventory")
		}
		spans, rest = append(spans, rest[:kept]...), rest[kept+1:]
	}
	spans = append(spans, rest...)
	slices.SortFunc(spans, compareSpans)
	return &Inventory{Subject: v.Subject, Head: c.Added.Head, Spans: spans}, nil
}
