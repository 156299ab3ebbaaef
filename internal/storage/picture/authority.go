package picture

import "example.org/entente/internal/model/record"

// authorities is a set that is filled and cleared for each fact.
type authorities struct {
	names []string // its members

	known []authority // by AuthorityIndex
	round uint64      // from 1
}

type authority struct {
	name  string // kept here, since a teller's names are seldom in the cache
	round uint64 // the last in which it was a member, or 0
}

func (a *authorities) clear() { a.names, a.round = a.names[:0], a.round+1 }

func (a *authorities) has(t *record.Teller) bool {
	return uint(t.AuthorityIndex) < uint(len(a.known)) && a.known[t.AuthorityIndex].round == a.round
}

func (a *authorities) addTeller(t *record.Teller) {
	if missing := int(t.AuthorityIndex) + 1 - len(a.known); missing > 0 {
		a.known = append(a.known, make([]authority, missing)...)
	}
	known := &a.known[t.AuthorityIndex]
	if known.round == 0 {
		known.name = t.Authority
	}
	if known.round != a.round {
		known.round, a.names = a.round, append(a.names, known.name)
	}
}
