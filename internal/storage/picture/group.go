package picture

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"

	"example.org/entente/internal/base/freelist"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A Group is one id, and all that it leads to by links or by spelling. Every read of such an id is
// answered by its Group: a read of one thing directly, and a list from the rows that it gave.
type Group struct {
	all     *Members
	policy  *verdict.Policy
	graph   sameas.Graph
	members []*Member  // by place in the graph
	place   int        // of the id
	joint   sameas.Set // the ids that are judged as one with it
	rivals  []rival    // those that have been judged

	// The graph's ids and members, and after them those that only former links lead to.
	kinIDs      []string
	kin         []*Member
	kinCutShort bool

	isRelative bool // it is judged for another id, and draws on no relatives of its own
	isAbroad   bool
	asAbroad   *Group // see abroad
	family     family
	receded    bool // see Within
}

// poolingWorkspaces are kept apart from the others, since decoding a run into a workspace's claims does not clear their Under.
var poolingWorkspaces freelist.List[workspace]

// pool lays in a workspace the claims by which some ids are judged on an attribute, and reports whether there are any.
func (g *Group) pool(b *workspace, ids sameas.Set, attribute string) bool {
	if g.poolAlone(b, ids, attribute); ids != g.joint {
		return len(b.entry.Claims) > 0
	}
	if g.borrow(b, attribute); len(b.entry.Claims) == 0 && (g.mayHideHazard(attribute) || g.mayLackHazard(attribute)) {
		g.citeStatement(b)
	}
	return len(b.entry.Claims) > 0
}

// poolShown is pool for the verdict that the id shows. That also has its due time from others' plans, and may be withheld for what it draws from them.
func (g *Group) poolShown(b *workspace, attribute string) bool {
	if !g.pool(b, g.joint, attribute) {
		return false
	}
	b.judge.Plans = g.plans(attribute)
	if abroad := g.abroad(); abroad != nil && (g.relatives() != nil || g.graph.Signed(g.place) != g.joint) {
		other := takeFrom(&poolingWorkspaces)
		defer poolingWorkspaces.GiveBack(other)
		abroad.pool(other, abroad.joint, attribute)
		b.abroad = new(other.weigh(abroad.policy).Value)
	}
	return true
}

// poolAlone is pool, but draws on no part or whole.
func (g *Group) poolAlone(b *workspace, ids sameas.Set, attribute string) {
	g.poolApart(b, ids, attribute)
	g.heedSigners(b, ids)
}

// poolApart is poolAlone, but joins no ids whose link is suspended.
func (g *Group) poolApart(b *workspace, ids sameas.Set, attribute string) {
	g.poolOwn(b, ids, attribute)
	g.inherit(b, ids)
	g.recallWarnings(b, ids)
}

// poolOwn lays in a workspace the claims that were made under some ids.
func (g *Group) poolOwn(b *workspace, ids sameas.Set, attribute string) {
	g.clearWorkspace(b, ids.First(), attribute)
	for place := range ids.All {
		b.addUnder(place, g.claimsUnder(place, attribute)...)
	}
	g.poolTellings(b)
}

func (g *Group) poolTellings(b *workspace) {
	g.policy.Pool(len(b.entry.Claims), func(i int) *verdict.Claim { return &b.entry.Claims[i].Claim })
}

func (g *Group) clearWorkspace(b *workspace, place int, attribute string) {
	b.clear(run.Key{Thing: g.kinIDs[place], Attribute: attribute, Fact: true}, g.kinIDs)
}

func (b *workspace) addUnder(place int, claims ...run.Claim) {
	e, from := &b.entry, len(b.entry.Claims)
	for e.Claims = append(e.Claims, claims...); from < len(e.Claims); from++ {
		e.Claims[from].Under = uint8(place)
	}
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

// choice returns where some ids are.
func (g *Group) choice(ids sameas.Set) choice {
	return choice{
		shown:  g.bestPlace(ids, func(m *Member) (geometry.Place, int) { return m.Place, m.PlaceClass }),
		shared: g.bestPlace(ids, func(m *Member) (geometry.Place, int) { return m.SharedPlace, m.SharedPlaceClass }),
	}
}

// bestPlace returns the first of the highest class, unless that is a point which gives way to another's shape, as it would under one id.
func (g *Group) bestPlace(ids sameas.Set, of func(*Member) (geometry.Place, int)) geometry.Place {
	first := func(fits func(geometry.Place, int) bool) (best geometry.Place, highest int) {
		for i := range ids.All {
			if place, class := of(g.members[i]); place.Known() && (!best.Known() || class > highest) && fits(place, class) {
				best, highest = place, class
			}
		}
		return best, highest
	}
	best, highest := first(func(geometry.Place, int) bool { return true })
	if !best.Known() || best.Shape != "" {
		return best
	}
	around, _ := first(func(place geometry.Place, class int) bool { return givesWay(best, highest, place, class) })
	return cmp.Or(around, best)
}

func (g *Group) idsOf(set sameas.Set) (ids []string) {
	for place := range set.All {
		ids = append(ids, strings.Clone(g.graph.IDs[place]))
	}
	return ids
}

// SameAs returns the other ids that are judged as one with this.
func (g *Group) SameAs() []string { return g.idsOf(g.joint &^ sameas.Only(g.place)) }

// Linked returns this id and all that its links lead to, agreed or not. If it has a ruling from an id that it has been parted from, those of former links follow.
// Last come those of its parts and wholes, and the other parts of a whole whose repeat may be of theirs.
func (g *Group) Linked() []string {
	linked := g.graph.Linked(g.place)
	ids := g.idsOf(linked)
	if slices.ContainsFunc(g.Attributes(), func(attribute string) bool { return g.rulingsOver(linked, attribute) != nil }) {
		for _, place := range g.formerly(g.joint, false) {
			if !linked.Has(place) {
				ids = append(ids, strings.Clone(g.kinIDs[place]))
			}
		}
	}
	add := func(more []string) {
		for _, id := range more {
			if g.all.byID[id] != nil && !slices.Contains(ids, id) {
				ids = append(ids, strings.Clone(id))
			}
		}
	}
	for _, r := range g.relatives() {
		if r.Linked {
			add(r.group.Linked())
		}
	}
	for _, r := range g.relatives() {
		if r.Linked && !r.IsPart && slices.ContainsFunc(r.group.members, func(m *Member) bool { return m.node.Retells }) {
			add(sameas.Related(r.ID, g.all.Node))
		}
	}
	return ids
}

// Pairs returns what stands of the statements under this id.
func (g *Group) Pairs() []sameas.Pair { return g.graph.Pairs(g.place, g.all.Node) }

// Twins returns the held names that are spelt like this id's, and like an attribute of its own.
func (g *Group) Twins(attribute string) (twins []answer.Key) {
	id := g.graph.IDs[g.place]
	for _, other := range slices.Sorted(slices.Values(g.all.Reach(id, false)[1:])) {
		if m := g.all.byID[other]; len(m.Reporters)+len(m.Facts) > 0 && record.FoldThing(other) == record.FoldThing(id) {
			twins = append(twins, answer.Key{Thing: other, Attribute: attribute})
		}
	}
	for _, other := range g.attributes(sameas.Only(g.place)) {
		if other != attribute && record.FoldName(other) == record.FoldName(attribute) && attribute != "" {
			twins = append(twins, answer.Key{Thing: id, Attribute: strings.Clone(other)})
		}
	}
	return twins
}

// Attributes returns those on which the id has a verdict, in order.
func (g *Group) Attributes() []string {
	attributes := g.attributes(g.joint)
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	if g.relatives(); g.family.echoes != nil {
		attributes = slices.DeleteFunc(attributes, func(attribute string) bool { return !g.pool(b, g.joint, attribute) })
	}
	if at, own := slices.BinarySearch(attributes, statusAttribute); !own && g.mayHideHazard(statusAttribute) {
		attributes = slices.Insert(attributes, at, statusAttribute)
	}
	var lacked []string
	for m := range g.allKin {
		for _, e := range m.Facts {
			if at, own := slices.BinarySearch(attributes, e.Key.Attribute); own || slices.Contains(lacked, e.Key.Attribute) {
				continue
			} else if g.pool(b, g.joint, e.Key.Attribute) {
				attributes = slices.Insert(attributes, at, e.Key.Attribute)
			} else if len(lacked) < sameas.MaxRelatives {
				lacked = append(lacked, e.Key.Attribute)
			}
		}
	}
	return attributes
}

// Verdicts is Partition.Thing for those of some attributes on which the id has a verdict. They do not heed its Doubts.
func (g *Group) Verdicts(attributes []string, inputs Span) (verdicts []answer.Verdict) {
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	place, others := g.choice(g.joint), g.SameAs()
	for _, attribute := range attributes {
		if g.poolShown(b, attribute) {
			done := g.withSkipped(b)
			v := agedAt(g.policy, timeline.Present{Now: g.all.now, Order: g.policy.Order}, b.explain(g.policy, inputs))
			done()
			v.Explain(summaryCaveats(v.FromSummary, g.hasOtherPolicy()))
			v.Thing, v.SameAs = g.graph.IDs[g.place], others
			g.explainLender(b, &v)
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

// Opened returns the id's facts that show less danger in another group than in this one, or will once a relative's hazard has ended.
func (g *Group) Opened(after *Group) []answer.Difference {
	opened := g.openedAsShown(after)
	if g.relatives() == nil && after.relatives() == nil {
		return opened
	}
	for _, d := range g.withoutRelatives().openedAsShown(after.withoutRelatives()) {
		if g.eases(d) && !slices.ContainsFunc(opened, func(listed answer.Difference) bool { return listed.Key == d.Key }) {
			opened = append(opened, d)
		}
	}
	return opened
}

// eases reports whether a fact's value becomes less cautious.
func (g *Group) eases(d answer.Difference) bool {
	rule, now, then := g.policy.Rule(d.Thing, d.Attribute), d.Now, d.Draft
	return restricts(rule, now.Value, then.Value) || then.Value.Kind == record.Withdrawn && warnsOrLimits(rule, now.Value) || now.Hazard && !then.Hazard
}

func (g *Group) openedAsShown(after *Group) (opened []answer.Difference) {
	had := g.Attributes()
	for d := range g.Differences(after) {
		now, then := d.Now, d.Draft
		if _, own := slices.BinarySearch(had, d.Attribute); own && (g.eases(d) || !now.Clear && then.Clear || now.Queued && !then.Queued && !then.Hazard) {
			opened = append(opened, d)
		}
	}
	return opened
}

// Lifted returns, in order, the ids of those inputs of a fact that would speak against another value: all that differ from it and may be more cautious.
func (g *Group) Lifted(attribute string, value record.Value) (ids []record.ID) {
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	g.pool(b, g.joint, attribute)
	rule := g.policy.Rule(g.graph.IDs[g.place], attribute)
	shown := rule.Read(value)
	for i, in := range b.weigh(g.policy).Inputs {
		said := rule.Read(b.entry.Claims[i].Value)
		if in.Role.IsInput() && !rule.Agrees(&said, &shown) && (said.Sense == treaty.Unlisted || !rule.Graded() || rule.Lifts(value, said.Value)) {
			ids = append(ids, b.id(i))
		}
	}
	slices.SortFunc(ids, func(x, y record.ID) int { return bytes.Compare(x[:], y[:]) })
	return ids
}
