package verdict

import (
	"slices"

	"example.org/entente/internal/model/treaty"
)

// Anyone can name an issuer. So a bulletin weighs more than its tellers only in the cause of caution,
// and never as an all-clear. A fact that only a loan to tellers who are not credible has settled is queued.

// A loan says which bulletins keep an issuer's class that is above their tellers'.
type loan uint8

const (
	toNone loan = iota
	toWarnings
	toRestrictions // and warnings: all but the all-clear
)

// lend lists a bulletin that is left, if its issuer's class is more than its teller can vouch for.
func (h *evaluation) lend(b *bulletin, lends loan) {
	switch in := &h.inputs[b.telling]; {
	case b.teller >= in.Class || h.withdraws(b):
	case int(b.teller) >= h.rule.CredibleClass && h.values[b.telling].Sense == treaty.Hazard: // whatever it outweighs, the fact shows a hazard
	case lends == toWarnings && h.warns(b) || lends == toRestrictions && !h.rule.AllClear(h.values[b.telling].Value):
		if h.lends = true; int(b.teller) < h.rule.CredibleClass {
			h.lent = append(h.lent, b.telling)
		}
	default:
		in.Class, h.lowered = b.teller, append(h.lowered, b.telling)
	}
}

// evaluateOnLoan is steps 4 to 8, under the loan that step 4.7 chooses.
func (h *evaluation) evaluateOnLoan(v *Verdict) {
	h.sort()
	if h.bulletins = h.bulletins[:0]; len(h.tellings) > 0 {
		h.recallBulletins()
		h.reports, h.doubted = append(h.reports[:0], h.counted...), len(h.others)
	}
	if h.borrowed = false; h.rule.Descriptive {
		describe(h, v)
		return
	}
	loan := toWarnings
	h.hearReports(v, loan)
	if slices.ContainsFunc(h.lowered, h.restricts) {
		loan, _ = h.evaluateIfWarier(v, toRestrictions, loan)
	}
	if !h.lends {
		return
	}
	slices.Sort(h.lent)
	leans := v.Rule.Status() == Settled && slices.ContainsFunc(h.counted, func(i int32) bool {
		_, lent := slices.BinarySearch(h.lent, i)
		return lent
	})
	if leans || h.anyRestricts() {
		loan, alike := h.evaluateIfWarier(v, toNone, loan)
		h.borrowed = leans && loan != toNone && !alike
	}
}

// evaluateIfWarier evaluates the reports under another loan, and goes back to the last unless that shows a more cautious value.
// It returns the one that stands, and whether the other settles the fact on a value that agrees with the last's.
func (h *evaluation) evaluateIfWarier(v *Verdict, other, last loan) (stands loan, alike bool) {
	before := h.shown
	h.unhear()
	h.hearReports(v, other)
	agrees := h.rule.Agrees(&h.shown, &before)
	if h.shown.Compare(&before) < 0 && !agrees {
		return other, false
	}
	alike = agrees && v.Rule.Status() == Settled
	h.unhear()
	h.hearReports(v, last)
	return last, alike
}

// unhear takes back what hearReports has done.
func (h *evaluation) unhear() {
	for _, i := range h.counted {
		h.inputs[i].Weight = 0
	}
	for _, i := range h.holding {
		h.notes[i].holds = false
	}
	for _, b := range h.bulletins {
		h.inputs[b.telling].Class = int8(b.issuer.Class)
	}
	h.counted, h.others = append(h.counted[:0], h.reports...), h.others[:h.doubted]
}

// anyRestricts reports whether any live entry restricts the value shown.
func (h *evaluation) anyRestricts() bool {
	return slices.ContainsFunc(h.live, func(i int32) bool {
		h.readValue(i)
		return h.restricts(i)
	})
}
