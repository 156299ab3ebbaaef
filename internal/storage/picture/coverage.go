package picture

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
)

// coverage returns nil for an id that totals count as they would with no links or parts.
func (g *Group) coverage(b *workspace) *sameas.Coverage {
	signed := g.graph.Signed(g.place)
	earlier := sameas.Only(g.joint.First()) - 1
	proposed := g.graph.Proposed(g.joint) & earlier &^ signed
	if signed == g.joint && proposed == 0 && !slices.ContainsFunc(g.relatives(), func(r relative) bool { return r.Linked }) {
		return nil
	}
	c := &sameas.Coverage{HomeOnly: g.isPartedInSecret()}
	for _, attribute := range g.Attributes() {
		if g.poolAlone(b, g.joint, attribute); len(b.entry.Claims) == 0 {
			continue
		}
		folded := record.Fold(attribute)
		if c.Own = append(c.Own, folded); (g.relatives() != nil || signed != g.joint) && b.weigh(g.policy).Hazard {
			c.Hazards = append(c.Hazards, folded)
		}
		if signed != g.joint || g.anyHas(b, proposed, attribute) {
			c.Unsettled = append(c.Unsettled, folded)
		}
	}
	countedElsewhere := func(attribute string, hazard bool) {
		folded := record.Fold(attribute)
		if c.InParts = append(c.InParts, folded); hazard {
			c.Hazards = slices.DeleteFunc(c.Hazards, func(own string) bool { return own == folded })
		}
	}
	instead := g.countedInstead(b, signed)
	for _, attribute := range g.attributes(signed) {
		if g.anyHas(b, instead, attribute) {
			countedElsewhere(attribute, g.anyShowsHazard(b, instead, attribute))
		}
	}
	for _, r := range g.relatives() {
		isWholeToo := func(other relative) bool { return !other.IsPart && other.ID == r.ID } // so it shows this one's hazard
		for i := 0; r.Counted && i < len(r.facts); i++ {
			countedElsewhere(r.facts[i].attribute, r.facts[i].Hazard || c.Hazards != nil && slices.ContainsFunc(g.relatives(), isWholeToo))
			c.HomeOnly = c.HomeOnly || r.facts[i].HomeOnly
		}
	}
	slices.Sort(c.InParts)
	c.InParts = slices.Compact(c.InParts)
	return c
}

// countedInstead returns those ids of a suspension that totals would rather count than this one. Of equals they count the first.
func (g *Group) countedInstead(b *workspace, signed sameas.Set) (instead sameas.Set) {
	if signed == g.joint {
		return 0
	}
	own := g.worth(b, signed, g.joint)
	for place := range (signed &^ g.joint).All {
		if other := g.graph.Joint(place); place == other.First() && g.graph.Signed(place) == signed && slices.Compare(g.worth(b, signed, other), own) > 0 {
			instead |= other
		}
	}
	return instead
}

// worth ranks some ids of a suspension: by whether they have its place, then by their hazards, then by their facts that signers report, and then the first highest.
func (g *Group) worth(b *workspace, signed, ids sameas.Set) []int {
	var hazards, facts int
	for _, attribute := range g.attributes(signed) {
		hazards += int(mark(g.anyShowsHazard(b, ids, attribute), 1))
		facts += int(mark(g.anyHas(b, ids, attribute) && g.signersReport(b, signed, attribute), 1))
	}
	return []int{int(mark(g.choice(ids).shown == g.choice(signed).shown, 1)), hazards, facts, -ids.First()}
}

// anyShowsHazard reports whether one of some ids has a hazard on an attribute, and not only a relative's.
func (g *Group) anyShowsHazard(b *workspace, ids sameas.Set, attribute string) bool {
	for place := range ids.All {
		if g.poolAlone(b, g.graph.Joint(place), attribute); len(b.entry.Claims) > 0 && b.weigh(g.policy).Hazard {
			return true
		}
	}
	return false
}

// signersReport reports whether a suspension's ids have claims on an attribute besides those of the awaited members.
func (g *Group) signersReport(b *workspace, signed sameas.Set, attribute string) bool {
	for s := range g.graph.Suspensions(signed) {
		if g.poolJoining(b, joining{s, true}, attribute); len(b.entry.Claims) > 0 {
			return true
		}
	}
	return false
}

// anyHas reports whether one of some ids has a fact on an attribute, and not only a relative's.
func (g *Group) anyHas(b *workspace, ids sameas.Set, attribute string) bool {
	for place := range ids.All {
		if g.poolAlone(b, g.graph.Joint(place), attribute); len(b.entry.Claims) > 0 {
			return true
		}
	}
	return false
}

// Coverage returns that of the row's thing, or nil.
func (r Row) Coverage() *sameas.Coverage { return r.view.memoOf(r.key.Thing).Coverage }
