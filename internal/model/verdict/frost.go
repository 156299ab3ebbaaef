package verdict

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// A claim is *frozen* if it changes nothing, and keeps its role, until a claim that is tied to it
// arrives or the frost recedes. So a busy fact can be judged without such claims. They are:
//
//   - a first-hand claim in no doubt and of no feed, far behind the credible reports of its own era;
//   - an echo, while its era has a credible report;
//   - a retelling of no feed, if its name has one value, and an earlier telling and one of as high a class are left in its era.

// A Frost is how new a fact's credible reports are, or need to be: the greatest earliest
// bound among those of each era and tier, under each treaty of a policy.
type Frost map[FrostCell]int64

// A FrostCell is one tier of one era, under one treaty.
type FrostCell struct {
	treaty, tier int
	era          timeline.EraKey
}

// eachHearing visits the claims that were decided last, under each treaty.
func (j *Judge) eachHearing(claims []Claim, visit func(*hearing)) {
	j.claims = claims
	visit(&j.now)
	for _, t := range j.policy.past {
		j.then.begin(&j.fact, t)
		visit(&j.then)
	}
	j.claims = nil
}

// Frozen reports of each of the claims that were decided last whether it is frozen.
func (j *Judge) Frozen(claims []Claim) []bool {
	frozen := make([]bool, len(claims))
	for i := range frozen {
		e := &j.entries[i]
		frozen[i] = claims[i].Lineage == FirstHand && e.doubt == 0 && j.now.standings[i]&isImporter == 0
	}
	for _, i := range j.live {
		frozen[i] = false
	}
	told, disputed := map[string]record.Value{}, map[string]bool{} // step 4.2 reads the newest tellings of a name that has two values
	for i := range claims {
		if c := &claims[i]; c.Lineage == Bulletin {
			if value, known := told[c.Ref]; known && value != c.Value {
				disputed[c.Ref] = true
			}
			told[c.Ref] = c.Value
		}
	}
	// A copy of a repeat or telling makes no entry, and is tied to the one that does.
	for i := range frozen {
		if e, lineage := &j.entries[i], claims[i].Lineage; lineage == Repeat || lineage == Bulletin {
			frozen[i] = (e.kind == noEntry || e.kind == repeat && e.echo || e.kind == telling) && claims[i].feed() == "" && !disputed[claims[i].Ref]
		}
	}
	j.eachHearing(claims, func(h *hearing) {
		newest := h.newest()
		for i := range frozen {
			if claims[i].Lineage == FirstHand && h.takesAnyValue() && h.hasListedValue(int32(i)) {
				frozen[i] = false // a frost does not say whose values are listed
			}
			if frozen[i] {
				// With some to spare, or a withdrawal of the newest report would thaw them all.
				cell, need := h.need(i)
				frozen[i] = need == noEarliest || newest[cell] != noEarliest && newest[cell]-h.window/4 >= need
			}
		}
		h.keepTellings(frozen)
	})
	return frozen
}

// Spent reports of each of the claims that were decided last whether it is superseded, and so can never matter again.
func (j *Judge) Spent(claims []Claim) []bool {
	spent := make([]bool, len(claims))
	for i := range spent {
		spent[i] = j.inputs[i].Role == RoleSuperseded
	}
	return spent
}

// Chill raises a frost to what some frozen claims need, of those that were decided last.
func (j *Judge) Chill(f Frost, claims []Claim, frozen []bool) {
	j.eachHearing(claims, func(h *hearing) {
		needs := h.noFrost()
		for i := range frozen {
			if frozen[i] {
				cell, need := h.need(i)
				needs[cell] = max(needs[cell], need)
			}
		}
		for at, need := range needs {
			if held, ok := f[h.cellAt(at)]; need != noEarliest && (!ok || held < need) {
				f[h.cellAt(at)] = need
			}
		}
	})
}

// Bears reports whether the claims that were decided last have so much frost.
func (j *Judge) Bears(f Frost, claims []Claim) bool {
	met := 0
	j.eachHearing(claims, func(h *hearing) {
		for at, ms := range h.newest() {
			need, ok := f[h.cellAt(at)]
			met += count(ok && ms >= need)
		}
	})
	return met == len(f)
}

func (h *hearing) noFrost() []int64 {
	return slices.Repeat([]int64{noEarliest}, h.tiers*len(h.eras.here))
}

func (h *hearing) cellAt(at int) FrostCell {
	eras := len(h.eras.here)
	return FrostCell{h.terms.place, at / eras, h.eras.at(int32(at % eras)).EraKey}
}

func (h *hearing) cellOf(i int) int {
	return h.tierOf(h.standings[i].class())*len(h.eras.here) + int(h.entries[i].era)
}

// newest returns the frost that there is, by cell.
func (h *hearing) newest() []int64 {
	newest, eras := h.noFrost(), len(h.eras.here)
	for i := range h.entries {
		if e, s := &h.entries[i], h.standings[i]; e.kind == report && s&(isUnmapped|isOverdrawn) == 0 && h.isCredible(s.class(), e.confidence) {
			newest[h.cellOf(i)] = max(newest[h.cellOf(i)], e.earliest)
		}
	}
	for cell := len(newest) - eras - 1; cell >= 0; cell-- {
		newest[cell] = max(newest[cell], newest[cell+eras])
	}
	return newest
}

// need returns the least frost that would freeze a claim, or noEarliest if it needs none.
func (h *hearing) need(i int) (cell int, ms int64) {
	switch e := &h.entries[i]; {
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

// keepTellings leaves unfrozen all that step 4.1 could use: of the tellings of one name and
// value in one era, the earliest and one of the highest class.
func (h *hearing) keepTellings(frozen []bool) {
	type message struct {
		name  string
		value record.Value
		era   int32
	}
	type kept struct{ first, highest int32 }
	all := map[message]kept{}
	messageOf := func(i int32) message { return message{h.claims[i].Ref, h.claims[i].Value, h.entries[i].era} }
	byTime := func(x, y int32) int {
		return cmp.Or(cmp.Compare(h.entries[x].latest, h.entries[y].latest), cmp.Compare(h.entries[y].earliest, h.entries[x].earliest))
	}
	var tellings []int32
	for _, i := range h.live {
		if h.entries[i].kind != telling {
			continue
		} else if h.standings[i]&(isUnmapped|isOverdrawn) != 0 {
			frozen[i] = false
			continue
		}
		k, known := all[messageOf(i)]
		if !known || byTime(i, k.first) < 0 {
			k.first = i
		}
		if !known || h.standings[i].class() > h.standings[k.highest].class() {
			k.highest = i
		}
		all[messageOf(i)], tellings = k, append(tellings, i)
	}
	for _, i := range tellings {
		k := all[messageOf(i)]
		frozen[i] = frozen[i] && byTime(i, k.first) > 0 && (i != k.highest || h.standings[i].class() == h.standings[k.first].class())
	}
}
