package verdict

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// What each circumstance adds to the rank of an escalated fact.
const (
	rankContested uint16 = 8000
	rankHazard    uint16 = 4000
	rankUrgent    uint16 = 2000
	rankRulings   uint16 = 1000
	rankClass     uint16 = 10
)

// label gives each counted claim its role.
func (h *evaluation) label(v *Verdict) {
	best, showsLeader := int8(NoClass), v.Rule == Unopposed || v.Rule == Margin
	for k := range h.ballots {
		i, supports := h.ballots[k].claim, uint(k-h.leading.from) < uint(h.leading.to-h.leading.from)
		if !showsLeader {
			supports = h.agrees(i, &h.shown)
		}
		in := &h.inputs[i]
		in.Role, best = RoleOpposes-Role(count(supports)), max(best, in.Class|int8(count(supports)-1))
	}
	h.best = best
}

// queue is step 10: it finds the reasons for a person to look, under this treaty.
func (h *evaluation) queue(v *Verdict) {
	h.reasons |= when(v.Status == Contested, ReasonContested) | when(h.borrowed && v.Rule != Ruled, ReasonBorrowedWeight)
	voided := h.voidedRulings()
	for _, i := range h.others {
		n := &h.notes[i]
		lasts := n.reason == ReasonUnmapped || n.reason == ReasonRepeatedHazard && h.values[i].Sense.Warns() && !(markerRule{h}).outlived(i)
		if n.reason == ReasonLapsed && !(markerRule{h}).mayCount(i) || n.reason != ReasonLapsed && !lasts && !h.fresh(i) && !voided[i] {
			n.reason = 0
			continue
		}
		h.flagUnanswered(i)
		if !n.named && h.troubles(i) {
			h.reasons |= n.reason
			h.danger = h.danger || h.values[i].Sense == treaty.Hazard
		}
	}
	markerRule{h}.doubtDisordered()
	if !v.Hazard && v.Rule != Ruled && (slices.ContainsFunc(h.ballots, h.mayBeSure) || v.Status == Settled && h.showsNoReading()) {
		h.reasons, h.danger = h.reasons|ReasonUnsureHazard, true
	}
	if h.rule.Descriptive {
		h.reasons &^= disagreements
	} else if v.Rule == Ruled {
		h.doubtEnds()
	}
	if v.Rule == Margin && h.mayBeStale(v.Hazard) {
		h.reasons, h.danger = h.reasons|ReasonUnknownAge, true
	}
}

// mayBeSure reports whether a ballot is a hazard that would hold, but for a confidence of 1. That is how JavaScript writes 1.0.
func (h *evaluation) mayBeSure(b ballot) bool {
	n := &h.notes[b.claim]
	return b.isHazard() && n.confidence == 1 && int(n.voice) >= h.least && !h.answeredByAnyClass(n)
}

// showsNoReading reports whether an attribute that has hazards shows a value that does not fit it, or that the treaty lists as
// neither hazard nor clear. That may be a hazard misspelt, or a mark for no reading, and has replaced its own witness's hazard
// whatever its class. A list's word for no reading is left out, since the importer ends no hazard by one.
func (h *evaluation) showsNoReading() bool {
	if h.shown.Sense != treaty.Unlisted || len(h.rule.Hazards) == 0 && h.rule.HazardAt == nil {
		return false
	}
	return h.rule.Misfit(h.shown.Value) != nil || slices.Contains(h.rule.Values, h.shown.Value) &&
		slices.ContainsFunc(h.ballots, func(b ballot) bool { return !h.isListing(b.claim) && h.agrees(b.claim, &h.shown) })
}

func (h *evaluation) flagUnanswered(i int32) {
	in := &h.inputs[i]
	in.Flags |= when(!in.Role.Counted(), Unanswered)
}

// troubles reports whether an entry in doubt speaks against the value shown.
func (h *evaluation) troubles(i int32) bool {
	switch h.notes[i].reason {
	case ReasonUnheard, ReasonUnlistedIssuer:
		return !h.agrees(i, &h.shown)
	case ReasonRepeatedHazard:
		return h.values[i].Sense == treaty.Hazard || h.shown.Sense == treaty.Clear && (h.values[i].Sense.Warns() || h.restricts(i))
	case ReasonLapsed:
		return markerRule{h}.mayBeWarier(i)
	case ReasonRevoked, ReasonOverdrawn:
		return h.shown.Sense != treaty.Hazard || h.restricts(i) || h.claims[i].Lineage == Ruling && countsWarier(h)
	}
	return true
}

// countsWarier reports whether some counted claim restricts the value shown. A ruling that was opposed or reopened would have kept that in sight.
func countsWarier(h *evaluation) bool {
	return slices.ContainsFunc(h.ballots, func(b ballot) bool { return h.restricts(b.claim) })
}

func (h *evaluation) isWarier(b *ballot) bool {
	return h.values[b.claim].Compare(&h.shown) < 0 && !h.agrees(b.claim, &h.shown)
}

// mayBeStale weighs the ballots again, with each that is no more cautious than the value shown as old as its
// stamp allows, and reports whether the more cautious ones then weigh as much as the rest.
// Their own weight is already the most that their stamps allow. A vague stamp can hide
// a number's whole fading, so beside one it is enough that the fact might be contested.
// A hazard is doubted only beside such a stamp.
func (h *evaluation) mayBeStale(hazard bool) bool {
	warier := h.isWarier
	if h.scale.where(h.ballots, warier) == 0 {
		return false
	}
	h.later.reset()
	vague, numbered := false, false
	for k := range h.ballots {
		n := &h.notes[h.ballots[k].claim]
		if vague = vague || n.earliest+numberHalfLife < n.latest; warier(&h.ballots[k]) {
			h.later.add(n.era, n.latest)
			numbered = numbered || h.valueAt(k).IsNumber()
		}
	}
	if hazard && !vague {
		return false
	}
	const weightless = 63
	for k := range h.ballots {
		b := &h.ballots[k]
		if warier(b) {
			continue
		}
		n, halfLife := &h.notes[b.claim], h.rule.HalfLife.Milliseconds()
		if vague && numbered && h.valueAt(k).IsNumber() {
			halfLife = min(halfLife, numberHalfLife)
		}
		for _, era := range h.later.anchorsOf(&h.eras) {
			if from, to := h.eras.floor(n.era, n.earliest, era), h.later.marks[era].newest; from == noEarliest || to == noLatest {
				b.halvings = weightless
			} else {
				// Between networks, the floor has allowed for lost time.
				lost := when(h.eras.at(era).Network == h.eras.at(n.era).Network, h.eras.lostSince(era, from))
				b.halvings = max(b.halvings, (to-from+lost)/halfLife)
			}
		}
	}
	h.vote()
	doubt, rest := h.scale.where(h.ballots, warier), h.scale.where(h.ballots, func(b *ballot) bool { return !warier(b) })
	return doubt >= rest || vague && (100*rest < int64(h.rule.Margin)*doubt || !hazard && rest < clearMargin*h.scale.where(h.ballots, (*ballot).isHazard))
}

// heed queues the fact for what an evaluation under an earlier treaty left unanswered, or took for a hazard,
// unless it shows one now.
func (h *evaluation) heed(then *evaluation, v *Verdict) {
	quiet := h.shown.Sense != treaty.Hazard
	take := func(i int32, troubles bool) {
		n := &h.notes[i]
		if n.holds || n.reason&(ReasonRevoked|ReasonOverdrawn) != 0 {
			return
		}
		if h.flagUnanswered(i); quiet && troubles && !n.named && !then.notes[i].named {
			h.reasons, h.danger = h.reasons|ReasonEarlierTreaty, true
		}
	}
	if quiet && then.shown.Sense == treaty.Hazard && (h.showsNoHazard(v) || v.Rule == Ruled && mayBeRuledAsHazard(h)) {
		h.reasons, h.danger = h.reasons|ReasonEarlierTreaty, true
	}
	for _, i := range then.doubts {
		if then.notes[i].reason != 0 {
			h.flagUnanswered(i)
			h.flagUnanswered(then.notes[i].confirms)
		}
	}
	for _, i := range then.holding {
		if sense := h.rule.Sense(h.claims[i].Value); then.values[i].Sense.Warns() {
			take(i, sense == treaty.Hazard || then.values[i].Sense == treaty.Hazard || sense == treaty.Unlisted && h.shown.Sense != treaty.Unlisted)
		}
	}
	for _, i := range then.others {
		if then.notes[i].reason&(ReasonRevoked|ReasonOverdrawn) != 0 {
			take(i, true)
		} else if then.notes[i].reason == ReasonLapsed {
			take(i, then.troubles(i) && (then.values[i].Sense.Warns() || (markerRule{then}).valueOf(i).Kind == record.Number))
		}
	}
}

// showsNoHazard reports whether reports alone have given the fact a value that is no hazard.
func (h *evaluation) showsNoHazard(v *Verdict) bool {
	return v.Rule != Ruled && h.shown.Sense != treaty.Hazard && h.shown.Sense != treaty.NoValue
}

// mayBeRuledAsHazard reports whether the rulings that settle the fact may all have been made while a treaty took their value for a hazard.
func mayBeRuledAsHazard(h *evaluation) bool {
	last, was := h.policy.lastHazard(h.kind, h.attribute, h.shown.Value)
	return was && !slices.ContainsFunc(h.rulings, func(i int32) bool {
		stated := record.MadeUnder(h.claims[i].Ref)
		return h.inputs[i].Role == RoleRuling && (stated > last || stated == h.terms.Version)
	})
}

// heedRestored queues the fact if it would show a hazard, or a graver one, but for the revocation of sources that are not credible.
func (h *evaluation) heedRestored(then *evaluation) {
	if then.shown.Sense != treaty.Hazard || h.shown.Sense == treaty.Hazard && !h.rule.RestrictsMore(&then.shown, &h.shown) {
		return
	}
	h.reasons, h.danger = h.reasons|ReasonRevoked, true
	for _, i := range h.weak {
		h.inputs[i].Flags |= when(then.inputs[i].Role.Counted(), Unanswered)
	}
}

func (h *evaluation) rank(v *Verdict) {
	if v.Reasons = h.reasons; v.Reasons == 0 {
		return
	}
	v.Rank = 1 + when(v.Status == Contested, rankContested) + when(h.danger || v.Hazard, rankHazard) +
		when(h.terms.Urgent(h.kind), rankUrgent) + when(h.pending || v.Rule == OpposingRulings || v.Rule == Reopened, rankRulings) +
		rankClass*uint16(1+h.best)
}
