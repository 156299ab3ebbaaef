package verdict

import (
	"slices"
	"sync"

	"example.org/entente/internal/model/treaty"
)

// applyRulings is step 9.
func (h *evaluation) applyRulings(v *Verdict) {
	h.settleByRulings(v)
	if h.shown.Sense != treaty.Hazard && h.joinerHasRuled() {
		h.reasons, h.danger = h.reasons|ReasonEarlierTreaty, true
	}
	for _, i := range h.disempowered {
		if h.flagUnanswered(i); isMissed(h, i) || v.Rule != Ruled && countsWarier(h) {
			h.reasons, h.danger = h.reasons|ReasonEarlierTreaty, true
		}
	}
}

// joinerHasRuled reports whether a network that was not always a member has an unanswered ruling of hazard that no
// treaty here empowers. It may have been made under one of that network's own, and still hold there.
func (h *evaluation) joinerHasRuled() bool {
	var unauthorised []int32
	over := h.over(h.rulings)
	for _, i := range h.rulings {
		network := h.claims[i].Teller.Network
		if h.inputs[i].Role == RoleUnauthorised && h.values[i].Sense == treaty.Hazard && !over[i] &&
			slices.ContainsFunc(h.mandates().treaties(), func(t *treaty.Treaty) bool { return t.Member(network) == nil }) {
			unauthorised = append(unauthorised, i)
			h.flagUnanswered(i)
		}
	}
	namers := h.namers(h.rulings, unauthorised)
	return slices.ContainsFunc(unauthorised, func(i int32) bool {
		return !slices.ContainsFunc(namers[i], func(by int32) bool {
			return h.inputs[by].Role == RoleRuling || h.claims[by].Teller.Network == h.claims[i].Teller.Network && h.standings[by]&isOverdrawn == 0
		})
	})
}

func (h *evaluation) settleByRulings(v *Verdict) {
	left := h.rulingsLeft()
	if len(left) == 0 {
		return
	}
	heard, ruled := h.heard(), h.values[left[0]]
	contest := func(rule Rule) {
		v.Rule, h.shown = rule, ruled
		h.showCautious(slices.Concat(left, heard)...)
	}
	if slices.ContainsFunc(left, func(i int32) bool { return h.values[i] != ruled }) {
		giveRole(h.inputs, left, RoleRuling)
		if contest(OpposingRulings); h.rule.Descriptive {
			v.Rule = Described
		}
		return
	}

	contrary := slices.DeleteFunc(slices.Clone(heard), func(i int32) bool { return h.agrees(i, &ruled) })
	byID := h.byID(contrary)
	current := slices.DeleteFunc(slices.Clone(left), func(i int32) bool {
		return len(h.named(i, byID)) < len(contrary) || mayBeSaidSince(h, i, contrary)
	})
	giveRole(h.inputs, left, RoleReopened)
	grave := h.grave(left[0])
	if h.mandates().suffice(current, grave) {
		giveRole(h.inputs, current, RoleRuling)
		v.Rule, h.shown = Ruled, ruled
		h.markNamed(current)
		return
	}
	giveRole(h.inputs, current, RolePending)
	if h.mandates().suffice(left, grave) {
		contest(Reopened)
	}
	if h.pending = len(current) > 0 || grave; h.pending {
		h.reasons |= when(v.Rule != Reopened && (v.Rule.Status() != Settled || !h.rule.Agrees(&h.shown, &ruled)), ReasonPendingRuling)
		h.danger = ruled.Sense == treaty.Hazard
	}
}

// rulingsLeft is steps 9.1 to 9.4.
func (h *evaluation) rulingsLeft() []int32 {
	byID := h.byID(h.rulings)
	h.disempowered = h.disempowered[:0]
	var given []int32
	for _, i := range h.rulings {
		if h.values[i].Sense == treaty.NoValue {
			h.withdraw(i, byID)
		}
	}
	for _, i := range h.rulings {
		if h.inputs[i].Role == RoleUnauthorised && h.mandates().lastMandate(i) >= 0 {
			given = append(given, i)
		}
	}
	h.anyClear = h.shown.Sense == treaty.Clear || slices.ContainsFunc(given, func(i int32) bool { return h.values[i].Sense == treaty.Clear })
	namers, counted := h.namers(given, h.rulings), sync.OnceValue(func() index { return h.byID(h.counted) })
	over := h.over(h.rulings)
	spent := h.spent()
	speaks := map[uint32]bool{} // the authors whose last ruling is not spent
	for _, i := range given {
		if !h.entries[i].replaced && !spent[i] {
			speaks[h.claims[i].Teller.Witness] = true
		}
	}
	return slices.DeleteFunc(given, func(i int32) bool {
		role, grave, cautions := &h.inputs[i].Role, h.grave(i), h.cautions(i)
		overruled := h.overruled(i, namers[i], spent)
		replaced := !grave && h.entries[i].replaced && (!cautions || overruled || over[i] || speaks[h.claims[i].Teller.Witness])
		switch {
		case !grave && h.mandates().lastMandate(i) < h.terms.place:
			if !replaced && !over[i] && !overruled {
				h.disempowered = append(h.disempowered, i)
			}
		case replaced:
			*role = RoleReplaced
		case overruled:
			*role = RoleOverruled
		case over[i]:
			*role = RoleEnded
		case !cautions && !h.fresh(i) && len(h.named(i, counted())) == 0:
			*role = RoleSetAside
		default:
			return false
		}
		return true
	})
}

// cautions reports whether the loss of a ruling could open something. Only an act that says so, or its own end, takes such a one out.
func (h *evaluation) cautions(i int32) bool { return h.grave(i) || h.restricts(i) }

// restricts reports whether a ruling is more cautious than what the reports give.
func (h *evaluation) restricts(i int32) bool { return h.rule.RestrictsMore(&h.values[i], &h.shown) }

// isMissed reports whether a ruling that has lost its power restricts the fact's value, or is a restriction or limit where that has none.
func isMissed(h *evaluation, i int32) bool {
	said := &h.values[i]
	return h.restricts(i) || h.shown.Sense == treaty.NoValue && (h.rule.IsLimit(said) || h.rule.IsListedRestriction(said))
}

// voidedRulings returns the rulings of warning or restriction that only a revocation or an overdraft has ended. No report answers one.
func (h *evaluation) voidedRulings() map[int32]bool {
	var revoked []int32
	for _, i := range h.others {
		if h.notes[i].reason&(ReasonRevoked|ReasonOverdrawn) != 0 && h.claims[i].Lineage == Ruling && (h.values[i].Sense.Warns() || isMissed(h, i)) && h.mandates().lastMandate(i) >= 0 {
			revoked = append(revoked, i)
		}
	}
	if revoked == nil {
		return nil
	}
	speaking := slices.DeleteFunc(slices.Clone(h.rulings), func(by int32) bool { return h.values[by].Sense == treaty.NoValue || h.inputs[by].Role == RoleReplaced })
	namers, voided := h.namers(speaking, revoked), map[int32]bool{}
	over := h.over(revoked)
	spent := h.spent()
	for _, i := range revoked {
		voided[i] = !over[i] && !h.overruled(i, namers[i], spent)
	}
	return voided
}

// withdraw ends those of its author's rulings that a withdrawal names.
func (h *evaluation) withdraw(withdrawal int32, rulings index) {
	if h.inputs[withdrawal].Role = RoleWithdrawal; h.entries[withdrawal].replaced {
		h.inputs[withdrawal].Role = RoleReplaced
	}
	for _, i := range h.named(withdrawal, rulings) {
		if h.claims[i].Teller.Witness == h.claims[withdrawal].Teller.Witness && h.values[i].Sense != treaty.NoValue {
			h.inputs[i].Role = RoleReplaced
		}
	}
}

// grave reports whether a ruling is one of hazard: under any treaty, or by being
// unlisted where an all-clear would take its place.
func (h *evaluation) grave(i int32) bool {
	return h.values[i].Sense == treaty.Unlisted && h.anyClear || slices.ContainsFunc(h.mandates().treaties(), func(t *treaty.Treaty) bool {
		return t.Rule(h.kind, h.attribute).Sense(h.claims[i].Value) == treaty.Hazard
	})
}

// overruled reports whether the rulings that name one end it. Where all must rule
// together, no network alone can strike out another's ruling.
func (h *evaluation) overruled(i int32, namers []int32, spent map[int32]bool) bool {
	namers = slices.DeleteFunc(slices.Clone(namers), func(by int32) bool { return h.standings[by]&isOverdrawn != 0 })
	grave := h.grave(i)
	guarded := grave || !slices.ContainsFunc(namers, h.grave) // a change of treaty could open something by them
	if guarded {
		namers = h.mandates().awake(namers)
	}
	if h.values[i].Sense.Warns() || h.cautions(i) {
		// One that is spent no longer speaks, unless it is how its author gave it an end.
		namers = slices.DeleteFunc(slices.Clone(namers), func(by int32) bool {
			return spent[by] && (h.claims[by].Teller.Witness != h.claims[i].Teller.Witness || h.values[by] != h.values[i])
		})
	}
	return slices.ContainsFunc(h.mandates().treaties()[h.mandates().lastMandate(i):], func(t *treaty.Treaty) bool {
		return h.mandates().sufficeUnder(t, namers) && (!guarded || !h.mandates().fellShort(t, namers)) || h.mandates().ruleFor(t, h.claims[i].Teller.Network, namers)
	})
}

// markNamed notes the live entries that the rulings which settle the fact have weighed.
func (h *evaluation) markNamed(rulings []int32) {
	asked := h.others // unless another treaty is heard, nothing asks about the rest
	if len(h.policy.past) > 0 || slices.ContainsFunc(h.tellings, func(i int32) bool { return h.notes[i].disordered }) || (markerRule{h}).doubtsATelling() {
		asked = h.live
	}
	byID := h.byID(asked)
	for _, ruling := range rulings {
		for _, i := range h.named(ruling, byID) {
			// A marker has the id of one claim, and stands for later ones too.
			n := &h.notes[i]
			n.named = n.named || h.entries[i].kind != lapsed || h.eras.lead(&h.notes[ruling].span, &n.span) > 0
		}
	}
}
