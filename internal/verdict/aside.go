package verdict

import "cmp"

// row returns one row of floors: for each era of the fact, the least that it can
// have read when some set of entries was complete. Row 0 is for the credible
// ones, and each next row leaves out their lowest class. Those are the tiers, and one
// more follows them, for the counted claims.
func (h *hearing) row(n int) []int64 { return h.floors[n*len(h.eras.here):][:len(h.eras.here)] }

// clearFloors makes the rows those of empty sets.
func (h *hearing) clearFloors() {
	resize(&h.floors, (h.tiers+1)*len(h.eras.here))
	floors := h.floors
	for at := range floors {
		floors[at] = noEarliest
	}
}

// finishFloors carries each class down to the rows below, and each era to the others.
func (h *hearing) finishFloors(atHome bool) {
	eras, tiers, floors := len(h.eras.here), h.tiers, h.floors
	for at := (tiers-1)*eras - 1; at >= 0; at-- {
		floors[at] = max(floors[at], floors[at+eras])
	}
	if eras > 1 && (!atHome || !h.eras.onePerNetwork()) {
		for tier := range tiers {
			h.toFloors(floors[tier*eras:][:eras], atHome)
		}
	}
}

// findLive lists the entries that are not cold under this treaty.
func (h *hearing) findLive() {
	h.clearFloors()
	entries, eras, last := h.entries, len(h.eras.here), len(h.floors)-len(h.eras.here)
	resize(&h.live, len(entries))
	standings, floors, cells := h.standings[:len(entries)], h.floors, h.live[:len(entries)]
	least, sure := h.rule.CredibleClass, h.terms.CredibleConfidence
	for i := range entries {
		e, s := &entries[i], standings[i]
		above := int(s.class()) - least
		cell := above&^(above>>63)*eras + int(e.era)
		covers := count(e.kind == report) & count(above|(int(e.confidence)-sure) >= 0)
		if s&(isUnmapped|isOverdrawn) != 0 && e.kind != noEntry {
			barred := h.bar(int32(i))
			covers, e.lasts = covers&count(barred == undecided), e.lasts || barred == RoleUnmapped
			h.inputs[i].Role = cmp.Or(barred, idleRoles[e.kind])
		}
		cells[i] = int32(cell)
		newest := &floors[last+covers*(cell-last)]
		*newest = max(*newest, e.earliest)
	}
	// Only the few floors are rounded here, since half of all entries will never be looked at again.
	grain, window := h.grain, h.window
	for at, ms := range floors[:last] {
		floors[at] = roundDown(ms, grain)
	}
	h.finishFloors(true)
	for at, ms := range floors[:last] {
		floors[at] = roundDown(max(ms, noEarliest+window+1)-window-1, grain) // the last time at which a cold entry can end
	}
	n := 0
	for i := range entries {
		e := &entries[i]
		live := (count(e.latest > floors[cells[i]]) | count(e.lasts)) & count(e.kind != noEntry)
		cells[n], n = int32(i), n+live
	}
	h.live = h.live[:n]
}

// overtaken reports whether the entries of a row lead one by more than the window.
func (h *hearing) overtaken(n *note, tier uint8) bool {
	return past(h.floors[int(tier)*len(h.eras.here)+int(n.era)], &n.span) > h.window
}

// fresh reports whether step 5 would leave an entry standing.
func (h *hearing) fresh(i int32) bool { return !h.overtaken(&h.notes[i], h.notes[i].tier) }

// setAside is step 5. It leaves the floors for later steps.
func (h *hearing) setAside() {
	h.clearFloors()
	standing, notes, floors, eras := h.counted, h.notes, h.floors, len(h.eras.here)
	// Whether a claim is credible is as good as random, so the others go to the last row, with no branch.
	last := len(floors) - eras
	for _, i := range standing {
		n := &notes[i]
		newest := &floors[last+count(n.credible)*(int(n.tier)*eras+int(n.era)-last)]
		*newest = max(*newest, n.earliest)
	}
	h.finishFloors(false)
	kept, window := 0, h.window
	for at, i := range standing {
		n := &notes[i]
		standing[at], standing[kept] = standing[kept], i
		kept += count(past(floors[int(n.tier)*eras+int(n.era)], &n.span) <= window)
	}
	if kept > 0 { // see keepOrAll
		h.counted = h.counted[:kept]
	}
}
