package check

import (
	"encoding/json"
	"slices"
	"strings"

	"entente/internal/record"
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
	r := m.ruleFor(held[0].Thing, held[0].Attribute)
	all := m.claims(held, r)
	inputs := left(all)
	m.latestOfWitnesses(where(inputs, func(c *claim) bool { return c.lineage() != "bulletin" }))
	m.cool(inputs, r)
	m.bulletinsOnce(where(inputs, func(c *claim) bool { return c.lineage() == "bulletin" }), r)
	standing := left(inputs)
	overtaken := m.overtakenBy(standing, r)
	giveUnlessAll("set-aside", standing, func(c *claim) bool { return overtaken(c, c.class) })
	counted := left(inputs)
	m.weigh(counted, m.halvings(counted, r))

	// A flagged report, or an unlisted issuer's bulletin at its teller's class, is heard even if it is not counted.
	doubted := slices.Concat(
		where(inputs, func(c *claim) bool { return c.flag != "" && !unmapped(c) && !c.cold && !overtaken(c, c.class) }),
		where(standing, func(c *claim) bool { return c.unlistedIssuer && !overtaken(c, c.teller) }))
	v := Verdict{Status: "unknown", Rule: "no-evidence", Value: record.Value{Kind: record.Withdrawn}, inputs: inputs}
	if len(counted) > 0 {
		v.Value = r.leader(counted)
	}
	holding := where(slices.Concat(counted, where(doubted, func(c *claim) bool { return c.flag != "arrived-later" })), func(c *claim) bool {
		class := c.class
		if c.unlistedIssuer {
			class = c.teller
		}
		credible := m.credible(c, r) || c.unlistedIssuer && class >= r.CredibleClass && !overtaken(c, class)
		return credible && (r.hazard(c.value) || r.unlisted(c.value) && !r.unlisted(v.Value)) &&
			(!r.AnyClassAnswers || !overtaken(c, m.Treaty.CredibleClass))
	})
	repeats := where(inputs, func(c *claim) bool { return c.role == "repeat" })
	if len(repeats) > 0 && !slices.ContainsFunc(inputs, func(c *claim) bool { return c.lineage() != "repeat" }) {
		v.Status, v.Rule, v.Value = "hearsay", "only-repeats", r.values(repeats)[0]
	} else if heard := slices.Concat(counted, holding); len(heard) > 0 {
		if v.Status, v.Rule = "settled", r.decide(counted, len(holding) > 0, v.Value); v.Rule != "unopposed" && v.Rule != "margin" {
			v.Status, v.Value = "contested", r.values(heard)[0]
		}
		supporting, opposing := r.sides(counted, v.Value)
		give("supports", supporting)
		give("opposes", opposing)
	}

	disagrees := func(c *claim) bool { return !r.agrees(c.value, v.Value) }
	warns := func(c *claim) bool {
		isClear := v.Status != "unknown" && !r.hazard(v.Value) && !r.unlisted(v.Value)
		return (r.hazard(c.value) || r.unlisted(c.value) && isClear) && !originalHeld(c, inputs, func(c *claim) bool { return r.hazard(c.value) || r.unlisted(c.value) })
	}
	escalating := slices.Concat(where(doubted, disagrees), where(repeats, warns), where(inputs, func(c *claim) bool { return c.role == "unmapped" }))
	inDoubt := v.Status == "contested" || v.Status == "settled" && !r.hazard(v.Value) && m.mayBeStale(counted, r)
	v.Escalated = inDoubt || len(escalating) > 0
	v.unsure = where(all, m.unsure)
	v.mustEscalate = inDoubt || slices.ContainsFunc(escalating, func(c *claim) bool { return !m.unsure(c) })
	v.mayEscalate = v.Escalated || slices.ContainsFunc(v.unsure, func(c *claim) bool { return c.lineage() == "first-hand" && disagrees(c) })
	return v
}

// decide is step 8, for a fact with counted or holding claims.
func (r rule) decide(counted []*claim, held bool, leader record.Value) string {
	agreeing, others := r.sides(counted, leader)
	support, highest := r.strength(agreeing), 0
	for _, c := range agreeing {
		highest = max(highest, c.class)
	}
	lower := where(others, func(c *claim) bool { return c.class < highest })
	hazards := where(counted, func(c *claim) bool { return r.hazard(c.value) })
	switch {
	case len(others) > 0 && (support == 0 || 100*support < int64(r.Margin)*r.strength(others)):
		return "no-margin"
	case !r.hazard(leader) && held:
		return "hazard-held"
	case len(others) == 0:
		return "unopposed"
	case !r.hazard(leader) && support < 4*r.strength(hazards):
		return "no-margin"
	case 100*total(lower) >= int64(r.Dissent)*total(agreeing):
		return "strong-dissent"
	}
	return "margin"
}

func originalHeld(repeat *claim, inputs []*claim, warns func(*claim) bool) bool {
	var original struct {
		Network, Source, Boot string
		Seq                   uint64
	}
	is := func(c *claim) bool {
		boot, _, _ := strings.Cut(c.Boot, "\xff")
		return c.Network == original.Network && c.Source == original.Source && boot == original.Boot &&
			(c.Seq == original.Seq && warns(c) || c.Seq > original.Seq && c.lineage() == "first-hand")
	}
	return json.Unmarshal([]byte(repeat.Extra.Repeats), &original) == nil && !is(repeat) && slices.ContainsFunc(inputs, is)
}
