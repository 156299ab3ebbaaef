package verdict

// row returns one row of floors: for each era of the fact, the least that it can
// have read when some set of entries was complete. Row 0 is for the credible
// ones, and each next row leaves out their lowest class.
func (h *hearing) row(n int) []int64 { return h.floors[n*len(h.eras.here):][:len(h.eras.here)] }

// tiers returns the number of those rows. One more follows them, for the counted claims.
func (h *hearing) tiers() int { return max(len(h.terms.Classes)-h.rule.CredibleClass, 1) }

// findFloors fills the rows from the credible entries of a list. At home, those are only reports.
func (h *hearing) findFloors(list []int32, atHome bool) {
	eras, tiers := len(h.eras.here), h.tiers()
	h.floors = sized(h.floors, (tiers+1)*eras)
	floors, notes, entries := h.floors, h.notes, h.entries
	for at := range floors {
		floors[at] = noEarliest
	}
	// Whether an entry is credible is as good as random, so the others go to the last row, with no branch.
	for _, i := range list {
		n := &notes[i]
		speaks := count(n.credible) & count(n.barred == undecided) & (count(!atHome) | count(entries[i].kind == report))
		newest := &floors[(tiers+speaks*(int(n.tier)-tiers))*eras+int(n.era)]
		*newest = max(*newest, n.earliest)
	}
	for at := (tiers-1)*eras - 1; at >= 0; at-- {
		floors[at] = max(floors[at], floors[at+eras])
	}
	for tier := range tiers {
		h.toFloors(h.row(tier), atHome)
	}
}

// overtaken reports whether the entries of a row lead one by more than the window.
func (h *hearing) overtaken(n *note, tier uint8) bool {
	return past(h.floors[int(tier)*len(h.eras.here)+int(n.era)], &n.span) > h.rule.Window.Milliseconds()
}

// fresh reports whether step 5 would leave an entry standing.
func (h *hearing) fresh(i int32) bool { return !h.overtaken(&h.notes[i], h.notes[i].tier) }

// markLive marks the entries that are not cold under this treaty. Tellings,
// rulings and repeats never are: what they mean depends on other networks.
func (h *hearing) markLive(list []int32) {
	h.findFloors(list, true)
	for _, i := range list {
		e, n := &h.entries[i], &h.notes[i]
		lasting := count(e.kind-telling <= ruling-telling) | count(n.barred == RoleUnmapped)
		e.live = count(e.live)|lasting|count(h.fresh(i)) != 0
	}
}

// setAside is step 5. It leaves the floors for later steps.
func (h *hearing) setAside() {
	h.findFloors(h.counted, false)
	standing, kept := h.counted, 0
	for at, i := range standing {
		standing[at], standing[kept] = standing[kept], i
		kept += count(h.fresh(i))
	}
	if kept > 0 { // see keepOrAll
		h.counted = standing[:kept]
	}
}
