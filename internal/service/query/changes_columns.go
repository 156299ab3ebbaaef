package query

import (
	"math/big"
	"math/bits"

	"example.org/entente/internal/model/record"
)

// A markColumn is one field of every partition's mark, in as few bits as the field's values need.
type markColumn struct {
	_     struct{} `cbor:",toarray"`
	Set   []byte   // a big-endian number, with a bit for each partition whose value is not zero
	Least uint64   // of those values
	Width uint8
	Above []byte // likewise, with Width bits for each of them, less the least
}

func columnOf(values *[record.Partitions]uint64) (c markColumn) {
	var most uint64
	for _, v := range values {
		if most = max(most, v); v != 0 && (c.Least == 0 || v < c.Least) {
			c.Least = v
		}
	}
	c.Width = uint8(bits.Len64(most - c.Least))
	var set, above big.Int
	at := 0
	for p, v := range values {
		if v == 0 {
			continue
		}
		set.SetBit(&set, p, 1)
		for bit := range c.Width {
			above.SetBit(&above, at, uint((v-c.Least)>>bit&1))
			at++
		}
	}
	c.Set, c.Above = set.Bytes(), above.Bytes()
	return c
}

func (c *markColumn) values() (values [record.Partitions]uint64) {
	set, above, at := new(big.Int).SetBytes(c.Set), new(big.Int).SetBytes(c.Above), 0
	for p := range values {
		if set.Bit(p) == 0 {
			continue
		}
		values[p] = c.Least
		for bit := range c.Width {
			values[p] += uint64(above.Bit(at)) << bit
			at++
		}
	}
	return values
}
