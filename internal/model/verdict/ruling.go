package verdict

import (
	"slices"
	"sync"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// applyRulings is step 9.
func (h *hearing) applyRulings(v *Verdict) {
	h.settleByRulings(v)
	if h.shown.Sense != treaty.Hazard && h.joinerHasRuled() {
		h.reasons, h.danger = h.reasons|ReasonEarlierTreaty, true
	}
	for _, i := range h.disempowered {
		if h.flagUnanswered(i); h.restricts(i) {
			h.reasons, h.danger = h.reasons|ReasonEarlierTreaty, true
		}
	}
}

// joinerHasRuled reports whether a network that was not always a member has an unanswered ruling of hazard that no
// treaty here empowers. It may have been made under one of that network's own, and still hold there.
func (h *hearing) joinerHasRuled() bool {
	var unauthorised []int32
	for _, i := range h.rulings {
		network := h.claims[i].Teller.Network
		if h.inputs[i].Role == RoleUnauthorised && h.values[i].Sense == treaty.Hazard && !h.ended(i) &&
			slices.ContainsFunc(h.treaties(), func(t *treaty.Treaty) bool { return t.Member(network) == nil }) {
			unauthorised = append(unauthorised, i)
		}
	}
	if len(unauthorised) == 0 {
		return false
	}
	byID, answered := h.byID(unauthorised), map[int32]bool{}
	for _, by := range h.rulings {
		for _, i := range h.named(by, byID) {
			own := h.claims[by].Teller.Network == h.claims[i].Teller.Network && h.standings[by]&isOverdrawn == 0
			answered[i] = answered[i] || own || h.inputs[by].Role == RoleRuling
		}
	}
	for _, i := range unauthorised {
		h.flagUnanswered(i)
	}
	return slices.ContainsFunc(unauthorised, func(i int32) bool { return !answered[i] })
}

func (h *hearing) settleByRulings(v *Verdict) {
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
		contest(OpposingRulings)
		return
	}

	contrary := slices.DeleteFunc(slices.Clone(heard), func(i int32) bool { return h.agrees(i, &ruled) })
	byID := h.byID(contrary)
	current := slices.DeleteFunc(slices.Clone(left), func(i int32) bool { return len(h.named(i, byID)) < len(contrary) })
	giveRole(h.inputs, left, RoleReopened)
	grave := h.grave(left[0])
	if h.suffice(current, grave) {
		giveRole(h.inputs, current, RoleRuling)
		v.Rule, h.shown = Ruled, ruled
		h.markNamed(current)
		return
	}
	giveRole(h.inputs, current, RolePending)
	if h.suffice(left, grave) {
		contest(Reopened)
	}
	if h.pending = len(current) > 0 || grave; h.pending {
		h.reasons |= when(v.Rule != Reopened && (v.Rule.Status() != Settled || !h.rule.Agrees(&h.shown, &ruled)), ReasonPendingRuling)
		h.danger = ruled.Sense == treaty.Hazard
	}
}

// rulingsLeft is steps 9.1 to 9.4.
func (h *hearing) rulingsLeft() []int32 {
	byID := h.byID(h.rulings)
	h.disempowered = h.disempowered[:0]
	var given []int32
	for _, i := range h.rulings {
		if h.values[i].Sense == treaty.NoValue {
			h.withdraw(i, byID)
		}
	}
	for _, i := range h.rulings {
		if h.inputs[i].Role == RoleUnauthorised && h.lastMandate(i) >= 0 {
			given = append(given, i)
		}
	}
	h.anyClear = h.shown.Sense == treaty.Clear || slices.ContainsFunc(given, func(i int32) bool { return h.values[i].Sense == treaty.Clear })
	namers, counted := map[int32][]int32{}, sync.OnceValue(func() index { return h.byID(h.counted) })
	over := h.over(h.rulings)
	spent := h.spent()
	speaks := map[uint32]bool{} // the authors whose last ruling is not spent
	for _, i := range given {
		if !h.entries[i].replaced && !spent[i] {
			speaks[h.claims[i].Teller.Witness] = true
		}
		if h.standings[i]&isOverdrawn == 0 {
			for _, earlier := range h.named(i, byID) {
				namers[earlier] = append(namers[earlier], i)
			}
		}
	}
	return slices.DeleteFunc(given, func(i int32) bool {
		role, grave, cautions := &h.inputs[i].Role, h.grave(i), h.cautions(i)
		overruled := h.overruled(i, namers[i], spent)
		replaced := !grave && h.entries[i].replaced && (!cautions || overruled || over[i] || speaks[h.claims[i].Teller.Witness])
		switch {
		case !grave && h.lastMandate(i) < h.terms.place:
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
func (h *hearing) cautions(i int32) bool { return h.grave(i) || h.restricts(i) }

// restricts reports whether a ruling is more cautious than what the reports give.
func (h *hearing) restricts(i int32) bool {
	return h.rule.Graded() && h.shown.Sense != treaty.NoValue && h.values[i].Compare(&h.shown) < 0 && !h.agrees(i, &h.shown)
}

// lapsedRulings returns the rulings of warning or restriction that only a revocation or an overdraft has ended. No report answers one.
func (h *hearing) lapsedRulings() map[int32]bool {
	var revoked []int32
	for _, i := range h.others {
		if h.notes[i].reason&(ReasonRevoked|ReasonOverdrawn) != 0 && h.claims[i].Lineage == Ruling && (h.values[i].Sense.Warns() || h.restricts(i)) && h.lastMandate(i) >= 0 {
			revoked = append(revoked, i)
		}
	}
	if revoked == nil {
		return nil
	}
	byID, namers, lapsed := h.byID(revoked), map[int32][]int32{}, map[int32]bool{}
	for _, by := range h.rulings {
		if h.values[by].Sense != treaty.NoValue && h.inputs[by].Role != RoleReplaced && h.standings[by]&isOverdrawn == 0 {
			for _, i := range h.named(by, byID) {
				namers[i] = append(namers[i], by)
			}
		}
	}
	over := h.over(revoked)
	spent := h.spent()
	for _, i := range revoked {
		lapsed[i] = !over[i] && !h.overruled(i, namers[i], spent)
	}
	return lapsed
}

// withdraw ends those of its author's rulings that a withdrawal names.
func (h *hearing) withdraw(withdrawal int32, rulings index) {
	if h.inputs[withdrawal].Role = RoleWithdrawal; h.entries[withdrawal].replaced {
		h.inputs[withdrawal].Role = RoleReplaced
	}
	for _, i := range h.named(withdrawal, rulings) {
		if h.claims[i].Teller.Witness == h.claims[withdrawal].Teller.Witness && h.values[i].Sense != treaty.NoValue {
			h.inputs[i].Role = RoleReplaced
		}
	}
}

// treaties returns those that have been in force, up to this hearing's.
func (h *hearing) treaties() []*treaty.Treaty { return h.policy.history[:h.terms.place+1] }

func (h *hearing) mayRule(t *treaty.Treaty, i int32) bool {
	return t.MayRule(h.kind, h.claims[i].Teller.Network, h.claims[i].Teller.Level)
}

// lastMandate returns the place of the last treaty that empowers a ruling's author, or -1.
func (h *hearing) lastMandate(i int32) int {
	for place, t := range slices.Backward(h.treaties()) {
		if h.mayRule(t, i) {
			return place
		}
	}
	return -1
}

// grave reports whether a ruling is one of hazard: under any treaty, or by being
// unlisted where an all-clear would take its place.
func (h *hearing) grave(i int32) bool {
	return h.values[i].Sense == treaty.Unlisted && h.anyClear || slices.ContainsFunc(h.treaties(), func(t *treaty.Treaty) bool {
		return t.Rule(h.kind, h.attribute).Sense(h.claims[i].Value) == treaty.Hazard
	})
}

// overruled reports whether the rulings that name one end it. Where all must rule
// together, no network alone can strike out another's ruling.
func (h *hearing) overruled(i int32, namers []int32, spent map[int32]bool) bool {
	grave := h.grave(i)
	guarded := grave || !slices.ContainsFunc(namers, h.grave) // a change of treaty could open something by them
	if guarded {
		namers = h.awake(namers)
	}
	if h.values[i].Sense.Warns() || h.cautions(i) {
		// One that is spent no longer speaks, unless it is how its author gave it an end.
		namers = slices.DeleteFunc(slices.Clone(namers), func(by int32) bool {
			return spent[by] && (h.claims[by].Teller.Witness != h.claims[i].Teller.Witness || h.values[by] != h.values[i])
		})
	}
	return slices.ContainsFunc(h.treaties()[h.lastMandate(i):], func(t *treaty.Treaty) bool {
		return h.sufficeUnder(t, namers) && (!guarded || !h.fellShort(t, namers)) || h.ruleFor(t, h.claims[i].Teller.Network, namers)
	})
}

// suffice reports whether some rulings of one value settle a fact. Grave ones do if they ever did.
func (h *hearing) suffice(rulings []int32, grave bool) bool {
	if !grave {
		rulings = h.awake(rulings)
		return h.sufficeUnder(h.terms.Treaty, rulings) && !h.fellShort(h.terms.Treaty, rulings)
	}
	return slices.ContainsFunc(h.treaties(), func(t *treaty.Treaty) bool { return h.sufficeUnder(t, rulings) })
}

// awake leaves out the rulings that may have been saved while a treaty was in force that gave them no effect.
// A change of treaty must not open anything by them with nobody looking again.
func (h *hearing) awake(rulings []int32) []int32 {
	if h.terms.place == 0 {
		return rulings
	}
	return slices.DeleteFunc(slices.Clone(rulings), func(i int32) bool {
		c := &h.claims[i]
		_, timed := record.Lasts(c.Ref)
		checked := timed || c.Teller.Boot == record.RulingBoot
		return h.policy.ignored(h.treaties()[:max(h.lastMandate(i), 0)], h.kind, c.Teller.Network, c.Teller.Level, record.MadeUnder(c.Ref), checked)
	})
}

// ignored reports whether one of some treaties did not empower a ruling that may have been made by then. The ruling states
// a version, or zero. If it is checked, a store took it only under a treaty that empowers it.
func (p *Policy) ignored(treaties []*treaty.Treaty, kind, network, level string, stated int, checked bool) bool {
	made, joined := !checked || stated > 0, false
	for _, t := range treaties {
		own, member := slices.Contains(p.Own, t), t.Member(network) != nil
		switch joined = joined || member && !own; {
		case stated > 0 && (own || t.Version <= stated):
		case t.MayRule(kind, network, level):
			made = true
		case made && (member || joined && !own):
			return true
		}
	}
	return false
}

// fellShort reports whether some rulings may all have been made under a treaty that needed more networks to agree
// than t does, and lacked that agreement. A change of treaty must not complete them with nobody looking again.
func (h *hearing) fellShort(t *treaty.Treaty, rulings []int32) bool {
	made := 0
	for _, i := range rulings {
		made = max(made, record.MadeUnder(h.claims[i].Ref))
	}
	treaties := h.treaties()
	return slices.ContainsFunc(treaties[:slices.Index(treaties, t)], func(earlier *treaty.Treaty) bool {
		return earlier.Version >= made && needsMore(earlier, t, h.kind) && !h.sufficeUnder(earlier, rulings) &&
			slices.ContainsFunc(rulings, func(i int32) bool { return h.mayRule(earlier, i) })
	})
}

// needsMore reports whether one treaty needs the agreement of a network that another does not, to rule on a kind of thing.
func needsMore(t, than *treaty.Treaty, kind string) bool {
	m, other := t.Mandate(kind), than.Mandate(kind)
	return m != nil && other != nil && m.Together && len(m.By) > 1 &&
		slices.ContainsFunc(m.By, func(network string) bool { return !other.Together || !slices.Contains(other.By, network) })
}

// VersionToState returns the version of the treaty in force if a new ruling on a thing, by an author at
// a network's level, must state it, and otherwise zero.
func (p *Policy) VersionToState(thing, network, level string) int {
	kind := record.KindOf(thing)
	neededMore := slices.ContainsFunc(p.Earlier, func(t *treaty.Treaty) bool { return needsMore(t, p.terms.Treaty, kind) })
	return when(neededMore || p.ignored(p.Earlier, kind, network, level, 0, true), p.terms.Version)
}

func (h *hearing) sufficeUnder(t *treaty.Treaty, rulings []int32) bool {
	if m := t.Mandate(h.kind); m != nil && m.Together {
		return !slices.ContainsFunc(m.By, func(network string) bool { return !h.ruleFor(t, network, rulings) })
	}
	return slices.ContainsFunc(rulings, func(i int32) bool { return h.mayRule(t, i) })
}

// ruleFor reports whether a treaty empowers one of some rulings to speak for a network.
func (h *hearing) ruleFor(t *treaty.Treaty, network string, rulings []int32) bool {
	return slices.ContainsFunc(rulings, func(i int32) bool { return h.claims[i].Teller.Network == network && h.mayRule(t, i) })
}

// markNamed notes the live entries that the rulings which settle the fact have weighed.
func (h *hearing) markNamed(rulings []int32) {
	asked := h.others // unless another treaty is heard, nothing asks about the rest
	if len(h.policy.past) > 0 {
		asked = h.live
	}
	byID := h.byID(asked)
	for _, ruling := range rulings {
		for _, i := range h.named(ruling, byID) {
			h.notes[i].named = true
		}
	}
}
