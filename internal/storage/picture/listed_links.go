package picture

import (
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
)

// Widen adds to what a feed says of one of the id's facts all that bears on it from under the agreed ids:
// the lists of the same body, and the rulings that have passed their ends.
func (g *Group) Widen(ask Recall, f *answer.Listed) {
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	r := newFeedRecall(ask, g.policy, b)
	r.rule = g.policy.Rule(f.Thing, f.Attribute)
	for place := range (g.joint &^ sameas.Only(g.place)).All {
		if !g.pool(b, sameas.Only(place), f.Attribute) {
			continue
		}
		r.findLapsed(f, f.Standing)
		other := answer.Listed{Siblings: f.Siblings, Left: f.Left}
		r.judgeFact(&other)
		f.Siblings, f.Left = other.Siblings, other.Left
		for _, l := range other.Standing { // the feed itself may list the thing twice
			if !l.HasGone() && l.Value.Kind != record.Withdrawn && !slices.Contains(f.Siblings, l.Value) {
				f.Siblings = append(f.Siblings, l.Value)
			}
		}
	}
}
