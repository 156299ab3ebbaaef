package timeline

import (
	"cmp"
	"errors"
)

// A Crossing is a round trip from era A to era B, of one network or of two. A
// had reached Sent; after that B was somewhere from Earliest to Latest; after
// that A had not passed Back. All are milliseconds since their era's zero.
type Crossing struct {
	A, B             EraKey
	Sent, Back       int64
	Earliest, Latest int64
	// OneWay marks a gap that no clock survived: A had reached Sent before B
	// passed Latest, and nothing more is known. Back and Earliest are unused.
	OneWay bool
}

// Check says why no round trip can have given this crossing.
func (c Crossing) Check() error {
	switch {
	case c.A == c.B:
		return errors.New("crossing joins an era to itself")
	case !inRange(c.Sent, c.Back, c.Earliest, c.Latest):
		return errors.New("crossing has a reading out of range")
	case c.OneWay && c.A.Network != c.B.Network:
		return errors.New("crossing between networks is one-way")
	case !c.OneWay && (c.Sent > c.Back || c.Earliest > c.Latest):
		return errors.New("crossing ends before it starts")
	}
	return nil
}

func inRange(readings ...int64) bool {
	for _, ms := range readings {
		if ms < -MaxMS || ms > MaxMS {
			return false
		}
	}
	return true
}

// reversed returns the same two-way crossing as seen from B.
func (c Crossing) reversed() Crossing {
	return Crossing{A: c.B, B: c.A, Sent: c.Earliest, Back: c.Latest, Earliest: c.Sent, Latest: c.Back}
}

// forward says that when A read x, B had reached y. A one-way crossing does not.
func (c Crossing) forward() point { return point{c.Back, c.Earliest} }

// backward says that when B read x, A had reached y.
func (c Crossing) backward() point { return point{c.Latest, c.Sent} }

func (c Crossing) compare(o Crossing) int {
	return cmp.Or(c.A.compare(o.A), c.B.compare(o.B), cmp.Compare(c.gap(), o.gap()),
		cmp.Compare(c.Sent, o.Sent), cmp.Compare(c.Back, o.Back),
		cmp.Compare(c.Earliest, o.Earliest), cmp.Compare(c.Latest, o.Latest))
}

func (c Crossing) gap() int {
	if c.OneWay {
		return 1
	}
	return 0
}

// A Cap is an era's own signed admission that it stamped a report ahead of its
// time. No stamp of the era counts as later than At.
type Cap struct {
	Era EraKey
	At  int64
}

// A Ceiling is a network's word that it held a stamp of another network's era,
// reading Claimed, before its own era Witness passed At. It needs no help from
// the origin, so it does little: up to Claimed, the era is never provably later
// than At. It moves nothing else, and never makes a report provably later.
type Ceiling struct {
	Era, Witness EraKey
	Claimed, At  int64
}

func (c Ceiling) compare(o Ceiling) int {
	return cmp.Or(c.Era.compare(o.Era), c.Witness.compare(o.Witness),
		cmp.Compare(c.Claimed, o.Claimed), cmp.Compare(c.At, o.At))
}

// Evidence is everything that an Order is made from, in any order.
type Evidence struct {
	Crossings []Crossing
	Caps      []Cap
	Ceilings  []Ceiling
	Slips     []Slip     `json:",omitempty"`
	LostTimes []LostTime `json:",omitempty"`
}
