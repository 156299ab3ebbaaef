package verdict

import (
	"maps"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// readClocks returns the live reports and bulletins that have a bound, and makes them the set in hand.
// The latest, or else the earliest, is a time that has come, whatever they say and however old they may be.
func (h *evaluation) readClocks() (clocks []int32) {
	h.later.reset()
	for _, k := range h.live {
		if n, lineage := &h.notes[k], h.claims[k].Lineage; (lineage == FirstHand || lineage == Bulletin && h.inputs[k].Role != RoleRetelling) && (n.latest != noLatest || n.earliest != noEarliest) {
			h.later.add(n.era, either(n.latest == noLatest, n.earliest, n.latest-h.grain))
			clocks = append(clocks, k)
		}
	}
	return clocks
}

// over returns those of some rulings whose stated end has passed. For one that is no warning, any clock can show that.
// For a warning it takes a counted claim: one that is no warning unless step 8 gives one, since a report of danger must not bring back what the ruling overruled.
func (h *evaluation) over(rulings []int32) (over map[int32]bool) {
	for _, warnings := range [...]bool{true, false} {
		inHand := false
		for _, i := range rulings {
			lasts, _ := record.Lasts(h.claims[i].Ref)
			if lasts == 0 || h.values[i].Sense.Warns() != warnings {
				continue
			}
			if over == nil {
				over = map[int32]bool{}
			}
			if !inHand && warnings {
				readHarmless(h)
			} else if !inHand {
				h.readClocks()
			}
			n := &h.notes[i]
			inHand, over[i] = true, h.later.lead(&h.eras, &n.span) > lasts.Milliseconds() || (!warnings || h.warned) && past(h.row(h.tiers)[n.era], &n.span) > lasts.Milliseconds()
		}
	}
	return over
}

// readHarmless makes the counted claims that are no warnings the set in hand.
func readHarmless(h *evaluation) {
	h.later.reset()
	for _, k := range h.counted {
		if !h.values[k].Sense.Warns() {
			h.later.add(h.notes[k].era, h.notes[k].earliest)
		}
	}
}

// mayBeOver returns the rulings that state an end and are no warning, and do not name some clock that may be any time
// later, as after a gap of unknown length. It also returns the clocks of such eras.
func (h *evaluation) mayBeOver() (unsure map[int32]bool, beyond []int32) {
	timed := slices.DeleteFunc(slices.Clone(h.rulings), func(i int32) bool {
		lasts, _ := record.Lasts(h.claims[i].Ref)
		return lasts == 0 || h.values[i].Sense.Warns()
	})
	if len(timed) == 0 || len(h.eras.here) == 1 {
		return nil, nil
	}
	clocks := h.readClocks()
	// One that ends before another of its era starts shows no time that the other does not, as a cold one shows none.
	started := slices.Repeat([]int64{noEarliest}, len(h.eras.here))
	for _, k := range clocks {
		started[h.notes[k].era] = max(started[h.notes[k].era], h.notes[k].earliest)
	}
	last := slices.DeleteFunc(slices.Clone(clocks), func(k int32) bool { return past(started[h.notes[k].era], &h.notes[k].span) > 0 })
	byID, inEra, blind := h.byID(last), map[int32]int{}, map[int32]bool{}
	for _, k := range last {
		inEra[h.notes[k].era]++
	}
	unsure = map[int32]bool{}
	for _, i := range timed {
		named := map[int32]int{}
		for _, k := range h.named(i, byID) {
			named[h.notes[k].era]++
		}
		for _, era := range h.later.anchorsOf(&h.eras) {
			if named[era] < inEra[era] && h.eras.floor(h.notes[i].era, 0, era) == noEarliest {
				unsure[i], blind[era] = true, true
			}
		}
	}
	return unsure, slices.DeleteFunc(clocks, func(k int32) bool { return !blind[h.notes[k].era] })
}

// doubtEnds queues a fact that is settled by a ruling which may be over.
func (h *evaluation) doubtEnds() {
	unsure, beyond := h.mayBeOver()
	if slices.ContainsFunc(h.rulings, func(i int32) bool { return unsure[i] && h.inputs[i].Role == RoleRuling }) {
		h.reasons, h.danger = h.reasons|ReasonUnknownAge, true
		for _, k := range beyond {
			h.flagUnanswered(k)
		}
	}
}

// spent returns the rulings that are or may be over, and those that their authors have corrected by such a one.
func (h *evaluation) spent() map[int32]bool {
	over := h.over(h.rulings)
	if over == nil {
		return nil
	}
	unsure, _ := h.mayBeOver()
	maps.Copy(over, unsure)
	spent, byID, lastIsOver := maps.Clone(over), h.byID(h.rulings), map[uint32]bool{}
	for _, by := range h.rulings {
		if !over[by] || h.values[by].Sense == treaty.NoValue || h.mandates().lastMandate(by) < 0 {
			continue
		}
		author := h.claims[by].Teller.Witness
		lastIsOver[author] = lastIsOver[author] || !h.entries[by].replaced
		for _, i := range h.named(by, byID) {
			spent[i] = spent[i] || h.claims[i].Teller.Witness == author
		}
	}
	for _, i := range h.rulings {
		spent[i] = spent[i] || h.entries[i].replaced && lastIsOver[h.claims[i].Teller.Witness]
	}
	return spent
}
