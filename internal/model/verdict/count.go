package verdict

import (
	"slices"

	"example.org/entente/internal/model/treaty"
)

// clearMargin is how many times the counted hazards a value that is none must weigh.
const clearMargin = 4

// A candidate is a value that might lead, and the sorted ballots that agree with it.
type candidate struct {
	value    int // the place of a ballot that has it
	from, to int
	support  int64
}

// count is steps 7 and 8, apart from holds, for a fact with at least one counted claim.
func (h *evaluation) count(v *Verdict) {
	if findLeader(h, v); v.Rule == Unopposed {
		return
	}
	if takeMargin(h, v); v.Rule == Margin && (winsByFading(h) || mayBeOutdated(h)) {
		v.Rule = NoMargin
	}
}

// findLeader is step 7. It decides the fact if that is unopposed.
func findLeader(h *evaluation, v *Verdict) {
	h.scale.prepare(len(h.policy.networks), h.rule.Cap)
	leader := h.leader()
	h.leading, h.shown, v.Support = leader, *h.valueAt(leader.value), leader.support
	if leader.to-leader.from == len(h.ballots) {
		v.Rule = Unopposed
	}
}

// takeMargin decides between the leader, whose support is known, and some ballots that disagree.
func takeMargin(h *evaluation, v *Verdict) {
	ballots, leader := h.ballots, h.leading
	v.Opposition = h.scale.of(ballots[:leader.from], ballots[leader.to:])
	switch {
	case !h.outweighs(v),
		h.shown.Sense != treaty.Hazard && v.Support < clearMargin*v.Opposition && v.Support < clearMargin*h.scale.where(ballots, (*ballot).isHazard):
		v.Rule = NoMargin
	case h.strongDissent(leader):
		v.Rule = StrongDissent
	default:
		v.Rule = Margin
	}
}

// winsByFading reports whether the leader has its margin only because more cautious numbers have faded behind others yet more so.
// A report of more danger must not open the way for one of less.
func winsByFading(h *evaluation) bool {
	exchange := func(wanted func(*ballot) bool) (some bool) {
		for k := range h.ballots {
			if b := &h.ballots[k]; wanted(b) {
				b.halvings, b.aged, some = b.aged, b.halvings, true
			}
		}
		if some {
			h.vote()
		}
		return some
	}
	if !exchange(func(b *ballot) bool { return b.halvings > b.aged && h.isWarier(b) }) {
		return false
	}
	unfaded := Verdict{Support: h.scale.of(h.ballots[h.leading.from:h.leading.to])}
	takeMargin(h, &unfaded)
	exchange(func(b *ballot) bool { return b.halvings < b.aged })
	return unfaded.Rule != Margin
}

// outweighs reports whether the leader has the margin. A witness with two values gives it only an even share,
// so that none settles by itself what it cannot order.
func (h *evaluation) outweighs(v *Verdict) bool {
	support := v.Support
	if h.split {
		even := slices.Clone(h.ballots[h.leading.from:h.leading.to])
		for k := range even {
			even[k].weight -= even[k].spare
		}
		support = h.scale.of(even)
	}
	return support > 0 && 100*support >= int64(h.rule.Margin)*v.Opposition
}

func (h *evaluation) leader() candidate {
	if h.alike {
		return candidate{0, 0, len(h.ballots), h.scale.of(h.ballots)}
	}
	best := candidate{support: -1}
	for from, to := 0, 0; from < len(h.ballots); from = to {
		c := candidate{value: from, from: from}
		for to = from + 1; to < len(h.ballots) && h.byValue(&h.ballots[to], &h.ballots[from]) == 0; {
			to++
		}
		if c.to = to; h.valueAt(from).IsNumber() && to < len(h.ballots) {
			c, to = h.median(from), len(h.ballots)
		}
		if c.support = h.scale.of(h.ballots[c.from:c.to]); c.support > best.support || c.support == best.support && h.valueAt(c.value).Compare(h.valueAt(best.value)) < 0 {
			best = c
		}
	}
	return best
}

// median returns the candidate of the numbers, which are ballots[from:]. It compares
// strengths and not sums, or a crowd could slip the cap by varying its last digit.
func (h *evaluation) median(from int) candidate {
	ballots := h.ballots
	resize(&h.strengths, len(ballots))
	after := h.strengths
	h.scale.reset()
	for k := len(ballots) - 1; k >= from; k-- {
		after[k] = h.scale.strength
		h.scale.add(&ballots[k])
	}
	// Strength only grows with a set, so the first ballot to tip the balance
	// has the first value to do so, whatever the order within that value.
	h.scale.reset()
	at := from
	for h.scale.add(&ballots[at]); h.scale.strength < after[at]; h.scale.add(&ballots[at]) {
		at++
	}

	c := candidate{value: at, from: from, to: len(ballots)}
	for c.from < at && !h.rule.Agrees(h.valueAt(c.from), h.valueAt(at)) {
		c.from++
	}
	for c.to-1 > at && !h.rule.Agrees(h.valueAt(c.to-1), h.valueAt(at)) {
		c.to--
	}
	return c
}

func (h *evaluation) strongDissent(leader candidate) bool {
	var agreeing, dissenting int64
	var highest int8
	for _, b := range h.ballots[leader.from:leader.to] {
		agreeing, highest = agreeing+b.weight, max(highest, h.inputs[b.claim].Class)
	}
	for k, b := range h.ballots {
		if (k < leader.from || k >= leader.to) && h.inputs[b.claim].Class < highest {
			dissenting += b.weight
		}
	}
	return 100*dissenting >= int64(h.rule.Dissent)*agreeing
}

// hold is the rest of step 8: it finds the warnings that still hold, and what a contested fact shows.
func (h *evaluation) hold(v *Verdict) {
	h.holding = h.holding[:0]
	for k := range h.ballots {
		if b := &h.ballots[k]; b.sense.Warns() {
			h.holdIfUnanswered(b.claim)
		}
	}
	for _, i := range h.others {
		n := &h.notes[i]
		if n.reason == ReasonUnlistedIssuer {
			h.speakAs(n, n.voice) // it has been weighed as its issuer, and warns as its teller
		}
		warns := n.reason == ReasonUnlistedIssuer || n.reason == ReasonUnheard && (h.entries[i].doubt == ReadsLater || n.mayHold)
		if warns && (h.values[i].Sense.Warns() || n.reason == ReasonUnheard && h.restricts(i)) && !n.holds && h.fresh(i) {
			h.holdIfUnanswered(i)
		}
	}
	outweighed := v.Rule != NoMargin || h.outweighs(v)
	if len(h.holding) > 0 && h.shown.Sense != treaty.Hazard && outweighed {
		v.Rule = HazardHeld
	}
	if v.Rule.Status() == Contested {
		h.showCautious(h.counted...)
		h.showCautious(h.holding...)
	}
}

// holdIfUnanswered takes a warning or a restriction that step 5 has left. An unlisted value holds against no other.
func (h *evaluation) holdIfUnanswered(i int32) {
	n := &h.notes[i]
	if n.credible && !h.answeredByAnyClass(n) && (h.values[i].Sense == treaty.Hazard || h.shown.Sense != treaty.Unlisted) {
		n.holds, h.holding = true, append(h.holding, i)
	}
}

func (h *evaluation) answeredByAnyClass(n *note) bool {
	return h.rule.AnyClassAnswers && h.overtaken(n, uint8(h.tierOf(int8(h.terms.CredibleClass))))
}

// heard returns the claims that a ruling has to answer: the counted and the holding.
func (h *evaluation) heard() []int32 {
	if h.rule.Descriptive {
		return nil
	}
	heard := slices.Concat(h.counted, h.holding)
	slices.Sort(heard)
	return slices.Compact(heard)
}
