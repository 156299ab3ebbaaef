package run

import (
	"encoding/binary"
	"strings"

	"example.org/entente/internal/model/record"
)

// Detach makes claims no part of what a cursor has read, so that keeping them keeps nothing else.
func Detach(claims []Claim) {
	for i := range claims {
		c := &claims[i]
		if c.Value.Text = strings.Clone(c.Value.Text); c.Extra != nil {
			c.UnpackExtra(c.Extra.Pack(nil))
		}
	}
}

// Pack appends an extra to some bytes, which are for this process alone.
func (e *Extra) Pack(b []byte) []byte {
	b = append(b, e.Digest[:]...)
	for _, text := range e.texts() {
		b = appendText(b, *text)
	}
	return b
}

// UnpackExtra gives a claim a copy of the extra that Pack put at the start of some bytes.
func (c *Claim) UnpackExtra(b []byte) {
	c.Extra = new(Extra)
	b = b[copy(c.Extra.Digest[:], b):]
	for _, text := range c.Extra.texts() {
		size, n := binary.Uvarint(b)
		*text, b = string(b[n:][:size]), b[n:][size:]
	}
	if c.Ref = c.Extra.ref(c.Lineage); c.Marks == 0 {
		c.Until = record.UntilIn(c.Extra.Cites)
	}
}
