package verdict

import (
	"cmp"
	"iter"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// A claim is *skippable* if it changes nothing, and keeps its role, until a claim that is tied to it
// arrives or its skip condition fails. So a busy fact can be judged without such claims. They are:
//
//   - a first-hand claim in no doubt and of no feed, far behind the credible reports of its own era;
//   - an echo that is not frail, while its era has a credible report;
//   - a retelling of no feed, if its name has one value, and an earlier telling and one of as high a class are left in its era;
//   - a retelling of no feed whose name has several values, if it is at neither end of its strand.
//
// Its role does not depend on the crossings, unless it is Straddling.

// SkipVersion rises with any change to ties, or to what is skippable and what that needs.
const SkipVersion = 6

// A SkipCondition is how new a fact's credible reports need to be, for some claims to stay skippable.
type SkipCondition []Need

// A Need is that for a credible report of an era and tier, under one treaty of a policy, whose earliest bound is at least MS.
// One that has Weeks is of the era's network, and of nothing else.
type Need struct {
	Weeks
	Treaty, Tier int
	Listed       bool // the report must have a value that the rule lists
	Era          timeline.EraKey
	MS           int64
}

// A skipFinder finds what one sort of report makes skippable under the treaty of one evaluation. No verdict depends on it.
type skipFinder struct {
	*evaluation
	listed bool // where a rule takes any value, only a listed one makes another cold
}

// eachSkipFinder visits the claims that were decided last, under each treaty and for each sort of report.
func (j *Judge) eachSkipFinder(claims []Claim, visit func(skipFinder)) {
	sorts := func(h *evaluation) {
		if visit(skipFinder{h, false}); h.takesAnyValue() {
			visit(skipFinder{h, true})
		}
	}
	j.claims = claims
	sorts(&j.now)
	for _, t := range j.policy.past {
		j.then.begin(&j.fact, t)
		sorts(&j.then)
	}
	j.claims = nil
}

// Skippable reports of each of the claims that were decided last whether it is skippable.
func (j *Judge) Skippable(claims []Claim, idOf func(i int) record.ID) []bool {
	j.idOf = idOf
	defer func() { j.idOf = nil }()
	skippable := make([]bool, len(claims))
	for i := range skippable {
		e := &j.entries[i]
		skippable[i] = claims[i].Lineage == FirstHand && e.doubt == 0 && j.now.standings[i]&isImporter == 0
	}
	for _, i := range j.live {
		skippable[i] = false
	}
	var tellings []int32
	// A copy of a repeat or telling makes no entry, and is tied to the one that does.
	for i := range skippable {
		if e, lineage := &j.entries[i], claims[i].Lineage; lineage == Repeat || lineage == Bulletin {
			skippable[i] = (e.kind == noEntry || e.kind == repeat && e.echo && !e.frail || e.kind == telling) && claims[i].feed() == ""
		}
		if claims[i].Lineage == Bulletin && claims[i].feed() == "" {
			tellings = append(tellings, int32(i))
		}
	}
	for i, doubted := range j.inDoubt(claims) {
		skippable[i] = skippable[i] && !doubted
	}
	j.eachSkipFinder(claims, func(h skipFinder) {
		newest := h.newest()
		for i := range skippable {
			if skippable[i] {
				// With some to spare, or a withdrawal of the newest report would revive them all.
				cell, need := h.need(i)
				skippable[i] = need == noEarliest || newest[cell] != noEarliest && newest[cell]-h.window/4 >= need
			}
		}
		if !h.listed {
			h.keepTellings(skippable, tellings)
		}
	})
	return skippable
}

// Spent reports of each of the claims that were decided last whether it is superseded, and cannot matter again while a condition holds.
func (j *Judge) Spent(claims []Claim) []bool {
	spent := make([]bool, len(claims))
	for i := range spent {
		spent[i] = j.inputs[i].Role == RoleSuperseded
	}
	for i, doubted := range j.inDoubt(claims) {
		spent[i] = spent[i] && !doubted
	}
	return spent
}

// Straddling reports of each of the claims that were decided last whether its witness's
// claims of that lineage lie in several eras. A crossing can then change which of those is replaced.
func (j *Judge) Straddling() []bool {
	straddling := make([]bool, len(j.entries))
	for _, last := range j.crowd {
		if j.entries[last].followed {
			continue
		}
		several := false
		for i := last; i >= 0; i = j.entries[i].before - 1 {
			several = several || j.entries[i].era != j.entries[last].era
		}
		for i := last; i >= 0 && several; i = j.entries[i].before - 1 {
			straddling[i] = true
		}
	}
	return straddling
}

// Tighten raises a skip condition to what some skippable claims need, of those that were decided last.
func (j *Judge) Tighten(f SkipCondition, claims []Claim, skippable []int32) SkipCondition {
	j.eachSkipFinder(claims, func(h skipFinder) { f = h.tighten(f, skippable) })
	return j.tightenWeeks(f, claims)
}

func (h skipFinder) tighten(f SkipCondition, skippable []int32) SkipCondition {
	needs := h.emptyCondition()
	for _, i := range skippable {
		cell, need := h.need(int(i))
		needs[cell] = max(needs[cell], need)
	}
	for k := range f {
		if cell, here := h.cellOfNeed(&f[k]); here && f[k].Until == 0 && f[k].Treaty == h.terms.place && f[k].Listed == h.listed {
			f[k].MS, needs[cell] = max(f[k].MS, needs[cell]), noEarliest
		}
	}
	for cell, ms := range needs {
		if eras := len(h.eras.here); ms != noEarliest {
			f = append(f, Need{Weeks{}, h.terms.place, cell / eras, h.listed, h.eras.at(int32(cell % eras)).EraKey, ms})
		}
	}
	return f
}

// Bears reports whether the claims that were decided last meet all the needs of some skip conditions.
func (j *Judge) Bears(claims []Claim, conditions iter.Seq[SkipCondition]) bool {
	met := withinWeeks(claims, conditions)
	j.eachSkipFinder(claims, func(h skipFinder) { met = met && h.bears(conditions) })
	return met
}

func (h skipFinder) bears(conditions iter.Seq[SkipCondition]) bool {
	newest := h.newest()
	for f := range conditions {
		for k := range f {
			if need := &f[k]; need.Until == 0 && need.Treaty == h.terms.place && need.Listed == h.listed {
				if cell, here := h.cellOfNeed(need); !here || newest[cell] < need.MS {
					return false
				}
			}
		}
	}
	return true
}

// emptyCondition returns the tiers' rows, empty. They last until the evaluation next uses its floors.
func (h skipFinder) emptyCondition() []int64 {
	h.clearFloors()
	return h.floors[:h.tiers*len(h.eras.here)]
}

// cellOfNeed also reports whether the fact has the need's era.
func (h skipFinder) cellOfNeed(need *Need) (cell int, here bool) {
	i, known := h.eras.byKey[need.Era]
	place := h.eras.all[i].place
	return need.Tier*len(h.eras.here) + int(place), known && place != nowhere
}

func (h skipFinder) cellOf(i int) int {
	return h.tierOf(h.standings[i].class())*len(h.eras.here) + int(h.entries[i].era)
}

// newest returns the skip condition that the claims meet, by cell.
func (h skipFinder) newest() []int64 {
	newest := h.emptyCondition()
	for i := range h.entries {
		if e, s := &h.entries[i], h.standings[i]; e.kind == report && !e.suspect && s&(isUnmapped|isOverdrawn) == 0 && h.isCredible(s.class(), e.confidence) &&
			(!h.listed || h.hasListedValue(int32(i))) {
			newest[h.cellOf(i)] = max(newest[h.cellOf(i)], e.earliest)
		}
	}
	return h.carryDown()
}

// need returns the least skip condition that would let a claim be skipped, or noEarliest if it needs none.
func (h skipFinder) need(i int) (cell int, ms int64) {
	switch e := &h.entries[i]; {
	case h.listed && (h.claims[i].Lineage != FirstHand || !h.hasListedValue(int32(i))):
		return 0, noEarliest
	case h.claims[i].Lineage == FirstHand && e.latest == noLatest:
		return h.cellOf(i), noLatest
	case h.claims[i].Lineage == FirstHand:
		return h.cellOf(i), e.latest + h.window + 2*h.grain + 1 // findLive rounds a floor down twice
	case h.claims[i].Lineage == Bulletin:
		return 0, noEarliest
	default:
		return int(e.era), noEarliest + 1
	}
}

// keepTellings keeps live all that step 4 could use. Of the tellings of one name and value in one
// era, that is the earliest and one of the highest class. Of a disputed name, it is also each strand's ends.
func (h skipFinder) keepTellings(skippable []bool, tellings []int32) {
	for _, i := range tellings {
		h.readValue(i)
	}
	h.sortTellings(tellings)
	for named := range h.runs(slices.Clone(tellings), sameName) {
		disputed := !h.sayTheSame(named[0], named[len(named)-1])
		for _, i := range named {
			skippable[i] = skippable[i] && (h.entries[i].kind != telling || h.isSoundTelling(i))
		}
		if named = slices.DeleteFunc(named, func(i int32) bool { return !h.isSoundTelling(i) }); disputed && len(named) > 0 {
			h.findEnds(named)
			for _, i := range named {
				skippable[i] = skippable[i] && h.notes[i].end == 0
			}
		}
		for alike := range runsOf(named, h.sayTheSameInOneEra) {
			highest := slices.MaxFunc(alike, func(x, y int32) int { return cmp.Compare(h.standings[x].class(), h.standings[y].class()) })
			skippable[alike[0]], skippable[highest] = false, false
		}
	}
}
