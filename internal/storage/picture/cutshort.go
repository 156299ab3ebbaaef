package picture

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// An id that leads to more than are followed may have any hazard, so it is queued even if it has no report.

// statusAttribute is that on which such an id is always queued.
const statusAttribute = "status"

// IsCutShort reports whether some id that bears on this one has been left out.
func (g *Group) IsCutShort() bool {
	g.relatives()
	return g.graph.Oversize || g.kinCutShort || g.family.tooMany
}

// mayHideHazard reports whether the id is cut short, and must have a fact on an attribute: its status, and each one
// that the treaty names, if a hazard or a limit could be said of it and some id in reach has it.
func (g *Group) mayHideHazard(attribute string) bool {
	if g.isRelative || !g.IsCutShort() || !slices.ContainsFunc(g.members[g.place].node.Statements, func(s sameas.Statement) bool { return s.Says != sameas.Apart }) {
		return false
	} else if attribute == statusAttribute {
		return true
	}
	rule := g.policy.Rule(g.graph.IDs[g.place], attribute)
	if g.policy.Treaty == nil || g.policy.Treaty.Rules[attribute] == nil || rule.HazardAt == nil && !rule.HasLimits() {
		return false
	}
	for m := range g.allKin {
		if m.Facts.on(attribute) != nil {
			return true
		}
	}
	return false
}

// mayLackHazard reports whether a relative's fact rests on a summary that lacks something, which may be a hazard that would pass to the id.
func (g *Group) mayLackHazard(attribute string) (lacks bool) {
	g.eachRelativeFact(attribute, func(r *relative, f *relativeFact) {
		lacks = lacks || r.Linked && f.incomplete && f.attribute == attribute
	})
	return lacks
}

// citeStatement gives a fact that has no claims one input, which decides nothing: the last statement on one of the id's links.
func (g *Group) citeStatement(b *workspace) {
	m := g.all.byID[g.graph.IDs[g.joint.First()]]
	for _, e := range m.Links {
		if words := slices.DeleteFunc(slices.Clone(e.Claims), func(c run.Claim) bool { return c.HomeOnly || !c.Marks.IsClaim() }); len(words) > 0 {
			last := slices.MaxFunc(words, func(x, y run.Claim) int {
				return cmp.Or(cmp.Compare(x.Seq, y.Seq), record.CompareTellers(x.Teller, y.Teller), cmp.Compare(x.Stamp.Era, y.Stamp.Era),
					cmp.Compare(x.Stamp.Latest, y.Stamp.Latest), cmp.Compare(x.Stamp.Earliest, y.Stamp.Earliest), cmp.Compare(x.Reading, y.Reading), cmp.Compare(x.Value.Text, y.Value.Text))
			})
			class, _ := g.policy.Counts(last.Teller)
			b.putAside(last, asideClaim{run.Key{Thing: m.Thing, Attribute: e.Key.Attribute}, verdict.Input{Role: verdict.RoleDoubt, Class: class}})
			return
		}
	}
}
