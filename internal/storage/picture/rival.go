package picture

import (
	"cmp"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A fact's rivals are the other verdicts that may be the truth about it: that on each twin, on each id whose
// link is not agreed, and on the ids together if such links were right. It is in doubt while one shows more danger.

type rival struct {
	ids       sameas.Set
	attribute string
	gist
}

// A gist is what a doubt needs of a rival.
type gist struct {
	answer.Caution
	settled, queued bool
	unsafe          bool // see Row.Unsafe
	incomplete      bool // a summary lacks something that could change it
}

// A settling is a ruling that settles a fact.
type settling struct {
	id      record.ID
	place   uint8
	weighed []record.ID
	cites   string
}

func (b *workspace) gist(f *finding) gist {
	return gist{Caution: f.caution(), settled: f.Status == verdict.Settled, queued: f.Rank > 0, unsafe: leavesRoom(f.Concern), incomplete: f.Reasons&verdict.ReasonIncompleteSummary != 0}
}

func (b *workspace) settlings(f *finding) (rulings []settling) {
	for i := 0; f.Rule == verdict.Ruled && i < len(b.deciding()); i++ {
		if c := &b.entry.Claims[i]; f.Inputs[i].Role == verdict.RoleRuling {
			weighed, _ := record.Weighed(c.Ref)
			rulings = append(rulings, settling{b.id(i), c.Place(), weighed, c.Extra.Cites})
		}
	}
	return rulings
}

// eachRival visits the ids and the attribute of each rival of a fact.
func (g *Group) eachRival(attribute string, visit func(ids sameas.Set, attribute string)) {
	folded := record.FoldName(attribute)
	for place, m := range g.members {
		ids := g.graph.Joint(place)
		_, held := m.Facts.find(folded)
		if (held || ids.First() == place && len(g.formerly(ids, false)) > 0) && (ids != g.joint || folded != attribute) { // an id may have only what former ones lend it
			visit(ids, folded)
		}
		for _, other := range m.oddAttributes[folded] {
			if ids != g.joint || other != attribute {
				visit(ids, other)
			}
		}
	}
}

// rival judges some ids together on an attribute that one of them has.
func (g *Group) rival(ids sameas.Set, attribute string) gist {
	const remembered = 64
	for _, r := range g.rivals {
		if r.ids == ids && r.attribute == attribute {
			return r.gist
		}
	}
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	g.pool(b, ids, attribute)
	s, place := b.gist(new(b.weigh(g.policy))), g.choice(ids)
	if s.HomeOnly = s.HomeOnly || place.shown != place.shared; len(g.rivals) < remembered {
		g.rivals = append(g.rivals, rival{ids, attribute, s})
	}
	return s
}

// weighed reports whether each ruling that settles a fact names every input of a rival. Their authors have then seen them.
func (g *Group) weighed(rulings []settling, ids sameas.Set, attribute string) bool {
	if len(rulings) == 0 {
		return false
	}
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	g.pool(b, ids, attribute)
	inputs := b.weigh(g.policy).Inputs
	for _, ruling := range rulings {
		named := make(map[record.ID]bool, len(ruling.weighed))
		for _, id := range ruling.weighed {
			named[id] = true
		}
		for _, alike := range rulings {
			named[alike.id] = true
		}
		for i := range b.entry.Claims {
			if inputs[i].Role.IsInput() && (b.entry.Claims[i].Marks != 0 || !named[b.id(i)]) {
				return false
			}
		}
	}
	return true
}

// threatens reports whether a rival shows more danger than a fact.
func threatens(rule *treaty.Rule, rival *gist, own answer.Caution) bool {
	switch {
	case own.Hazard:
		return restricts(rule, rival.Value, own.Value)
	case rival.Hazard, own.Rank == 0 && restricts(rule, rival.Value, own.Value):
		return true
	case own.Clear:
		return rival.queued || !rival.Clear && rival.settled
	}
	return own.Rank == 0 && rule.Sense(own.Value) == treaty.Clear && (rival.queued || rule.Sense(rival.Value).Warns())
}

// restricts reports whether one value is more cautious than another, by more than the tolerance. Nothing is known to be more cautious than an unlisted word.
func restricts(rule *treaty.Rule, value, than record.Value) bool {
	return value.Kind != record.Withdrawn && rule.Sense(than) != treaty.Unlisted && rule.RestrictsMore(new(rule.Read(value)), new(rule.Read(than)))
}

// doubt returns what the rest of the group holds against a verdict of this id's.
func (g *Group) doubt(attribute string, own answer.Caution, rulings []settling) (d answer.Doubt, doubted bool) {
	id := g.graph.IDs[g.place]
	rank := func() int { return verdict.RankOfDanger(g.policy.Treaty, record.FoldKind(record.KindOf(id))) }
	if g.mayHaveSplitRulings(attribute) {
		return answer.Doubt{Summary: true, Link: answer.LinkSplit, Rank: rank()}, true
	} else if d, doubted = g.awaitsRecords(attribute); doubted {
		d.Rank = rank()
		return d, true
	} else if g.mayHaveEchoes(attribute) {
		return answer.Doubt{Summary: true, Link: answer.LinkWhole, Rank: rank()}, true
	}
	rule := func() *treaty.Rule { return g.policy.Rule(record.FoldThing(id), attribute) }
	best := 0 // a shareable rival comes first, so that a partner is told of it, and then a hazard
	take := func(homeOnly, hazard bool, doubt answer.Doubt) {
		if n := 1 + int(mark(!homeOnly, 2)|mark(hazard, 1)); n > best || n == best && doubt.Summary && !d.Summary {
			best, d = n, doubt
			d.HomeOnly = homeOnly
		}
	}
	consider := func(rival gist, doubt answer.Doubt) {
		if threatens(rule(), &rival, own) {
			take(rival.HomeOnly, rival.Hazard, doubt)
		}
	}
	considerRival := func(ids sameas.Set, attribute string, doubt answer.Doubt) {
		rival := g.rival(ids, attribute)
		if rival.incomplete {
			take(rival.HomeOnly, true, answer.Doubt{Summary: true, Twin: doubt.Twin})
		}
		// A summary does not say which of its entries a ruling has weighed, or on which ids it was made.
		doubt.Summary = (len(rulings) > 0 || doubt.Link == answer.LinkByTreaty) && g.restsOnSummary(g.graph.Joint(ids.First())|ids|g.joint, attribute)
		if doubt.Link == answer.LinkByTreaty && own.Value.Kind == record.Withdrawn && (rival.queued || warnsOrLimits(rule(), rival.Value)) {
			take(rival.HomeOnly, rival.Hazard, doubt) // the joining has let a withdrawal take its value away
		}
		consider(rival, doubt)
		if without, split := g.withoutSplitRulings(ids, attribute, own.Value); split {
			consider(without, doubt)
		}
	}
	if suspended, raised := g.awaitsSigners(attribute); raised {
		take(suspended.HomeOnly, true, suspended)
	}
	// A ruling on ids that have since been parted ends no warning.
	rulings = slices.DeleteFunc(rulings, func(r settling) bool { return g.hasSplitSince(r.place, r.cites) })
	var unweighed sameas.Set
	g.eachRival(attribute, func(ids sameas.Set, other string) {
		if !g.weighed(rulings, ids, other) {
			if considerRival(ids, other, g.doubtOf(ids, other)); other == attribute {
				unweighed |= ids
			}
		}
	})
	if unweighed != 0 {
		for _, ids := range g.graph.Proposals(g.place) {
			if ids &= unweighed; ids != 0 {
				considerRival(ids|g.joint, attribute, g.doubtOf(ids, attribute))
			}
		}
	}
	if unweighed != 0 {
		g.eachJoining(g.joint, func(j joining) {
			rival, doubt := g.gistOfJoining(j, attribute, own), g.doubtOfSuspension(j.Suspension, attribute)
			if rival.HomeOnly = rival.HomeOnly || doubt.HomeOnly; rival.incomplete {
				take(rival.HomeOnly, true, answer.Doubt{Summary: true, Twin: doubt.Twin})
			}
			consider(rival, doubt)
		})
	}
	for _, s := range g.graph.EndedSuspensions() {
		if s.IDs.Has(g.place) && len(rulings) == 0 {
			doubt := answer.Doubt{Link: answer.LinkByTreaty, Twin: answer.Key{Thing: g.graph.IDs[s.IDs.First()], Attribute: attribute}, Summary: g.restsOnSummary(s.IDs, attribute)}
			consider(g.gistOfJoining(joining{&s, true}, attribute, own), doubt)
		}
	}
	for place := range g.members {
		apart := func(r settling) bool {
			return int(r.place) != place && !slices.Contains(ruledWith(r.cites), g.graph.IDs[place])
		}
		if ids := g.graph.Firm(place); ids != g.graph.Joint(place) && ids.First() == place && (g.joint.Has(place) && slices.ContainsFunc(rulings, apart) || !g.weighed(rulings, ids, attribute)) {
			considerRival(ids, attribute, answer.Doubt{Link: answer.LinkByTreaty, Twin: answer.Key{Thing: g.graph.IDs[place], Attribute: attribute}})
		}
	}
	if without, split := g.withoutSplitRulings(g.joint, attribute, own.Value); split && len(rulings) == 0 {
		if own.Hazard && without.queued && without.Value.Kind == record.Withdrawn { // as when its own reports have been revoked
			take(without.HomeOnly, false, answer.Doubt{Link: answer.LinkSplit})
		}
		without.queued = without.queued || !without.settled
		consider(without, answer.Doubt{Link: answer.LinkSplit})
	}
	g.eachRelativeFact(attribute, func(r *relative, f *relativeFact) {
		if r.group.weighed(rulings, r.group.joint, f.attribute) {
			return
		}
		doubt := r.doubtOf(f)
		doubt.Summary = len(rulings) > 0 && (g.restsOnSummary(g.joint, attribute) || r.group.restsOnSummary(r.group.joint, f.attribute))
		consider(f.beside(rule(), own), doubt)
	})
	if own.Value.Kind == record.Withdrawn && g.mayHideHazard(attribute) {
		take(false, false, answer.Doubt{Link: answer.LinkTooMany})
	} else if g.IsCutShort() {
		consider(gist{queued: true}, answer.Doubt{Link: answer.LinkTooMany})
	} else if g.hasUnread() || g.family.unread {
		consider(gist{queued: true}, answer.Doubt{Link: answer.LinkUnread})
	}
	if best > 0 {
		d.Rank = rank()
	}
	return d, best > 0
}

func (g *Group) restsOnSummary(ids sameas.Set, attribute string) bool {
	for place := range ids.All {
		if slices.ContainsFunc(g.members[place].Facts.on(attribute), func(c run.Claim) bool { return c.Marks != 0 }) {
			return true
		}
	}
	return false
}

func (g *Group) doubtOf(ids sameas.Set, attribute string) (d answer.Doubt) {
	if d.Twin = (answer.Key{Thing: g.graph.IDs[ids.First()], Attribute: attribute}); ids != g.joint && g.graph.Linked(g.place)&ids != 0 {
		d.Link = answer.LinkNotAgreed
	}
	return d
}

// RivalInputs returns the inputs of a fact's twins, of the ids that may be its own, and of its parts and wholes, for a ruling to name.
func (g *Group) RivalInputs(attribute string, most int) (inputs []answer.Input) {
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	g.eachRival(attribute, func(ids sameas.Set, other string) {
		if g.pool(b, ids, other) {
			inputs = append(inputs, b.explain(g.policy, Span{Limit: most}).Inputs...)
		}
	})
	g.eachRelativeFact(attribute, func(r *relative, f *relativeFact) {
		r.group.pool(b, r.group.joint, f.attribute)
		inputs = append(inputs, b.explain(g.policy, Span{Limit: most}).Inputs...)
	})
	slices.SortStableFunc(inputs, func(a, b answer.Input) int { return cmp.Compare(a.Thing, b.Thing) })
	return inputs
}
