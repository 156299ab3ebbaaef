package verdict

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// A bulletin is as old as its first telling. Where one name has been told with two values, a later
// telling of one is an echo, or says it anew. Nothing can tell which, so it has no weight and stays in sight.

// A strand is the tellings of one name, value as sent, era and level. A witness that has told the name with two values has strands
// of its own. Step 4 reads only each strand's first telling and its newest, so a row needs no other.

// The ends of a strand.
const firstEnd, newestEnd = 1, 2

// findEnds notes which of one name's sorted tellings are at the ends of their strands. Listings have no newest.
func (h *evaluation) findEnds(tellings []int32) {
	listed := h.claims[tellings[0]].feed() != ""
	h.findWavering(tellings, listed)
	owner := func(i int32) int64 { return either(h.notes[i].wavers, int64(h.witnesses[i]), -1) }
	byStrand := func(x, y int32) int {
		a, b := &h.claims[x], &h.claims[y]
		if c := cmp.Compare(owner(x), owner(y)); c != 0 {
			return c
		} else if a.Value != b.Value {
			return byValueAndEra(a, b)
		}
		return strings.Compare(a.Teller.Level, b.Teller.Level)
	}
	hash := func(i int32) uint64 {
		return xxh3.HashStringSeed(h.claims[i].Teller.Level, uint64(owner(i)))
	}
	for alike := range runsOf(tellings, h.sayTheSameInOneEra) {
		h.list = append(h.list[:0], alike...)
		h.group(h.list, hash, byStrand)
		for strand := range runsOf(h.list, func(x, y int32) bool { return byStrand(x, y) == 0 }) {
			first, newest := strand[0], strand[0]
			for _, i := range strand[1:] {
				if h.byEnd(i, first, 1) < 0 {
					first = i
				}
				if h.byEnd(i, newest, -1) < 0 {
					newest = i
				}
			}
			h.notes[first].end = firstEnd
			h.notes[newest].end |= when[uint8](!listed, newestEnd)
		}
	}
}

func (h *evaluation) sayTheSameInOneEra(x, y int32) bool {
	return h.entries[x].era == h.entries[y].era && h.sayTheSame(x, y)
}

// findWavering begins findEnds.
func (h *evaluation) findWavering(tellings []int32, listed bool) {
	h.keys = h.keys[:0]
	for _, i := range tellings {
		if h.notes[i].wavers, h.notes[i].end = false, 0; h.entries[i].crowded && !listed {
			h.keys = append(h.keys, uint64(h.witnesses[i])<<32|uint64(i))
		}
	}
	slices.Sort(h.keys)
	for own := range runsOf(h.keys, func(a, b uint64) bool { return a>>32 == b>>32 }) {
		wavers := slices.ContainsFunc(own[1:], func(key uint64) bool { return h.claims[uint32(key)].Value != h.claims[uint32(own[0])].Value })
		for _, key := range own {
			h.notes[uint32(key)].wavers = wavers
		}
	}
}

// byEnd orders the tellings of one era by their latest bounds: upward for a direction of 1, and downward for -1.
func (f *fact) byEnd(x, y int32, direction int) int {
	a, b := &f.entries[x], &f.entries[y]
	if a.latest != b.latest {
		return direction * cmp.Compare(a.latest, b.latest)
	} else if a.earliest != b.earliest {
		return cmp.Compare(b.earliest, a.earliest)
	}
	return f.byName(x, y)
}

// addRetold is step 4.2, for the tellings of one name. Its bulletins are the last from a place on, and it adds to them.
func (h *evaluation) addRetold(tellings []int32, from int) {
	end, k := len(h.bulletins), from
	for _, i := range tellings {
		// A telling of another era may be the true first, if the eras are related loosely or not at all.
		k += count(!h.sayTheSame(i, h.bulletins[k].telling))
		b, e := h.bulletins[k], &h.entries[i]
		if e.era != b.era && e.latest != noLatest {
			b.earliest = min(b.earliest, h.eras.floor(e.era, e.latest, b.era))
			h.notes[b.telling].earliest = roundDown(b.earliest, h.grain)
		}
	}
	last := h.lastValue(tellings, h.bulletins[from:])
	isRetold := func(i int32) bool { return h.inputs[i].Role == RoleRetelling && (last < 0 || !h.sayTheSame(i, last)) }
	h.findEnds(tellings)
	for _, i := range tellings {
		// Only a witness that wavers can insist, which its own other tellings decide.
		if n := &h.notes[i]; n.end&newestEnd != 0 && (n.wavers || isRetold(i)) {
			b, first := h.newBulletin(i), h.bulletins[from]
			b.name, b.issuer, b.teller, b.retold, b.insisted = first.name, first.issuer, h.standings[i].class(), true, n.wavers
		}
	}
	witnessOf := func(b *bulletin) uint32 { return h.witnesses[b.telling] }
	slices.SortFunc(h.bulletins[end:], func(a, b *bulletin) int { return cmp.Compare(witnessOf(a), witnessOf(b)) })
	for own := range runsOf(h.bulletins[end:], func(a, b *bulletin) bool { return witnessOf(a) == witnessOf(b) }) {
		if !own[0].insisted {
			continue
		}
		later := h.horizonWhere(own, func(*bulletin) bool { return true })
		for k, b := range own {
			own[k].insisted = b.insisted && !h.leads(later, b)
		}
	}
	h.bulletins = h.bulletins[:end+len(slices.DeleteFunc(h.bulletins[end:], func(b *bulletin) bool { return !isRetold(b.telling) }))]
	h.findDisputed(h.bulletins[from:end], h.bulletins[end:])
	h.bulletins[from].gravest = h.rule.Graded() && h.withholds(h.bulletins[from])
}

// lastValue returns the telling of the bulletin that was first told provably after every telling of its name's other values, or -1.
func (h *evaluation) lastValue(tellings []int32, named []*bulletin) int32 {
	last := named[0]
	isLater := func(b *bulletin) bool { return h.eras.lead(&b.span, &last.span) > 0 }
	for _, b := range named {
		if isLater(b) {
			last = b
		}
	}
	if slices.ContainsFunc(named, isLater) || slices.ContainsFunc(tellings, func(i int32) bool {
		return !h.sayTheSame(i, last.telling) && h.eras.lead(&last.span, &h.entries[i].span) == 0
	}) {
		return -1
	}
	return last.telling
}

// findDisputed takes a name's bulletins from the most cautious down. Under one name only its own teller takes a graver one back, unless it insists on that again.
func (h *evaluation) findDisputed(named, retold []*bulletin) {
	sourceOf := func(b *bulletin) Source {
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
