package verdict

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// mandates say whose rulings on a fact have effect, under one treaty and those before it. They read no value and no time.
type mandates struct {
	*fact
	terms *terms
}

func (h *evaluation) mandates() mandates { return mandates{h.fact, h.terms} }

// treaties returns those that have been in force, up to this one.
func (m mandates) treaties() []*treaty.Treaty { return m.policy.history[:m.terms.place+1] }

func (m mandates) mayRule(t *treaty.Treaty, i int32) bool {
	return t.MayRule(m.kind, m.claims[i].Teller.Network, m.claims[i].Teller.Level)
}

// lastMandate returns the place of the last treaty that empowers a ruling's author, or -1.
func (m mandates) lastMandate(i int32) int {
	for place, t := range slices.Backward(m.treaties()) {
		if m.mayRule(t, i) {
			return place
		}
	}
	return -1
}

// suffice reports whether some rulings of one value settle a fact. Grave ones do if they ever did.
func (m mandates) suffice(rulings []int32, grave bool) bool {
	if !grave {
		rulings = m.awake(rulings)
		return m.sufficeUnder(m.terms.Treaty, rulings) && !m.fellShort(m.terms.Treaty, rulings)
	}
	return slices.ContainsFunc(m.treaties(), func(t *treaty.Treaty) bool { return m.sufficeUnder(t, rulings) })
}

// awake leaves out the rulings that may have been saved while a treaty was in force that gave them no effect.
// A change of treaty must not open anything by them with nobody looking again.
func (m mandates) awake(rulings []int32) []int32 {
	if m.terms.place == 0 {
		return rulings
	}
	return slices.DeleteFunc(slices.Clone(rulings), func(i int32) bool {
		c := &m.claims[i]
		_, timed := record.Lasts(c.Ref)
		checked := timed || c.Teller.Boot == record.RulingBoot
		return m.policy.ignored(m.treaties()[:max(m.lastMandate(i), 0)], m.kind, c.Teller.Network, c.Teller.Level, record.MadeUnder(c.Ref), checked)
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
func (m mandates) fellShort(t *treaty.Treaty, rulings []int32) bool {
	made := 0
	for _, i := range rulings {
		made = max(made, record.MadeUnder(m.claims[i].Ref))
	}
	treaties := m.treaties()
	return slices.ContainsFunc(treaties[:slices.Index(treaties, t)], func(earlier *treaty.Treaty) bool {
		return earlier.Version >= made && needsMore(earlier, t, m.kind) && !m.sufficeUnder(earlier, rulings) &&
			slices.ContainsFunc(rulings, func(i int32) bool { return m.mayRule(earlier, i) })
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

// VersionForValue is VersionToState for a ruling of some value. It must state the version if only an earlier treaty took that for a hazard.
func (p *Policy) VersionForValue(thing, attribute string, value record.Value) int {
	_, was := p.lastHazard(record.KindOf(thing), attribute, value)
	return when(was && p.Rule(thing, attribute).Sense(value) != treaty.Hazard, p.terms.Version)
}

// lastHazard returns the highest version of the earlier treaties that took a value for a hazard, if any did.
func (p *Policy) lastHazard(kind, attribute string, value record.Value) (version int, was bool) {
	for _, t := range p.Earlier {
		if t.Rule(kind, attribute).Sense(value) == treaty.Hazard {
			version, was = max(version, t.Version), true
		}
	}
	return version, was
}

func (m mandates) sufficeUnder(t *treaty.Treaty, rulings []int32) bool {
	if of := t.Mandate(m.kind); of != nil && of.Together {
		return !slices.ContainsFunc(of.By, func(network string) bool { return !m.ruleFor(t, network, rulings) })
	}
	return slices.ContainsFunc(rulings, func(i int32) bool { return m.mayRule(t, i) })
}

// ruleFor reports whether a treaty empowers one of some rulings to speak for a network.
func (m mandates) ruleFor(t *treaty.Treaty, network string, rulings []int32) bool {
	return slices.ContainsFunc(rulings, func(i int32) bool { return m.claims[i].Teller.Network == network && m.mayRule(t, i) })
}
