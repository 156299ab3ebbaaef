package check

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"entente/internal/record"
	"entente/internal/treaty"
)

// A Verdict is what the model makes of a fact.
type Verdict struct {
	Status, Rule string
	Value        record.Value
	Escalated    bool
	inputs       []*claim

	// What the copies of retries, which an export hides, could make of it.
	unsure                    []*claim
	mustEscalate, mayEscalate bool
}

// Decide returns the verdict on one fact, given all its observations.
func (m *Model) Decide(held []Held) Verdict {
	rule := m.ruleFor(held[0].Thing, held[0].Attribute)
	all := m.claims(held)
	inputs := left(all)
	m.latestOfSources(where(inputs, func(c *claim) bool { return c.lineage() != "bulletin" }))
	m.bulletinsOnce(where(inputs, func(c *claim) bool { return c.lineage() == "bulletin" }))
	overtaken := m.overtakenBy(left(inputs), rule.Rule)
	giveUnlessAll("set-aside", left(inputs), overtaken)
	counted := left(inputs)
	m.weigh(counted, rule.Rule)

	v := Verdict{Status: "unknown", Rule: "no-evidence", Value: record.Value{Kind: record.Withdrawn}, inputs: inputs}
	repeats := where(inputs, func(c *claim) bool { return c.role == "repeat" })
	if len(repeats) > 0 && !slices.ContainsFunc(inputs, func(c *claim) bool { return c.lineage() != "repeat" }) {
		v.Status, v.Rule, v.Value = "hearsay", "only-repeats", rule.values(repeats)[0]
	} else if len(counted) > 0 {
		v.Status, v.Value = "settled", rule.leader(counted)
		if v.Rule = m.decide(rule, counted, v.Value); v.Rule != "unopposed" && v.Rule != "margin" {
			v.Status, v.Value = "contested", rule.values(counted)[0]
		}
		supporting, opposing := rule.sides(counted, v.Value)
		give("supports", supporting)
		give("opposes", opposing)
	}
	unheard := func(c *claim) bool {
		_, others := rule.sides([]*claim{c}, v.Value)
		return len(others) > 0 && c.lineage() == "first-hand" && !unmapped(c)
	}
	escalates := func(c *claim) bool { return c.role == "unmapped" || c.doubted && unheard(c) && !overtaken(c) }
	v.Escalated = v.Status == "contested" || slices.ContainsFunc(inputs, escalates)
	v.unsure = where(all, m.unsure)
	v.mustEscalate = v.Status == "contested" || slices.ContainsFunc(inputs, func(c *claim) bool { return escalates(c) && !m.unsure(c) })
	v.mayEscalate = v.Escalated || slices.ContainsFunc(v.unsure, unheard)
	return v
}

// decide is step 8, for a fact with counted claims.
func (m *Model) decide(r rule, counted []*claim, leader record.Value) string {
	agreeing, others := r.sides(counted, leader)
	support, highest := r.strength(agreeing), 0
	for _, c := range agreeing {
		highest = max(highest, c.class)
	}
	lower := where(others, func(c *claim) bool { return c.class < highest })
	switch {
	case len(others) == 0:
		return "unopposed"
	case support == 0 || 100*support < int64(r.Margin)*r.strength(others):
		return "no-margin"
	case !r.hazard(leader) && slices.ContainsFunc(others, func(c *claim) bool { return m.credible(c) && r.hazard(c.Value) }):
		return "hazard-held"
	case 100*total(lower) >= int64(r.Dissent)*total(agreeing):
		return "strong-dissent"
	}
	return "margin"
}

type rule struct {
	*treaty.Rule
	exact map[record.Value]*big.Rat
}

func (m *Model) ruleFor(thing, attribute string) rule {
	kind, _, hasKind := strings.Cut(thing, "/")
	rules, r := m.Treaty.Rules[attribute], rule{&m.Treaty.Default, map[record.Value]*big.Rat{}}
	if i := slices.IndexFunc(rules, func(r treaty.Rule) bool { return hasKind && slices.Contains(r.Kinds, kind) }); i >= 0 {
		r.Rule = &rules[i]
	} else if i := slices.IndexFunc(rules, func(r treaty.Rule) bool { return len(r.Kinds) == 0 }); i >= 0 {
		r.Rule = &rules[i]
	}
	return r
}

func (r rule) number(v record.Value) *big.Rat {
	if r.exact[v] == nil {
		r.exact[v], _ = new(big.Rat).SetString(fmt.Sprintf("%de%d", v.Mant, v.Exp))
	}
	return r.exact[v]
}

// caution is negative if a is more cautious than b.
func (r rule) caution(a, b record.Value) int {
	place := func(v record.Value) (tier, index int) {
		switch {
		case slices.Contains(r.Hazards, v):
			return 1, slices.Index(r.Hazards, v)
		case v.Kind == record.Number:
			return 2, 0
		case slices.Contains(r.Clear, v):
			return 5, slices.Index(r.Clear, v)
		case v.Kind == record.Text:
			return 3, 0
		}
		return 4, -int(v.Mant)
	}
	aTier, aIndex := place(a)
	bTier, bIndex := place(b)
	if aTier == 2 && bTier == 2 {
		if r.LowIsCautious {
			return r.number(a).Cmp(r.number(b))
		}
		return r.number(b).Cmp(r.number(a))
	}
	return cmp.Or(aTier-bTier, aIndex-bIndex, strings.Compare(a.Text, b.Text))
}

func (r rule) hazard(v record.Value) bool {
	return slices.Contains(r.Hazards, v) || v.Kind == record.Number && r.HazardAt != nil && r.caution(v, *r.HazardAt) <= 0
}

// values returns the claims' distinct values, most cautious first.
func (r rule) values(claims []*claim) (values []record.Value) {
	for _, c := range claims {
		values = append(values, c.Value)
	}
	slices.SortFunc(values, r.caution)
	return slices.Compact(values)
}

// sides splits claims into those that agree with v and the others.
func (r rule) sides(claims []*claim, v record.Value) (agreeing, others []*claim) {
	agrees := func(c *claim) bool {
		if c.Value.Kind != record.Number || v.Kind != record.Number {
			return c.Value == v
		}
		gap := new(big.Rat).Sub(r.number(c.Value), r.number(v))
		share := new(big.Rat).Mul(r.number(v), big.NewRat(int64(r.TolerancePercent), 100*100))
		return gap.Abs(gap).Cmp(r.number(r.Tolerance)) <= 0 || gap.Cmp(share.Abs(share)) <= 0
	}
	split := groupBy(claims, agrees)
	return split[true], split[false]
}

func total(claims []*claim) (sum int64) {
	for _, c := range claims {
		sum += c.weight
	}
	return sum
}

func (r rule) strength(claims []*claim) (sum int64) {
	type bloc struct {
		network string // empty for bulletins
		class   int
	}
	for _, members := range groupBy(claims, func(c *claim) bloc { return bloc{c.witness[0], c.class} }) {
		heaviest := slices.MaxFunc(members, func(a, b *claim) int { return cmp.Compare(a.weight, b.weight) })
		sum += min(total(members), int64(r.Cap)*heaviest.weight/100)
	}
	return sum
}

// leader is step 7.
func (r rule) leader(counted []*claim) (leader record.Value) {
	numbers := where(counted, func(c *claim) bool { return c.Value.Kind == record.Number })
	best, haveMedian := int64(-1), false
	for _, v := range r.values(counted) {
		if v.Kind == record.Number {
			if haveMedian {
				continue
			}
			upTo := groupBy(numbers, func(c *claim) bool { return r.caution(c.Value, v) <= 0 })
			if haveMedian = r.strength(upTo[true]) >= r.strength(upTo[false]); !haveMedian {
				continue
			}
		}
		if agreeing, _ := r.sides(counted, v); r.strength(agreeing) > best {
			leader, best = v, r.strength(agreeing)
		}
	}
	return leader
}
