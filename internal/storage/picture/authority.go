package picture

import "entente/internal/record"

// authorities is a set that is filled and cleared for each fact. It numbers the authorities
// that it has met, since hashing a name for each claim took a seventh of all judging.
type authorities struct {
	names []string // its members

	numbers  map[string]uint32
	byTeller []uint32 // by a teller's Index: one more than its authority's number, or 0
	known    []authority
	round    uint64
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
	if int(t.Index) >= len(a.byTeller) {
		a.byTeller = append(a.byTeller, make([]uint32, int(t.Index)+1-len(a.byTeller))...)
	}
	if a.byTeller[t.Index] == 0 {
		a.byTeller[t.Index] = a.number(t.Authority) + 1
	}
	a.add(a.byTeller[t.Index] - 1)
}
