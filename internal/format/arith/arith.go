// Package arith is an adaptive range coder whose calls both write and read.
//
// Each call takes the value to write, and returns the value written or read; a
// reader ignores the argument. A format is then one function, which its writer and
// its reader cannot get differently. Every model's zero value is ready, and copying
// a model copies what it has learnt. internal/format/recode/FORMAT.md defines the bytes.
package arith

import (
	"encoding/binary"
	"math/bits"
)

// A Coder writes or reads one stream. Its zero value is not usable.
type Coder struct {
	low, width uint64 // the interval; a reader's low is how far into it the stream lies
	data       []byte
	next       int // the byte to read
	reading    bool
}

// NewWriter returns a Coder that writes.
func NewWriter() Coder { return Coder{width: 1<<64 - 1} }

// NewReader returns a Coder that reads. Any bytes read as something, and so does their end.
func NewReader(data []byte) Coder {
	c := Coder{width: 1<<64 - 1, data: data, reading: true}
	c.low = c.word()<<32 | c.word()
	return c
}

// Reading reports whether the coder reads.
func (c *Coder) Reading() bool { return c.reading }

// Finish returns what a writer has written.
func (c *Coder) Finish() []byte {
	c.narrow(1<<32-1, 1)
	return c.data
}

// Left returns how many bytes a reader has yet to use. It is 0 once all that was
// written has been read, and negative if more has.
func (c *Coder) Left() int { return len(c.data) + 4 - c.next }

func (c *Coder) word() (w uint64) {
	if c.next += 4; c.next <= len(c.data) {
		w = uint64(binary.BigEndian.Uint32(c.data[c.next-4:]))
	}
	return w
}

// narrow keeps a part of the interval.
func (c *Coder) narrow(skip, width uint64) {
	if c.width = width; c.reading {
		if c.low -= skip; width < 1<<32 {
			c.low, c.width = c.low<<32|c.word(), width<<32
		}
		return
	}
	var carry uint64
	c.low, carry = bits.Add64(c.low, skip, 0)
	for i := len(c.data) - 1; carry != 0; i-- {
		if c.data[i]++; c.data[i] != 0 {
			break
		}
	}
	if width < 1<<32 {
		c.data = binary.BigEndian.AppendUint32(c.data, uint32(c.low>>32))
		c.low, c.width = c.low<<32, width<<32
	}
}

// A Bit learns how often a choice is true. Its upper 22 bits are that chance less
// a half, and its lower 10 count the choices seen.
type Bit int32

const mostSeen = 1<<10 - 1

// rates are the 65536ths of its error by which a Bit moves, by how many choices it has seen.
var rates = func() (r [mostSeen + 1]int64) {
	for seen := range r {
		r[seen] = 2 << 16 / int64(2*seen+4)
	}
	return r
}()

// Bit codes a choice.
func (c *Coder) Bit(m *Bit, v bool) bool {
	skew, seen := int64(*m>>10), *m&mostSeen
	split := c.width >> 16 * uint64(max(skew>>6+1<<15, 1))
	if c.reading {
		v = c.low < split
	}
	skip, width, aim := split, c.width-split, int64(-1<<21)
	if v {
		skip, width, aim = 0, split, 1<<21-1
	}
	*m = Bit(skew+(aim-skew)*rates[seen]>>16)<<10 | min(seen+1, mostSeen)
	c.narrow(skip, width)
	return v
}

// Uniform codes one of the n numbers from 0, all as likely. n is not 0.
func (c *Coder) Uniform(v, n uint64) uint64 {
	const atOnce = 20
	if n == 1 {
		return 0
	}
	if shift := bits.Len64(n-1) - atOnce; shift > 0 {
		top := c.Uniform(v>>shift, (n-1)>>shift+1) << shift
		return top + c.Uniform(v-top, min(n-top, 1<<shift))
	}
	width := c.width / n
	if c.reading {
		v = min(c.low/width, n-1)
	}
	c.narrow(v*width, width)
	return v
}

// Symbol codes a number below the length of its model, which is a power of two.
func (c *Coder) Symbol(m []Bit, v int) int {
	node := 1
	for bit := len(m) / 2; bit > 0; bit /= 2 {
		set := c.Bit(&m[node], v&bit != 0)
		if node *= 2; set {
			node++
		}
	}
	return node - len(m)
}

// A Number learns how long numbers are, and the three bits after their first.
type Number struct {
	longer [64]Bit
	top    [16][8]Bit
}

// Number codes any number. Small ones are the quickest.
func (c *Coder) Number(m *Number, v uint64) uint64 {
	length := 0
	for length < len(m.longer) && c.Bit(&m.longer[length], v>>length != 0) {
		length++
	}
	if length < 2 {
		return uint64(length)
	}
	learnt := min(length-1, 3)
	rest := length - 1 - learnt
	top := 1<<learnt + c.Symbol(m.top[min(length-2, len(m.top)-1)][:1<<learnt], int(v>>rest))
	return uint64(top)<<rest | c.Uniform(v&(1<<rest-1), 1<<rest)
}

// A Signed learns negative numbers apart from the others.
type Signed struct {
	negative     Bit
	above, below Number
}

// Signed codes any signed number.
func (c *Coder) Signed(m *Signed, v int64) int64 {
	if c.Bit(&m.negative, v < 0) {
		return ^int64(c.Number(&m.below, uint64(^v)))
	}
	return int64(c.Number(&m.above, uint64(v)))
}

// Near codes any number by how many steps it is from a guess, which is learnt, and by
// its place in that step, which is not. A step below 1 counts as 1.
func (c *Coder) Near(m *Signed, v, guess, step int64) int64 {
	step = max(step, 1)
	steps, place := (v-guess)/step, (v-guess)%step
	if place < 0 {
		steps, place = steps-1, place+step
	}
	return guess + c.Signed(m, steps)*step + int64(c.Uniform(uint64(place), uint64(step)))
}
