package picture

import (
	"slices"

	"entente/internal/verdict"
)

// crowdSize is the most claims that a plot has before they get an index.
const crowdSize = 96

// An editor changes the claims of one plot. A small plot is edited in a copy
// and then stored at its exact size. A crowded one is edited in place.
type editor struct {
	*Partition
	id      uint32 // of the fact
	plot    *plot
	claims  []claim
	crowd   *crowd // nil while the plot is small
	changed bool

	// Scratch, kept from one fact to the next.
	small  [crowdSize]claim
	keys   [crowdSize]uint32 // the slot keys of small
	slot   []uint32
	spent  []uint32
	rivals []verdict.Claim
}

func (e *editor) open(p *Partition, id uint32, side int) {
	e.Partition, e.id, e.plot, e.changed = p, id, &p.facts.at(id).plots[side], false
	if e.plot.room == crowded {
		e.crowd = p.crowds[e.plot.at]
		e.claims = e.crowd.claims
		return
	}
	e.claims, e.crowd = append(e.small[:0], p.arena.claims(*e.plot)...), nil
	for i := range e.claims {
		e.keys[i] = e.slotKey(&e.claims[i])
	}
}

func (e *editor) close() {
	if !e.changed {
		return
	}
	if e.crowd != nil {
		e.crowd.claims = e.claims
	} else {
		e.arena.put(e.plot, e.claims)
	}
	e.soil(e.id)
	e.compact(1)
}

// withRoom returns claims with a capacity of at least n, and no more beyond it
// than the allocator would waste anyway. Growing by append would double it.
func withRoom(claims []claim, n int) []claim {
	if n <= cap(claims) {
		return claims
	}
	return append(slices.Grow([]claim(nil), n), claims...)
}

// offer keeps c unless it is spent or already held, and drops what c makes
// spent. It returns the highest seq that c's slot held before, if it held any.
//
// A claim is spent when another of its slot supersedes it, unless it has the
// slot's highest seq. So no record with a higher seq was ever offered.
func (e *editor) offer(c *claim) (highest uint64, held bool) {
	key := e.slotKey(c)
	e.findSlot(c, key)
	if len(e.slot) == 0 {
		e.add(c, key)
		return 0, false
	}
	e.rivals = slices.Grow(e.rivals[:0], len(e.slot)+1)[:len(e.slot)+1]
	own := &e.rivals[len(e.slot)]
	e.unpack(c, own)
	superseded, known := false, false
	for i, at := range e.slot {
		e.unpack(&e.claims[at], &e.rivals[i])
		highest = max(highest, e.rivals[i].Seq)
		superseded = superseded || verdict.Supersedes(&e.rivals[i], own)
		known = known || e.rivals[i] == *own && e.sameExtra(c, &e.claims[at])
	}
	if known || superseded && own.Seq < highest {
		e.discard(c)
		return highest, true
	}
	e.spent = e.spent[:0]
	for i, at := range e.slot {
		switch rival := &e.rivals[i]; {
		case rival.Seq == max(highest, own.Seq):
		case verdict.Supersedes(own, rival), rival.Seq == highest && supersededAmong(rival, e.rivals):
			e.spent = append(e.spent, at)
		}
	}
	if e.replace(c, key); e.crowd != nil && len(e.slot)-len(e.spent) >= slotSize {
		e.shelve(c, key)
	}
	return highest, true
}

func supersededAmong(c *verdict.Claim, rivals []verdict.Claim) bool {
	for i := range rivals {
		if verdict.Supersedes(&rivals[i], c) {
			return true
		}
	}
	return false
}

func (e *editor) findSlot(c *claim, key uint32) {
	e.slot = e.slot[:0]
	if e.crowd != nil {
		for at := range e.crowd.candidates(hashNumber(uint64(key))) {
			if e.sameSlot(c, &e.claims[at]) {
				e.slot = append(e.slot, at)
			}
		}
		return
	}
	for at, k := range e.keys[:len(e.claims)] {
		if k == key && e.sameSlot(c, &e.claims[at]) {
			e.slot = append(e.slot, uint32(at))
		}
	}
}

// replace puts c in the place of the spent claims.
func (e *editor) replace(c *claim, key uint32) {
	if len(e.spent) == 0 {
		e.add(c, key)
		return
	}
	// Dropping a claim moves the last one, so work from the end.
	slices.Sort(e.spent)
	for _, at := range slices.Backward(e.spent[1:]) {
		e.discard(&e.claims[at])
		e.remove(at)
	}
	e.discard(&e.claims[e.spent[0]])
	e.claims[e.spent[0]], e.changed = *c, true
}

func (e *editor) hashOf(at uint32) uint32 { return hashNumber(uint64(e.slotKey(&e.claims[at]))) }

func (e *editor) add(c *claim, key uint32) {
	e.changed = true
	n := len(e.claims)
	if e.crowd == nil && n < crowdSize {
		e.claims, e.keys[n] = append(e.claims, *c), key
		return
	}
	if n == cap(e.claims) {
		e.claims = withRoom(e.claims, n+n/8)
	}
	e.claims = append(e.claims, *c)
	if e.crowd == nil {
		e.arena.put(e.plot, nil)
		*e.plot = plot{at: uint32(len(e.crowds)), room: crowded}
		e.crowd = new(crowd)
		e.crowds = append(e.crowds, e.crowd)
	}
	for e.crowd.count <= n {
		e.crowd.insert(uint32(e.crowd.count), e.hashOf)
	}
}

// remove takes a claim out of the plot, without discarding it.
func (e *editor) remove(at uint32) {
	last := uint32(len(e.claims) - 1)
	if e.crowd == nil {
		e.keys[at] = e.keys[last]
	} else {
		e.crowd.delete(at, e.hashOf)
		if at != last {
			e.crowd.cells[e.crowd.seek(e.hashOf(last), last+1)] = at + 1
		}
	}
	e.claims[at] = e.claims[last]
	e.claims = e.claims[:last]
}
