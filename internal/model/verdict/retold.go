package verdict

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/record"
)

// A bulletin is as old as its first telling. Where one name has been told with two values, a later
// telling of one is an echo, or says it anew. Nothing can tell which, so it has no weight and stays in sight.

// A strand is the tellings of one name, value as sent, era and level. A witness that has told the name with two values has strands
// of its own. Step 4 reads only each strand's first telling and its newest, so a row needs no other.
type strand struct {
	name, network, level string
	value                record.Value
	era                  record.Era
	witness              uint32
	own                  bool // it is that witness's
}

// eachEnd visits, in order, those of some tellings that are the first or the newest of their strands. Listings have no newest.
func (f *fact) eachEnd(tellings []int32, visit func(i int32, newest, own bool)) {
	type voice struct {
		name    string
		witness uint32
	}
	said, wavers := map[voice]record.Value{}, map[voice]bool{}
	for _, i := range tellings {
		c := &f.claims[i]
		v := voice{c.Ref, c.Teller.Witness}
		if value, told := said[v]; told && value != c.Value && c.feed() == "" {
			wavers[v] = true
		}
		said[v] = c.Value
	}
	strandOf := func(i int32) strand {
		c := &f.claims[i]
		own := wavers[voice{c.Ref, c.Teller.Witness}]
		return strand{c.Ref, c.Teller.Network, c.Teller.Level, c.Value, c.Stamp.Era, when(own, c.Teller.Witness), own}
	}
	ends := map[strand]struct{ first, newest int32 }{}
	for _, i := range tellings {
		e, known := ends[strandOf(i)]
		if !known || f.byEnd(i, e.first, 1) < 0 {
			e.first = i
		}
		if !known || f.byEnd(i, e.newest, -1) < 0 {
			e.newest = i
		}
		ends[strandOf(i)] = e
	}
	for _, i := range tellings {
		s := strandOf(i)
		if newest := i == ends[s].newest && f.claims[i].feed() == ""; newest || i == ends[s].first {
			visit(i, newest, s.own)
		}
	}
}

// byEnd orders the tellings of one era by their latest bounds: upward for a direction of 1, and downward for -1.
func (f *fact) byEnd(x, y int32, direction int) int {
	a, b := &f.entries[x], &f.entries[y]
	if c := cmp.Or(direction*cmp.Compare(a.latest, b.latest), cmp.Compare(b.earliest, a.earliest)); c != 0 {
		return c
	}
	return f.byName(x, y)
}

// addRetold is step 4.2, for the tellings of one name. Its bulletins are the last from a place on, and it adds to them.
func (h *hearing) addRetold(tellings []int32, from int) {
	end, k := len(h.bulletins), from
	for _, i := range tellings {
		// A telling of another era may be the true first, if the eras are related loosely or not at all.
		k += count(h.byMessage(i, h.bulletins[k].telling) != 0)
		b, e := &h.bulletins[k], &h.entries[i]
		if e.era != b.era && e.latest != noLatest {
			b.earliest = min(b.earliest, h.eras.floor(e.era, e.latest, b.era))
			h.notes[b.telling].earliest = roundDown(b.earliest, h.grain)
		}
	}
	last := h.lastValue(tellings, h.bulletins[from:])
	h.eachEnd(tellings, func(i int32, newest, own bool) {
		if newest {
			b := h.bulletins[from]
			b.telling, b.span, b.teller, b.retold, b.insisted = i, h.entries[i].span, h.standings[i].class(), true, own
			h.bulletins = append(h.bulletins, b)
		}
	})
	witnessOf := func(b bulletin) uint32 { return h.claims[b.telling].Teller.Witness }
	slices.SortFunc(h.bulletins[end:], func(a, b bulletin) int { return cmp.Compare(witnessOf(a), witnessOf(b)) })
	var own []bulletin
	for rest := h.bulletins[end:]; len(rest) > 0; {
		own, rest = cutFunc(rest, func(a, b bulletin) bool { return witnessOf(a) == witnessOf(b) })
		later := h.horizonWhere(own, func(bulletin) bool { return true })
		for k, b := range own {
			own[k].insisted = b.insisted && !h.leads(later, b)
		}
	}
	h.bulletins = h.bulletins[:end+len(slices.DeleteFunc(h.bulletins[end:], func(b bulletin) bool {
		return h.inputs[b.telling].Role != RoleRetelling || last >= 0 && h.byMessage(b.telling, last) == 0
	}))]
	h.findDisputed(h.bulletins[from:end], h.bulletins[end:])
}

// lastValue returns the telling of the bulletin that was first told provably after every telling of its name's other values, or -1.
func (h *hearing) lastValue(tellings []int32, named []bulletin) int32 {
	last := named[0]
	isLater := func(b bulletin) bool { return h.eras.lead(&b.span, &last.span) > 0 }
	for _, b := range named {
		if isLater(b) {
			last = b
		}
	}
	if slices.ContainsFunc(named, isLater) || slices.ContainsFunc(tellings, func(i int32) bool {
		return h.byMessage(i, last.telling) != 0 && h.eras.lead(&last.span, &h.entries[i].span) == 0
	}) {
		return -1
	}
	return last.telling
}

// findDisputed takes a name's bulletins from the most cautious down. Under one name only its own teller takes a graver one back, unless it insists on that again.
func (h *hearing) findDisputed(named, retold []bulletin) {
	sourceOf := func(b bulletin) Source {
		return Source{h.claims[b.telling].Teller.Network, h.claims[b.telling].Teller.Source}
	}
	only, disputed, gravest := sourceOf(named[0]), false, int32(-1) // gravest is of what that source insists on
	for _, b := range retold {
		if b.insisted && sourceOf(b) == only && (gravest < 0 || h.byMessage(b.telling, gravest) < 0) {
			gravest = b.telling
		}
	}
	for k, b := range named {
		disputed = disputed || sourceOf(b) != only || gravest >= 0 && h.byMessage(gravest, b.telling) < 0
		named[k].disputed = disputed && h.lifts(b, named[0])
	}
}
