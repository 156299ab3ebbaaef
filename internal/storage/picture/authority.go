package picture

import "entente/internal/record"

// authorities is a set that is filled and cleared for each fact. It numbers the authorities
// that it has met, since hashing a name for each claim took a seventh of all judging.
type authorities struct {
	names []string // its members

	numbers map[string]uint32
	byIndex []uint32 // by AuthorityIndex: one more than its authority's number, or 0
	known   []authority
	round   uint64
}

type authority struct {
	name  string
	round uint64 // the last in which it was a member
}

func (a *authorities) clear() { a.names, a.round = a.names[:0], a.round+1 }

func (a *authorities) number(name string) uint32 {
	n, ok := a.numbers[name]
	if !ok {
		if a.numbers == nil {
			a.numbers = map[string]uint32{}
		}
		n = uint32(len(a.known))
		a.numbers[name], a.known = n, append(a.known, authority{name: name})
	}
	return n
}

func (a *authorities) add(number uint32) {
	if known := &a.known[number]; known.round != a.round {
		known.round, a.names = a.round, append(a.names, known.name)
	}
}

func (a *authorities) addTeller(t *record.Teller) {
	at := int(t.AuthorityIndex)
	if at >= len(a.byIndex) {
		a.byIndex = append(a.byIndex, make([]uint32, at+1-len(a.byIndex))...)
	}
	if a.byIndex[at] == 0 {
		a.byIndex[at] = a.number(t.Authority) + 1
	}
	a.add(a.byIndex[at] - 1)
}
