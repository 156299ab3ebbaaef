package linking

import (
	"math/bits"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A watch is the label of an id's copies, and one partition that has one.
type watch struct {
	label  uint64
	holder record.Partition
}

// unknownLabel is that of no copy, since a run keeps no label's last bits.
const unknownLabel = 1

// A watchTable holds a source's watches by keyOf. A store has two for each linked pair, and a map would take over twice the room.
type watchTable struct {
	slots []watchSlot // each at or after the place that its key gives, with no gap between
	count int
}

// A watchSlot has the holder in bits that the label does not use. It is empty if its key is zero.
type watchSlot struct{ key, packed uint64 }

func (s watchSlot) watch() watch {
	return watch{run.Kept(s.packed) | s.packed&unknownLabel, record.Partition(s.packed >> 8)}
}

func (t *watchTable) placeOf(key uint64) int {
	place, _ := bits.Mul64(key, uint64(len(t.slots)))
	return int(place)
}

func (t *watchTable) after(i int) int {
	if i++; i == len(t.slots) {
		return 0
	}
	return i
}

// find returns the slot that has a key, or else the one that it would take.
func (t *watchTable) find(key uint64) (i int) {
	for i = t.placeOf(key); t.slots[i].key != key && t.slots[i].key != 0; {
		i = t.after(i)
	}
	return i
}

func (t *watchTable) get(key uint64) (_ watch, known bool) {
	if t.count == 0 {
		return watch{}, false
	}
	s := t.slots[t.find(key)]
	return s.watch(), s.key != 0
}

// put keeps a label that no run could as unknown.
func (t *watchTable) put(key uint64, w watch) {
	if 6*(t.count+1) > 5*len(t.slots) {
		t.resize()
	}
	s := &t.slots[t.find(key)]
	if s.key == 0 {
		t.count++
	}
	if w.label != run.Kept(w.label) {
		w.label = unknownLabel
	}
	*s = watchSlot{key, w.label | uint64(w.holder)<<8}
}

func (t *watchTable) resize() {
	old := t.slots
	t.slots = make([]watchSlot, 4+t.count*3/2)
	for _, s := range old {
		if s.key != 0 {
			t.slots[t.find(s.key)] = s
		}
	}
}

// remove takes a key that the table has.
func (t *watchTable) remove(key uint64) {
	gap, size := t.find(key), len(t.slots)
	for i := t.after(gap); t.slots[i].key != 0; i = t.after(i) {
		if (i-t.placeOf(t.slots[i].key)+size)%size >= (i-gap+size)%size {
			t.slots[gap], gap = t.slots[i], i
		}
	}
	if t.slots[gap], t.count = (watchSlot{}), t.count-1; size > 8+2*t.count {
		t.resize()
	}
}

func (t *watchTable) all(yield func(key uint64, w watch) bool) {
	for _, s := range t.slots {
		if s.key != 0 && !yield(s.key, s.watch()) {
			return
		}
	}
}
