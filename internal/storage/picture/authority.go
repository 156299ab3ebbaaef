package picture

import (
	"math/bits"

	"example.org/entente/internal/model/record"
)

// authorities is a set that is filled and cleared for each fact.
type authorities struct {
	names []string // its members

	known []authority // by AuthorityIndex
	named uint64      // a bit for each of the first that has its name
	round uint64      // from 1
}

type authority struct {
	name  string // kept here, since a teller's names are seldom in the cache
	round uint64 // the last in which it was a member, or 0
}

func (a *authorities) clear() { a.names, a.round = a.names[:0], a.round+1 }

func (a *authorities) addTeller(t *record.Teller) {
	if missing := int(t.AuthorityIndex) + 1 - len(a.known); missing > 0 {
		a.known = append(a.known, make([]authority, missing)...)
	}
	known := &a.known[t.AuthorityIndex]
	if known.round == 0 {
		known.name, a.named = t.Authority, a.named|1<<t.AuthorityIndex
	}
	a.add(known)
}

// addKnown takes a bit for each of some that have their names.
func (a *authorities) addKnown(some uint64) {
	for ; some != 0; some &= some - 1 {
		a.add(&a.known[bits.TrailingZeros64(some)])
	}
}

func (a *authorities) add(known *authority) {
	if known.round != a.round {
		known.round, a.names = a.round, append(a.names, known.name)
	}
}

// A citation counts the inputs of one authority, and has a teller of it.
type citation struct {
	teller *record.Teller
	inputs int
}

// citations count the inputs of each authority.
type citations struct {
	all    []citation
	places []int32 // by AuthorityIndex: one more than its place among those, or 0
}

func (c *citations) add(t *record.Teller, inputs int) {
	if missing := int(t.AuthorityIndex) + 1 - len(c.places); missing > 0 {
		c.places = append(c.places, make([]int32, missing)...)
	}
	if c.places[t.AuthorityIndex] == 0 {
		c.all = append(c.all, citation{teller: t})
		c.places[t.AuthorityIndex] = int32(len(c.all))
	}
	c.all[c.places[t.AuthorityIndex]-1].inputs += inputs
}

func (c *citations) clear() {
	for _, cited := range c.all {
		c.places[cited.teller.AuthorityIndex] = 0
	}
	c.all = c.all[:0]
}
