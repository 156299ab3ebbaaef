package picture

import (
	"slices"

	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A planned closure is an end that a list states. Once in force it would warn the thing's relatives and rivals,
// so until then it bounds their all-clears.

// plans returns the ends that the id's relatives and rivals state for a fact.
func (g *Group) plans(attribute string) (ends []timeline.Instant) {
	g.eachRival(attribute, func(ids sameas.Set, other string) { ends = append(ends, g.endsOf(ids, other)...) })
	for _, r := range g.relatives() {
		for i := range r.facts {
			if f := &r.facts[i]; f.isOn(attribute) {
				ends = append(ends, f.ends...)
			}
		}
	}
	return ends
}

// endsOf returns those that the claims under some ids state, and do not answer.
func (g *Group) endsOf(ids sameas.Set, attribute string) []timeline.Instant {
	stated := false
	for place := range ids.All {
		stated = stated || slices.ContainsFunc(g.members[place].Facts.on(attribute), func(c run.Claim) bool { return c.Until != 0 || c.Lineage == verdict.Ruling })
	}
	if !stated {
		return nil
	}
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	g.poolOwn(b, ids, attribute)
	return b.judge.Ends(g.policy, b.entry.Key.Thing, attribute, b.lay(), b.idOf)
}
