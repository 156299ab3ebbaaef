package verdict

import "cmp"

// row returns one row of floors: for each era of the fact, the least that it can
// have read when some set of entries was complete. Row 0 is for the credible
// ones, and each next row leaves out their lowest class. Those are the tiers, and one
// more follows them, for the counted claims.
func (h *evaluation) row(n int) []int64 { return h.floors[n*len(h.eras.here):][:len(h.eras.here)] }

// clearFloors makes the rows those of empty sets.
func (h *evaluation) clearFloors() {
	resize(&h.floors, (h.tiers+1)*len(h.eras.here))
	floors := h.floors
	for at := range floors {
		floors[at] = noEarliest
	}
}

// carryDown carries each class down to the rows below, and returns the tiers' rows.
func (h *evaluation) carryDown() []int64 {
	eras := len(h.eras.here)
	rows := h.floors[:h.tiers*eras]
	above := rows[eras:]
	below := rows[:len(above)]
	for at := len(above) - 1; at >= 0; at-- {
		below[at] = max(below[at], above[at])
	}
	return rows
}

// findLive lists the entries that are not cold under this treaty.
func (h *evaluation) findLive() {
	if h.mayBar {
		h.barAll()
	}
	if h.takesAnyValue() {
		h.keepListedLive()
	}
	h.findUncovered(nil)
}

// findUncovered lists the entries that last, or that the credible reports leave live. If covers is set, it chooses among those reports.
func (h *evaluation) findUncovered(covers func(int32) bool) {
	h.clearFloors()
	resize(&h.live, len(h.entries))
	h.cover(h.live)
	if covers != nil {
		h.clearFloors()
		for i, cell := range h.live {
			if e := &h.entries[i]; e.kind == report && !e.suspect && h.standings[i]&isBarred == 0 && h.isCredible(h.standings[i].class(), e.confidence) && covers(int32(i)) {
				h.floors[cell] = max(h.floors[cell], e.earliest)
			}
		}
	}
	// Only the few floors are rounded here, since half of all entries will never be looked at again.
	// Each becomes the last time at which a cold entry can end.
	rows, before, after := h.carryDown(), int64(0), roundUp(h.window+1, h.grain)
	if !h.eras.onePerNetwork() {
		for at, ms := range rows {
			rows[at] = roundDown(ms, h.grain)
		}
		h.toFloors(rows, true)
		before, after = h.window+1, 0
	}
	for at, ms := range rows {
		rows[at] = roundDown(max(ms, noEarliest/2)-before, h.grain) - after
	}
	h.live = h.live[:keepLive(h.entries, rows, h.live)]
}

// barAll gives their roles to the entries whose tellers are unmapped or overdrawn.
func (h *evaluation) barAll() {
	for i := range h.entries {
		if e := &h.entries[i]; h.standings[i]&(isUnmapped|isOverdrawn) != 0 && e.kind != noEntry {
			barred := h.barred(int32(i))
			h.standings[i] |= when(barred != undecided, isBarred)
			h.inputs[i].Role, e.lasts = cmp.Or(barred, idleRoles[e.kind]), e.lasts || barred == RoleUnmapped
		}
	}
}

// cover enters the credible reports in the rows, and gives each entry the place of its own floor.
func (h *evaluation) cover(cells []int32) {
	entries, floors, eras := h.entries[:len(cells)], h.floors, len(h.eras.here)
	standings := h.standings[:len(cells)]
	for i := range entries {
		e, s := &entries[i], standings[i]
		above := int(s.class()) - h.least
		cell := above&^(above>>63)*eras + int(e.era)
		cells[i] = int32(cell)
		// Whether it covers is as good as random, so this takes no branch.
		spurned := above | (int(e.confidence) - h.sure) | int(int32(s)) | -int(e.kind^report) | -count(e.suspect)
		floors[cell] = max(floors[cell], either(spurned < 0, noEarliest, e.earliest))
	}
}

// keepLive overwrites the entries' cells with the list of those that are live, and returns its length.
func keepLive(entries []entry, floors []int64, cells []int32) (n int) {
	entries = entries[:len(cells)]
	for i := range entries {
		e := &entries[i]
		live := (count(e.latest > floors[cells[i]]) | count(e.lasts)) & count(e.kind != noEntry)
		cells[n], n = int32(i), n+live
	}
	return n
}

// overtaken reports whether the entries of a row lead one by more than the window.
func (h *evaluation) overtaken(n *note, tier uint8) bool {
	return past(h.floors[int(tier)*len(h.eras.here)+int(n.era)], &n.span) > h.window
}

// fresh reports whether step 5 would leave an entry standing.
func (h *evaluation) fresh(i int32) bool {
	n := &h.notes[i]
	return n.retimes || !h.overtaken(n, n.tier)
}

// setAside is step 5. It leaves the floors for later steps.
func (h *evaluation) setAside() {
	standing := h.counted
	h.findFloors(standing)
	if kept := h.freshFirst(standing); kept > 0 { // see keepOrAll
		h.counted = standing[:kept]
	}
	if len(h.counted) < len(standing) && h.takesAnyValue() {
		h.keepUnansweredHazards(standing)
	}
}

// findFloors makes the tiers' rows those of the credible ones of some standing claims.
func (h *evaluation) findFloors(standing []int32) {
	h.clearFloors()
	enterCredible(standing, h.notes, h.floors, len(h.eras.here))
	h.toFloors(h.carryDown(), false)
}

func enterCredible(list []int32, notes []note, floors []int64, eras int) {
	for _, i := range list {
		n := &notes[i]
		newest := &floors[int(n.tier)*eras+int(n.era)]
		*newest = max(*newest, either(n.credible, n.earliest, noEarliest))
	}
}

// freshFirst moves the fresh entries of a list to its front, in order, and returns their number.
func (h *evaluation) freshFirst(list []int32) (kept int) {
	notes, floors, eras := h.notes, h.floors, len(h.eras.here)
	for at, i := range list {
		n := &notes[i]
		list[at], list[kept] = list[kept], i
		kept += count(past(floors[int(n.tier)*eras+int(n.era)], &n.span) <= h.window)
	}
	return kept
}
