package summary

import (
	"example.org/entente/internal/format/arith"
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

// A ladder learns numbers that are nearly always very small, in fewer steps than a scale.
type ladder struct {
	rungs [6]arith.Bit
	above arith.Number
}

// small codes v, which a decoder limits so that it cannot overflow a sum.
func (c *coder) small(l *ladder, v int) int {
	for rung := range l.rungs {
		if c.Bit(&l.rungs[rung], v == rung) {
			return rung
		}
	}
	return len(l.rungs) + int(min(c.Number(&l.above, uint64(v-len(l.rungs))), 1<<30))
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
