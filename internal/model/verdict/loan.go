package verdict

import "slices"

// Anyone can name an issuer. So its weight goes to a bulletin with no credible teller only in the
// cause of caution, and a fact that nothing but such a loan has settled is queued.

// A loan says which bulletins with no credible teller keep their issuer's class.
type loan uint8

const (
	toNone loan = iota
	toWarnings
	toAll
)

// lend lists a bulletin that is left, if its issuer's class is more than its teller can vouch for.
func (h *hearing) lend(b *bulletin, lends loan) {
	switch in := &h.inputs[b.telling]; {
	case int(b.teller) >= min(int(in.Class), h.rule.CredibleClass) || h.withdraws(b):
	case lends == toAll || lends == toWarnings && h.warns(b):
		h.lent = append(h.lent, b.telling)
	default:
		in.Class, h.lowered = b.teller, append(h.lowered, b.telling)
	}
}

// hearOnLoan is steps 4 to 8, under the loan that step 4.7 chooses.
func (h *hearing) hearOnLoan(v *Verdict) {
	h.sort()
	if h.bulletins = h.bulletins[:0]; len(h.tellings) > 0 {
		h.recallBulletins()
		h.reports, h.doubted = append(h.reports[:0], h.counted...), len(h.others)
	}
	loan := toWarnings
	h.hearReports(v, loan)
	if h.borrowed = false; slices.ContainsFunc(h.lowered, h.restricts) {
		loan, _ = h.hearIfWarier(v, toAll, loan)
	}
	if len(h.lent) == 0 {
		return
	}
	slices.Sort(h.lent)
	leans := v.Rule.Status() == Settled && slices.ContainsFunc(h.counted, func(i int32) bool {
		_, lent := slices.BinarySearch(h.lent, i)
		return lent
	})
	if leans || h.anyRestricts() {
		loan, alike := h.hearIfWarier(v, toNone, loan)
		h.borrowed = leans && loan != toNone && !alike
	}
}

// hearIfWarier hears the reports under another loan, and goes back to the last unless that shows a more cautious value.
// It returns the one that stands, and whether the other settles the fact on a value that agrees with the last's.
func (h *hearing) hearIfWarier(v *Verdict, other, last loan) (stands loan, alike bool) {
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
func (h *hearing) unhear() {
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
func (h *hearing) anyRestricts() bool {
	return slices.ContainsFunc(h.live, func(i int32) bool {
		h.readValue(i)
		return h.restricts(i)
	})
}
