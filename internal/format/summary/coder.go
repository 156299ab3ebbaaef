package summary

import "math/bits"

// A coder is an adaptive binary range coder. Its methods work both ways: an encoder writes the
// value given, a decoder ignores it, and each returns the value coded. So one function describes
// each part of the format, and the two directions cannot drift apart.
type coder struct {
	decoding bool
	data     []byte // written so far, or still to be read
	low      uint64 // an encoder's lower bound, with a carry; a decoder's distance above it
	width    uint64
	overrun  int // words that a decoder wanted past the end
}

// The coder's window is 48 bits wide, and moves on by 16 whenever the range is under 32.
const (
	windowBits = 48
	leastWidth = 1 << 32
)

func (c *coder) start(data []byte, decoding bool) {
	*c = coder{decoding: decoding, data: data, width: 1}
	for decoding && c.width < 1<<windowBits {
		c.shift()
	}
	c.width = 1 << windowBits
}

func (c *coder) shift() {
	c.width <<= 16
	switch {
	case !c.decoding:
		for at, carry := len(c.data)-1, c.low>>windowBits != 0; carry; at-- {
			c.data[at]++
			carry = c.data[at] == 0
		}
		c.data, c.low = append(c.data, byte(c.low>>40), byte(c.low>>32)), c.low<<16&(1<<windowBits-1)
	case len(c.data) < 2:
		c.low, c.overrun = c.low<<16, c.overrun+1
	default:
		c.low, c.data = c.low<<16|uint64(c.data[0])<<8|uint64(c.data[1]), c.data[2:]
	}
}

// spareWords are the zeros with which every body would end, and which are left off.
const spareWords = 2

func (c *coder) finish() []byte {
	c.low = (c.low + leastWidth - 1) &^ (leastWidth - 1)
	c.shift()
	return c.data
}

// A cell estimates the chance of a one from the n bits that it has seen. The zero value is even.
type cell struct {
	lean int16 // the chance in 65,536ths, less a half
	n    uint8
}

// rates are the shares, in 65,536ths, of the way to its target that a cell moves: 1/(n+2).
var rates = func() (r [256]int32) {
	for n := range r {
		r[n] = 1 << 16 / int32(n+2)
	}
	return r
}()

// surest keeps a cell short of certainty.
const surest = 1<<15 - 32

func (s *cell) learn(bit int) {
	target := int64(2*bit-1) * surest
	s.lean += int16(((target-int64(s.lean))*int64(rates[s.n]) + 1<<15) >> 16)
	s.n += uint8(one(s.n < 255))
}

// bit codes 0 or 1 by a cell.
func (c *coder) bit(s *cell, bit int) int {
	ones := c.width >> 16 * uint64(int64(s.lean)+1<<15)
	if c.decoding {
		bit = one(c.low < ones)
		c.low -= ones & uint64(bit-1)
	} else {
		c.low += ones & uint64(bit-1)
	}
	c.width = ones + (c.width-2*ones)&uint64(bit-1)
	if s.learn(bit); c.width < leastWidth {
		c.shift()
	}
	return bit
}

func (c *coder) flag(s *cell, set bool) bool { return c.bit(s, one(set)) == 1 }

// even codes one of n values that are equally likely. n is from 1 to 65,536.
func (c *coder) even(v, n uint64) uint64 {
	if c.width /= n; c.decoding {
		v = min(c.low/c.width, n-1)
		c.low -= v * c.width
	} else {
		c.low += v * c.width
	}
	if c.width < leastWidth {
		c.shift()
	}
	return v
}

// raw codes the low n bits of v.
func (c *coder) raw(v uint64, n int) (out uint64) {
	for n > 0 {
		step := min(n, 16)
		n -= step
		out = out<<step | c.even(v>>n&(1<<step-1), 1<<step)
	}
	return out
}

// below codes v in [0, n). Its first halvings are learnt by a tree of cells, and the rest are even.
func (c *coder) below(tree []cell, v, n uint64) uint64 {
	from := uint64(0)
	for node := 1; n > 1 && node < len(tree); {
		half := n / 2
		upper := c.bit(&tree[node], one(v >= from+half))
		from, n, node = from+half&-uint64(upper), half+n&uint64(upper), 2*node+upper
	}
	if n <= 1<<16 {
		return from + c.even(v-from, n)
	}
	// The last of the parts may be short, and is then taken up by what is left.
	part := (n-1)>>16 + 1
	from, n = from+c.even((v-from)/part, (n-1)/part+1)*part, from+n
	return from + c.below(nil, v-from, min(part, n-from))
}

// A scale learns numbers of any size: their length in bits, and their first two bits after the leading one.
type scale struct {
	length [16]cell // a tree, whose last leaf stands for all that are longer
	longer [8]cell
	lead   [24][4]cell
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
	rungs [6]cell
	above scale
}

// small codes v, which a decoder limits so that it cannot overflow a sum.
func (c *coder) small(l *ladder, v int) int {
	for rung := range l.rungs {
		if c.flag(&l.rungs[rung], v == rung) {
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
