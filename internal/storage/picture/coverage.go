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
		if c.Own = append(c.Own, folded); g.relatives() != nil && b.weigh(g.policy).Hazard {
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
	for _, attribute := range g.attributes(signed) {
		if g.anyHas(b, signed&earlier, attribute) {
			countedElsewhere(attribute, true)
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
