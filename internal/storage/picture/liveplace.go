package picture

import (
	"slices"
	"strings"
	"unsafe"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A livePlace is those of a thing's sightings that may place it, and as much of the rest as shows that they do not.
type livePlace struct {
	warm     []run.Sighting
	shrinkAt int

	// Of the rest, which are points and withdrawals:
	best      bid                       // the best that is a point, withdrawn or not
	highest   map[*record.Teller]uint64 // each teller's highest number. It holds those whose voiceKeys are below.
	withdrawn lasts[uint32]             // the last withdrawal, by voiceKey
	heard     map[uint32]bool           // by voiceKey. None of those has a dated sighting.
}

func (p *livePlace) bytes() int {
	const entryBytes = 32
	return cap(p.warm)*int(unsafe.Sizeof(run.Sighting{})) + entryBytes*(len(p.highest)+len(p.withdrawn)+len(p.heard))
}

// voiceKey is shared by all sightings that one withdrawal could take back.
func voiceKey(s *run.Sighting) uint32 {
	if s.Lineage == verdict.Bulletin {
		return 0
	}
	return 1 + s.Teller.Witness
}

// admits reports whether some sightings can be weighed without the rest: none is replaced by those, and no shape withdrawn.
func (p *livePlace) admits(policy *verdict.Policy, sightings []run.Sighting) bool {
	for i := range sightings {
		s := &sightings[i]
		seq, heard := p.highest[s.Teller]
		if heard && (s.Seq <= seq || s.Backdated && !s.IsPoint()) || s.Arrived != 0 && p.heard[voiceKey(s)] || s.Shape != "" && p.mayHaveWithdrawn(s, timeOf(policy, s)) {
			return false
		}
	}
	return true
}

func (p *livePlace) mayHaveWithdrawn(s *run.Sighting, at moment) bool {
	return p.withdrawn.cover(voiceKey(s), at)
}

// take adds sightings, which it reorders, unless it cannot tell what they do.
func (p *livePlace) take(policy *verdict.Policy, sightings []run.Sighting) (ok bool) {
	const slack = 64
	if !p.admits(policy, sightings) {
		return false
	}
	if len(p.warm)+len(sightings) >= p.shrinkAt {
		sightings, p.warm = p.shrink(policy, append(sightings, p.warm...)), nil
		p.shrinkAt = len(sightings)*5/4 + slack
	}
	for _, s := range sightings {
		s.Attribute, s.Bulletin, s.Place = strings.Clone(s.Attribute), strings.Clone(s.Bulletin), detached(s.Place)
		p.warm = append(p.warm, s)
	}
	return true
}

// shrink returns the shapes, the home-only sightings, those of lists and of dated witnesses, and the best few others, with whatever
// could replace or withdraw those. It notes the rest.
func (p *livePlace) shrink(policy *verdict.Policy, all []run.Sighting) (kept []run.Sighting) {
	const few = 16
	all = run.PruneSightings(all)
	bids := slices.DeleteFunc(bidsOf(policy, all), func(b bid) bool { return b.HomeOnly })
	stands := standsAmong(policy, bids)
	first := topn.New(few, func(a, b bid) int { return b.compare(a) })
	for _, b := range bids {
		if b.Known() && stands(b) {
			first.Add(b)
		}
	}
	floor := first.Sorted()
	tellers, voices, dated := map[*record.Teller]bool{}, map[uint32]bool{}, map[uint32]bool{}
	keep := func(s *run.Sighting) { tellers[s.Teller], voices[voiceKey(s)] = true, true }
	for _, b := range bids {
		if b.Known() && (len(floor) < few || b.compare(floor[few-1]) >= 0) {
			keep(b.Sighting)
		}
	}
	for i := range all {
		if s := &all[i]; s.Shape != "" || s.HomeOnly || feedOf(s) != "" {
			keep(s)
		}
		if all[i].Arrived != 0 {
			dated[voiceKey(&all[i])] = true
		}
	}
	// A point can cancel its own teller's withdrawal, so a teller's sightings stay together.
	for i := range all {
		if s := &all[i]; !s.Known() && voices[voiceKey(s)] || dated[voiceKey(s)] {
			tellers[s.Teller] = true
		}
	}
	if p.highest == nil {
		p.highest, p.withdrawn, p.heard = map[*record.Teller]uint64{}, lasts[uint32]{}, map[uint32]bool{}
	}
	for i := range all {
		s := &all[i]
		if tellers[s.Teller] {
			kept = append(kept, *s)
			continue
		}
		p.highest[s.Teller], p.heard[voiceKey(s)] = max(p.highest[s.Teller], s.Seq), true
		if at := timeOf(policy, s); !s.Known() {
			p.withdrawn.note(voiceKey(s), at)
		} else if class, counts := policy.Trust(s.Teller, s.Lineage, s.Bulletin); counts && (p.best.Sighting == nil || (bid{s, class, at}).compare(p.best) > 0) {
			p.best = bid{&run.Sighting{Place: s.Place}, class, at}
		}
	}
	return kept
}

// choose returns the choice among all the sightings and some guests, unless one of the rest could change it.
func (p *livePlace) choose(policy *verdict.Policy, guests []run.Sighting) (c rankedChoice, ok bool) {
	if !p.admits(policy, guests) {
		return c, false
	}
	c, leaders := choose(policy, append(guests, p.warm...))
	for _, b := range leaders {
		if p.best.Sighting != nil && (b.Sighting == nil || b.compare(p.best) <= 0) || b.Sighting != nil && p.mayHaveWithdrawn(b.Sighting, b.at) {
			return c, false
		}
	}
	return c, true
}
