package picture

import (
	"iter"
	"slices"
	"strings"

	"example.org/entente/internal/base/freelist"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A Group is one id, and all that it leads to by links or by spelling. Every read of such an id is
// answered by its Group: a read of one thing directly, and a list from the mirror.
type Group struct {
	all     *Members
	policy  *verdict.Policy
	graph   sameas.Graph
	members []*Member  // by place in the graph
	place   int        // of the id
	joint   sameas.Set // the ids that are judged as one with it
	rivals  []rival    // those that have been judged
}

// poolingBenches are kept apart from the others, since decoding a run into a bench's claims does not clear their Under.
var poolingBenches freelist.List[bench]

// pool lays on a bench the claims of some ids on an attribute, and reports whether there are any.
func (g *Group) pool(b *bench, ids sameas.Set, attribute string) bool {
	e := &b.entry
	e.Reset(run.Key{Thing: g.graph.IDs[ids.First()], Attribute: attribute, Fact: true})
	b.things = g.graph.IDs
	for place := range ids.All {
		facts := g.members[place].Facts
		if at, held := facts.find(attribute); held {
			from := len(e.Claims)
			for e.Claims = append(e.Claims, facts[at].Claims...); from < len(e.Claims); from++ {
				e.Claims[from].Under = uint8(place)
			}
		}
	}
	g.policy.Pool(len(e.Claims), func(i int) *verdict.Claim { return &e.Claims[i].Claim })
	return len(e.Claims) > 0
}

// attributes returns those of some ids, in order.
func (g *Group) attributes(ids sameas.Set) (attributes []string) {
	for place := range ids.All {
		for _, e := range g.members[place].Facts {
			attributes = append(attributes, e.Key.Attribute)
		}
	}
	slices.Sort(attributes)
	return slices.Compact(attributes)
}

// choice returns where some ids are: at the place of the first that has one.
func (g *Group) choice(ids sameas.Set) (c choice) {
	for place := range ids.All {
		m := g.members[place]
		if !c.shown.Known() {
			c.shown = m.Place
		}
		if !c.shared.Known() {
			c.shared = m.SharedPlace
		}
	}
	return c
}

func (g *Group) idsOf(set sameas.Set) (ids []string) {
	for place := range set.All {
		ids = append(ids, strings.Clone(g.graph.IDs[place]))
	}
	return ids
}

// SameAs returns the other ids that are judged as one with this.
func (g *Group) SameAs() []string { return g.idsOf(g.joint &^ sameas.Only(g.place)) }

// Linked returns this id and all that its links lead to, agreed or not.
func (g *Group) Linked() []string { return g.idsOf(g.graph.Linked(g.place)) }

// Pairs returns what stands of the statements under this id.
func (g *Group) Pairs() []sameas.Pair { return g.graph.Pairs(g.place, g.all.Node) }

// Twins returns the held names that are spelt like this id's, and like an attribute of its own.
func (g *Group) Twins(attribute string) (twins []answer.Key) {
	id := g.graph.IDs[g.place]
	for _, other := range slices.Sorted(slices.Values(g.all.Reach(id, false)[1:])) {
		if len(g.all.byID[other].Reporters) > 0 && record.FoldThing(other) == record.FoldThing(id) {
			twins = append(twins, answer.Key{Thing: other, Attribute: attribute})
		}
	}
	for _, other := range g.attributes(sameas.Only(g.place)) {
		if other != attribute && record.Fold(other) == record.Fold(attribute) && attribute != "" {
			twins = append(twins, answer.Key{Thing: id, Attribute: strings.Clone(other)})
		}
	}
	return twins
}

// Attributes returns those on which the id has a verdict, in order.
func (g *Group) Attributes() []string { return g.attributes(g.joint) }

// Verdicts is Partition.Thing for those of some attributes on which the id has a verdict. They do not heed its Doubts.
func (g *Group) Verdicts(attributes []string, inputs Span) (verdicts []answer.Verdict) {
	b := takeFrom(&poolingBenches)
	defer poolingBenches.GiveBack(b)
	place, others := g.choice(g.joint), g.SameAs()
	for _, attribute := range attributes {
		if g.pool(b, g.joint, attribute) {
			v := agedAt(g.policy, timeline.Present{Now: g.all.now, Order: g.policy.Order}, b.explain(g.policy, inputs))
			v.Thing, v.SameAs = g.graph.IDs[g.place], others
			if place.situate(&v.Summary); v.Rank > 0 {
				v.Case = v.CaseID().String()
			}
			verdicts = append(verdicts, v)
		}
	}
	if len(verdicts) > 0 {
		verdicts[0].Geometry = place.shown.Shape
	}
	return verdicts
}

// Differences yields the outcomes of each of the id's facts, in this group and in another.
func (g *Group) Differences(after *Group) iter.Seq[answer.Difference] {
	return func(yield func(answer.Difference) bool) {
		for _, attribute := range slices.Compact(slices.Sorted(slices.Values(append(g.Attributes(), after.Attributes()...)))) {
			key := answer.Key{Thing: g.graph.IDs[g.place], Attribute: strings.Clone(attribute)}
			if !yield(answer.Difference{Key: key, Now: g.outcome(attribute), Draft: after.outcome(attribute)}) {
				return
			}
		}
	}
}

func (g *Group) outcome(attribute string) answer.Outcome {
	verdicts := g.Verdicts([]string{attribute}, Span{Limit: 1})
	if len(verdicts) == 0 {
		return answer.Outcome{Status: verdict.Unknown.String(), Value: goneRow.value, Rule: verdict.NoEvidence.String()}
	}
	g.Heed(&verdicts[0])
	return verdicts[0].Outcome()
}

// Opened returns the id's facts that show less danger in another group than in this one.
func (g *Group) Opened(after *Group) (opened []answer.Difference) {
	had := g.Attributes()
	for d := range g.Differences(after) {
		now, then := d.Now, d.Draft
		if _, own := slices.BinarySearch(had, d.Attribute); own && (now.Hazard && !then.Hazard || !now.Clear && then.Clear || now.Queued && !then.Queued && !then.Hazard) {
			opened = append(opened, d)
		}
	}
	return opened
}
