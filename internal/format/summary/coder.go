package summary

import (
	"math/bits"

	"entente/internal/format/arith"
)

// A coder's methods work both ways: an encoder writes the value given, a decoder ignores it, and
// each returns the value coded. So one function describes each part of the format.
type coder struct {
	arith.Coder
	decoding bool
}

func (c *coder) bit(m *arith.Bit, bit int) int { return one(c.Bit(m, bit == 1)) }

// raw codes the low n bits of v.
func (c *coder) raw(v uint64, n int) uint64 {
	if n == 64 {
		return c.raw(v>>32, 32)<<32 | c.raw(v, 32)
	}
	return c.Uniform(v&(1<<n-1), 1<<n)
}

// below codes v in [0, n). Its first halvings are learnt by a tree of cells, and the rest are even.
func (c *coder) below(tree []arith.Bit, v, n uint64) uint64 {
	from := uint64(0)
	for node := 1; n > 1 && node < len(tree); {
		half := n / 2
		upper := c.bit(&tree[node], one(v >= from+half))
		from, n, node = from+half&-uint64(upper), half+n&uint64(upper), 2*node+upper
	}
	return from + c.Uniform(v-from, n)
}

// A scale learns numbers of any size: their length in bits, and their first two bits after the leading one.
type scale struct {
	length [16]arith.Bit // a tree, whose last leaf stands for all that are longer
	longer [8]arith.Bit
	lead   [24][4]arith.Bit
}

// number codes v.
func (c *coder) number(s *scale, v uint64) uint64 {
	length, node := bits.Len64(v), 1
	for shift, short := 3, min(length, 15); shift >= 0; shift-- {
		node = 2*node + c.bit(&s.length[node], short>>shift&1)
	}
	if node == 31 {
		node += int(c.below(s.longer[:], uint64(length-15), 50))
	}
	if length = node - 16; length < 2 {
		return uint64(length)
	}
	rest, row, out := length-1, min(length, len(s.lead)-1), uint64(1)
	for ; rest > 0 && out < 4; rest-- {
		out = 2*out + uint64(c.bit(&s.lead[row][out], int(v>>(rest-1)&1)))
	}
	return out<<rest | c.raw(v, rest)
}

func (c *coder) signed(s *scale, v int64) int64 {
	u := c.number(s, uint64(v<<1^v>>63))
	return int64(u>>1) ^ -int64(u&1)
}

// A ladder learns numbers that are nearly always very small, in fewer steps than a scale.
type ladder struct {
	rungs [6]arith.Bit
	above scale
}

// small codes v, which a decoder limits so that it cannot overflow a sum.
func (c *coder) small(l *ladder, v int) int {
	for rung := range l.rungs {
		if c.Bit(&l.rungs[rung], v == rung) {
			return rung
		}
	}
	return len(l.rungs) + int(min(c.number(&l.above, uint64(v-len(l.rungs))), 1<<30))
}

// one is 1 for true, and compiles without a branch.
func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// at returns a member of a list, or the zero value. A decoder has no input, and cannot trust an index.
func at[T any](list []T, i int) (member T) {
	if uint(i) < uint(len(list)) {
		return list[i]
	}
	return member
}

// made returns what p points to, which it makes on first use. Most bodies use few of their contexts.
func made[T any](p **T) *T {
	if *p == nil {
		*p = new(T)
	}
	return *p
}
