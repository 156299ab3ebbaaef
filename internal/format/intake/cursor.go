package intake

import (
	"encoding/binary"

	"example.org/entente/internal/model/record"
)

// A cursor takes fields off the front of a compact message, and remembers any failure.
type cursor struct {
	version byte
	rest    string
	bad     bool

	seq     uint64 // of the last observation
	reading int64  // of the last observation that had one

	stamp    record.Stamp // of the last saved result
	warnings []string     // each that the receipt has spelt out so far
}

// end returns the failure so far. Bytes left after the last field are one.
func (c *cursor) end(last bool) error {
	if c.bad || last && c.rest != "" {
		return errCompact
	}
	return nil
}

func (c *cursor) take(n uint64) (s string) {
	if n > uint64(len(c.rest)) {
		c.bad, c.rest = true, ""
		return ""
	}
	s, c.rest = c.rest[:n], c.rest[n:]
	return s
}

func (c *cursor) byte() byte {
	if s := c.take(1); s != "" {
		return s[0]
	}
	return 0
}

func (c *cursor) uvarint() uint64 {
	n, size := binary.Uvarint([]byte(c.rest[:min(len(c.rest), binary.MaxVarintLen64)]))
	if size <= 0 {
		c.bad, c.rest = true, ""
		return 0
	}
	c.rest = c.rest[size:]
	return n
}

func (c *cursor) varint() int64 {
	zigzag := c.uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// count reads the length of a list whose items take at least size bytes each,
// so that nothing is allocated for items that were never sent.
func (c *cursor) count(size int) int {
	n := c.uvarint()
	if n > uint64(len(c.rest)/size) {
		c.bad = true
		return 0
	}
	return int(n)
}

func (c *cursor) text() string { return c.take(c.uvarint()) }

func (c *cursor) bytes() []byte { return append([]byte(nil), c.text()...) }

func (c *cursor) id(into *record.ID) { copy(into[:], c.take(uint64(len(into)))) }
