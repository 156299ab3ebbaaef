package verdict

import (
	"slices"

	"entente/internal/timeline"
)

// A Frost is how new a fact's credible reports are: the greatest earliest bound among
// those of each era and tier, under each treaty of a policy. A claim that is frozen by it
// keeps its role and changes nothing, until its source speaks again, a repeat names that
// source, or the frost recedes. So a busy fact can be judged without such claims.
type Frost map[FrostCell]int64

// A FrostCell is one tier of one era, under one treaty.
type FrostCell struct {
	treaty, tier int
	era          timeline.EraKey
}

// Covers reports whether all that another frost froze is frozen by this one.
func (f Frost) Covers(other Frost) bool {
	for cell, ms := range other {
		if newest, ok := f[cell]; !ok || newest < ms {
			return false
		}
	}
	return true
}

// Frost returns that of the claims that were decided last. Unless frozen is nil, it sets
// frozen[i] for each that is first-hand, in no doubt, and far behind it in its own era.
func (j *Judge) Frost(claims []Claim, frozen []bool) Frost {
	j.claims = claims
	for i := range frozen {
		frozen[i] = claims[i].Lineage == FirstHand && j.entries[i].doubt == 0
	}
	for _, i := range j.live[:when(frozen != nil, len(j.live))] {
		frozen[i] = false
	}
	f := Frost{}
	j.now.frost(f, frozen)
	for _, t := range j.policy.past {
		j.then.begin(&j.fact, t)
		j.then.frost(f, frozen)
	}
	j.claims = nil
	return f
}

func (h *hearing) frost(f Frost, frozen []bool) {
	eras := len(h.eras.here)
	newest := slices.Repeat([]int64{noEarliest}, h.tiers*eras)
	cellOf := func(i int) int { return h.tierOf(h.standings[i].class())*eras + int(h.entries[i].era) }
	for i := range h.entries {
		if e, s := &h.entries[i], h.standings[i]; e.kind == report && s&(isUnmapped|isOverdrawn) == 0 && h.isCredible(s.class(), e.confidence) {
			newest[cellOf(i)] = max(newest[cellOf(i)], e.earliest)
		}
	}
	for cell := range slices.Backward(newest) {
		if cell+eras < len(newest) {
			newest[cell] = max(newest[cell], newest[cell+eras])
		}
		if newest[cell] != noEarliest {
			f[FrostCell{h.terms.place, cell / eras, h.eras.at(int32(cell % eras)).EraKey}] = newest[cell]
		}
	}
	// findLive rounds a floor down twice.
	margin := h.window + 2*h.grain
	for i := range frozen {
		ms := newest[cellOf(i)]
		frozen[i] = frozen[i] && ms != noEarliest && h.entries[i].latest < ms-margin
	}
}

// RepeatedSource returns the name of the source whose report a repeat retells, or "".
func RepeatedSource(c *Claim) string {
	if c.Lineage != Repeat {
		return ""
	}
	o, _ := parseOriginal(c.Ref)
	return o.Source
}
