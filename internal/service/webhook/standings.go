package webhook

import (
	"iter"
	"maps"
	"slices"

	"example.org/entente/internal/format/answer"
)

// told is the open cases that a receiver knows of. There can be millions, so each takes eight bytes: the
// low bits of its id choose a list, and its entry there has the other bits, a mark and its standing.
type told map[uint16][]uint64

const (
	keyBits   = 1<<16 - 1
	seenBit   = 1 << 8 // the present look has found the case
	entryBits = 1<<8 - 1
)

// find returns the list of a case, and the place that it has or would have there.
func (t told) find(id answer.CaseID) (list []uint64, at int, found bool) {
	list = t[uint16(id)]
	at, _ = slices.BinarySearch(list, uint64(id)&^keyBits)
	return list, at, at < len(list) && list[at]&^keyBits == uint64(id)&^keyBits
}

// of returns the standing of a case.
func (t told) of(id answer.CaseID) standing {
	if list, at, found := t.find(id); found {
		return standing(list[at])
	}
	return 0
}

func (t told) set(id answer.CaseID, to standing) {
	list, at, found := t.find(id)
	switch entry := uint64(id)&^keyBits | uint64(to); {
	case to != 0 && found:
		list[at] = entry
	case to != 0:
		if len(list) == cap(list) { // append would double it
			list = append(make([]uint64, 0, len(list)+len(list)/4+1), list...)
		}
		t[uint16(id)] = slices.Insert(list, at, entry)
	case found && len(list) > 1:
		t[uint16(id)] = slices.Delete(list, at, at+1)
	case found:
		delete(t, uint16(id))
	}
}

// beginLook leaves every case unseen.
func (t told) beginLook() {
	for _, list := range t {
		for i := range list {
			list[i] &^= seenBit
		}
	}
}

// see notes that a look has found a case.
func (t told) see(id answer.CaseID) {
	if list, at, found := t.find(id); found {
		list[at] |= seenBit
	}
}

// unseen yields the cases that a look has not found, in an order that is the same at every store.
func (t told) unseen() iter.Seq2[answer.CaseID, standing] {
	return func(yield func(answer.CaseID, standing) bool) {
		for _, key := range slices.Sorted(maps.Keys(t)) {
			for _, entry := range t[key] {
				if entry&seenBit == 0 && !yield(answer.CaseID(entry&^keyBits|uint64(key)), standing(entry)) {
					return
				}
			}
		}
	}
}

// inDoubt returns a copy in which every case is news.
func (t told) inDoubt() told {
	all := make(told, len(t))
	for key, list := range t {
		all[key] = slices.Clone(list)
		for i, entry := range list {
			all[key][i] = entry&^entryBits | uint64(doubted|standing(entry)&named)
		}
	}
	return all
}
