package linking

import (
	"hash/maphash"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

// A handle is an id's partition, and one more than its place in that partition's watches. The zero handle is none.
type handle uint32

func (h handle) partition() record.Partition { return record.Partition(h % record.Partitions) }
func (h handle) place() int                  { return int(h/record.Partitions) - 1 }

// The most ids of one partition that can have handles, and about the most bytes of them.
const mostWatches, mostNameBytes = 1<<32/record.Partitions - 1, 1 << 30

// A watch is an id's label when it was last read, and the own ids whose rows have rested on it.
type watch struct {
	label      uint64
	dependents [2]handle // the first
	end        uint32    // of the id in names
	dirty      bool      // its own rows are out of date
	spansEras  bool      // a crossing may change them
}

// watches has a watch for each of some ids of one partition, and forgets none. It is a hash table without pointers,
// since a store may have millions, and a map of strings would have each collection go through them all.
type watches struct {
	partition  record.Partition
	names      strings.Builder
	all        []watch
	slots      []handle
	more       map[handle][]handle // all the dependents of those that have over two
	late       map[[2]handle]bool  // each id with those of its dependents that came after the first manyDependents
	queue      []handle            // the dirty ids, and some that were
	unsorted   bool                // the queue is
	overflowed bool                // some id has been given no handle
}

// manyDependents is more than any group has, and so those of an id that thousands may be linked to.
const manyDependents = 64

var slotSeed = maphash.MakeSeed()

func (t *watches) at(h handle) *watch { return &t.all[h.place()] }

func (t *watches) handleAt(place int) handle {
	return handle(place+1)*record.Partitions + handle(t.partition)
}

func (t *watches) id(h handle) string {
	var from uint32
	if h.place() > 0 {
		from = t.all[h.place()-1].end
	}
	return t.names.String()[from:t.at(h).end]
}

func (t *watches) byID(a, b handle) int { return strings.Compare(t.id(a), t.id(b)) }

func (t *watches) ids(some []handle) []string {
	ids := make([]string, len(some))
	for i, h := range some {
		ids[i] = t.id(h)
	}
	return ids
}

func (t *watches) slot(id string) *handle {
	for n := maphash.String(slotSeed, id); ; n++ {
		if slot := &t.slots[n&uint64(len(t.slots)-1)]; *slot == 0 || t.id(*slot) == id {
			return slot
		}
	}
}

// find returns an id's handle, if it has one.
func (t *watches) find(id string) handle {
	if t.slots == nil {
		return 0
	}
	return *t.slot(id)
}

// intern returns an id's handle, and gives it one if need be and if there is room.
func (t *watches) intern(id string) handle {
	if 2*len(t.all) >= len(t.slots) {
		t.slots = make([]handle, max(8, 2*len(t.slots)))
		for place := range t.all {
			*t.slot(t.id(t.handleAt(place))) = t.handleAt(place)
		}
	}
	slot := t.slot(id)
	if *slot == 0 {
		if len(t.all) == mostWatches || t.names.Len() > mostNameBytes {
			t.overflowed = true
			return 0
		}
		t.names.WriteString(id)
		*slot, t.all = t.handleAt(len(t.all)), append(t.all, watch{end: uint32(t.names.Len())})
	}
	return *slot
}

// dependents returns none for the zero handle. They are valid until the table changes.
func (t *watches) dependents(h handle) []handle {
	if h == 0 {
		return nil
	}
	first := t.at(h).dependents[:]
	if n := slices.Index(first, 0); n >= 0 {
		return first[:n]
	} else if all := t.more[h]; all != nil {
		return all
	}
	return first
}

func (t *watches) addDependent(h, dependent handle) {
	had, w := t.dependents(h), t.at(h)
	switch {
	case slices.Contains(had[:min(len(had), manyDependents)], dependent) || t.late[[2]handle{h, dependent}]:
	case len(had) < len(w.dependents):
		w.dependents[len(had)] = dependent
	default:
		if t.more == nil {
			t.more, t.late = map[handle][]handle{}, map[[2]handle]bool{}
		}
		if t.more[h] = append(had, dependent); len(had) >= manyDependents {
			t.late[[2]handle{h, dependent}] = true
		}
	}
}

func (t *watches) soil(h handle) {
	if h != 0 && !t.at(h).dirty {
		t.at(h).dirty, t.queue, t.unsorted = true, append(t.queue, h), true
	}
}

// firstDirty returns up to so many dirty ids, the least first.
func (t *watches) firstDirty(most int) []handle {
	if t.unsorted {
		slices.SortFunc(t.queue, t.byID)
		t.queue, t.unsorted = slices.Compact(t.queue), false
	}
	var found, passed int
	for ; passed < len(t.queue) && found < most; passed++ {
		if h := t.queue[passed]; t.at(h).dirty {
			t.queue[found] = h
			found++
		}
	}
	copy(t.queue[passed-found:], t.queue[:found])
	if t.queue = t.queue[passed-found:]; len(t.queue) == 0 {
		t.queue = nil
	}
	return t.queue[:found]
}

// forgetDirty takes every id for clean.
func (t *watches) forgetDirty() {
	for _, h := range t.queue {
		t.at(h).dirty = false
	}
	t.queue = nil
}
