package picture

import (
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// While a member that has not signed a link suspends it, each id shows at least the danger that it would if the link held:
// without that member's reports, so that they lift nothing, and with them.

// A joining is one such way to judge the ids of a suspension.
type joining struct {
	*sameas.Suspension
	signersOnly bool
}

// eachJoining visits those that bear on some ids.
func (g *Group) eachJoining(ids sameas.Set, visit func(joining)) {
	for s := range g.graph.Suspensions(ids) {
		visit(joining{s, true})
		visit(joining{s, false})
	}
}

// poolJoining lays in a workspace the claims of a joining.
func (g *Group) poolJoining(b *workspace, j joining, attribute string) {
	g.clearWorkspace(b, j.IDs.First(), attribute)
	for place := range j.IDs.All {
		b.addUnder(place, g.claimsUnder(place, attribute)...)
	}
	b.entry.Claims = slices.DeleteFunc(b.entry.Claims, func(c run.Claim) bool {
		return j.signersOnly && c.Lineage != verdict.Ruling && slices.Contains(j.Awaited, c.Teller.Network)
	})
	g.poolTellings(b)
	g.inherit(b, j.IDs)
}

// gistOfJoining returns a joining's verdict as it bears on a fact. Beside a hazard, a graver one that only queues it counts too.
func (g *Group) gistOfJoining(j joining, attribute string, own answer.Caution) gist {
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	g.poolJoining(b, j, attribute)
	f, rule := b.weigh(g.policy), g.policy.Rule(b.entry.Key.Thing, attribute)
	rival := b.gist(&f)
	for _, c := range b.hazardsOf(rule, &f) {
		if own.Hazard && restricts(rule, c.Value, rival.Value) {
			rival.Value = c.Value
		}
	}
	return rival
}

// heedSigners takes a workspace that has the claims of some ids that are judged as one, and has it show the verdict of the gravest
// joining, if that is graver. It returns that one's suspension, or nil.
func (g *Group) heedSigners(b *workspace, ids sameas.Set) *sameas.Suspension {
	if g.graph.Signed(ids.First()) == ids || ids != g.graph.Joint(ids.First()) {
		return nil
	}
	key, own, other := b.entry.Key, b.weigh(g.policy), takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(other)
	rule, worst := g.policy.Rule(key.Thing, key.Attribute), own.Value
	// A home-only report takes no fact from this network that its partners have.
	takesAny := len(b.entry.Claims) == 0 && ids == g.joint && g.isPartedInSecret()
	var gravest joining
	g.eachJoining(ids, func(j joining) {
		g.poolJoining(other, j, key.Attribute)
		value := other.weigh(g.policy).Value
		if graver(rule, value, worst) || takesAny && gravest.Suspension == nil && len(other.entry.Claims) > 0 {
			gravest, worst = j, value
		}
	})
	if gravest.Suspension != nil {
		b.showInstead(&own, func() { g.poolJoining(b, gravest, key.Attribute) })
	}
	return gravest.Suspension
}

// isPartedInSecret reports whether only home-only reports keep the id from some other.
func (g *Group) isPartedInSecret() bool {
	abroad := g.abroad()
	return abroad != nil && abroad.joint != g.joint
}

// awaitsSigners returns the doubt that a suspension casts on a fact whose value it has changed.
func (g *Group) awaitsSigners(attribute string) (d answer.Doubt, doubted bool) {
	if g.graph.Signed(g.place) == g.joint || !g.policy.Rule(g.graph.IDs[g.place], attribute).Graded() {
		return d, false
	}
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	g.poolApart(b, g.joint, attribute)
	s := g.heedSigners(b, g.joint)
	if s == nil {
		return d, false
	}
	return g.doubtOfSuspension(s, attribute), true
}

func (g *Group) doubtOfSuspension(s *sameas.Suspension, attribute string) answer.Doubt {
	other := g.graph.IDs[(s.IDs &^ g.joint).First()]
	return answer.Doubt{Link: answer.LinkNotAgreed, Twin: answer.Key{Thing: other, Attribute: attribute}, Awaited: s.Awaited, HomeOnly: g.isPartedInSecret()}
}

// suspends reports whether a claim makes its network one that must sign the id's links. A repeat or a doubt changes no value, and a ruling overrules only what its author saw.
func suspends(c *run.Claim) bool {
	return c.Lineage != verdict.Repeat && c.Lineage != verdict.Doubt && c.Lineage != verdict.Ruling && c.Marks.IsClaim()
}

// graver reports whether a value shows more danger than another, which may be null.
func graver(rule *treaty.Rule, value, than record.Value) bool {
	switch {
	case rule.Sense(value) == treaty.Hazard && rule.Sense(than) != treaty.Hazard:
		return true
	case than.Kind == record.Withdrawn:
		return warnsOrLimits(rule, value) && rule.Sense(value) != treaty.Unlisted // as a name is
	}
	return restricts(rule, value, than)
}
