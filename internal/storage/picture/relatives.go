package picture

import (
	"cmp"
	"fmt"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A whole and its parts are each judged by themselves. The whole then shows the verdict of a part that has a graver hazard, and each warns
// the other. What has passed down to a part passes up to its other wholes. What has passed up never passes down, so parts do not warn each other.

type family struct {
	known           bool
	relatives       []relative
	tooMany, unread bool
	echoes          *echoSieve // nil if it has no relatives
}

// A relative's Group has no relatives of its own.
type relative struct {
	sameas.Relative
	group *Group
	facts []relativeFact
}

// A relativeFact is a relative's own verdict, which has heeded its doubts.
type relativeFact struct {
	attribute string
	gist
	warnings []run.Claim  // see hazardsOf
	worst    record.Value // the gravest of those and of its value, if that is a hazard; or null
	rulings  []settling
	ends     []timeline.Instant
	stopped  bool // it would pass through a shared part, and does not warn that
}

// relatives judges them at first use.
func (g *Group) relatives() []relative {
	if g.family.known {
		return g.family.relatives
	} else if g.family.known = true; !g.graph.HasRelatives() {
		return nil
	}
	member := func(id string) *Member {
		if g.all.byID[id] == nil {
			return nil
		}
		return g.all.seen(id, g.isAbroad)
	}
	node := func(id string) *sameas.Node {
		if m := member(id); m != nil {
			return &m.node
		}
		return nil
	}
	found := sameas.FamilyOf(g.graph.IDs[g.place], node)
	g.family.tooMany, g.family.unread, g.family.echoes = found.TooMany, found.Unread, &echoSieve{g.policy, member, node, map[run.Key][]run.Claim{}, map[run.Key]bool{}}
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	for _, one := range found.Relatives {
		r := relative{Relative: one, group: &Group{policy: g.policy, isRelative: true, family: family{known: true, echoes: g.family.echoes}}}
		r.group.gather(g.all, one.ID, func(id string) *Member { return member(id).seenByOthers() })
		for _, attribute := range r.group.Attributes() {
			f := r.judge(b, attribute)
			f.stopped = r.Through != nil && !slices.ContainsFunc(g.family.relatives, func(part relative) bool {
				return slices.Contains(r.Through, part.ID) && r.warnsPart(&f, &part)
			})
			r.facts = append(r.facts, f)
		}
		g.family.tooMany, g.family.unread = g.family.tooMany || r.group.IsCutShort(), g.family.unread || r.group.hasUnread()
		g.family.relatives = append(g.family.relatives, r)
	}
	return g.family.relatives
}

func (r *relative) judge(b *workspace, attribute string) relativeFact {
	r.group.pool(b, r.group.joint, attribute)
	f := b.weigh(r.group.policy)
	rule := r.group.policy.Rule(r.ID, attribute)
	own := relativeFact{attribute: attribute, gist: b.gist(&f), warnings: b.hazardsOf(rule, &f), rulings: b.settlings(&f), ends: r.group.endsOf(r.group.joint, attribute)}
	own.worst = own.hazard()
	for _, c := range own.warnings {
		if own.worst.Kind == record.Withdrawn || own.queued && restricts(rule, c.Value, own.worst) {
			own.worst = c.Value
		}
	}
	if d, doubted := r.group.doubt(attribute, own.Caution, b.settlings(&f)); doubted {
		own.Caution, own.queued, own.incomplete = d.Raise(own.Caution), true, own.incomplete || d.Summary
	}
	return own
}

// isOn reports whether the fact's attribute is spelt like one.
func (f *relativeFact) isOn(attribute string) bool {
	return f.attribute == attribute || record.FoldName(f.attribute) == record.FoldName(attribute)
}

// warnsPart reports whether a whole's fact keeps one of its parts from being clear, or gives it a hazard.
func (r *relative) warnsPart(f *relativeFact, part *relative) bool {
	rule := r.group.policy.Rule(r.ID, f.attribute)
	at := slices.IndexFunc(part.facts, func(own relativeFact) bool { return own.isOn(f.attribute) })
	if at < 0 || part.facts[at].Value.Kind == record.Withdrawn {
		return f.worst.Kind != record.Withdrawn || f.incomplete
	}
	own := &part.facts[at]
	return f.incomplete || threatens(rule, new(f.beside(rule, own.Caution)), own.Caution) && !r.group.weighed(own.rulings, r.group.joint, f.attribute)
}

// withoutRelatives returns the group as it is by its own claims.
func (g *Group) withoutRelatives() *Group {
	g.relatives()
	alone := *g
	alone.isRelative, alone.rivals, alone.family = true, nil, family{known: true, echoes: g.family.echoes}
	return &alone
}

// hazard returns the fact's value if that is one, and otherwise null.
func (f *relativeFact) hazard() record.Value {
	if f.Hazard {
		return f.Value
	}
	return record.Value{Kind: record.Withdrawn}
}

func (g *Group) hasUnread() bool {
	return slices.ContainsFunc(g.kin, func(m *Member) bool { return m.node.Unread })
}

// eachRelativeFact visits the relatives' facts whose attributes are spelt like one.
func (g *Group) eachRelativeFact(attribute string, visit func(*relative, *relativeFact)) {
	for i := range g.relatives() {
		r := &g.family.relatives[i]
		for k := range r.facts {
			if f := &r.facts[k]; !f.stopped && f.isOn(attribute) {
				visit(r, f)
			}
		}
	}
}

// gravest returns the sure part that shows the gravest hazard on an attribute or, with anyWarning, the linked relative with the
// gravest warning; or nil. Of equals it takes one that a partner may see, and then one that is not queued.
func (g *Group) gravest(attribute string, anyWarning bool) (which *relative, worst *relativeFact) {
	merit := func(f *relativeFact) uint8 { return mark(!f.HomeOnly, 2) | mark(!f.queued, 1) }
	var most treaty.Reading
	g.eachRelativeFact(attribute, func(r *relative, f *relativeFact) {
		value := f.hazard()
		if anyWarning {
			value = f.worst
		}
		if !r.Linked || !anyWarning && (!r.Sure || !r.IsPart) || f.attribute != attribute || value.Kind == record.Withdrawn {
			return
		}
		said := g.policy.Rule(r.ID, attribute).Read(value)
		if worst == nil || cmp.Or(said.Compare(&most), cmp.Compare(merit(worst), merit(f))) < 0 {
			which, worst, most = r, f, said
		}
	})
	return which, worst
}

// borrow takes a workspace that has the id's own claims, and lays there instead those of a part with a graver hazard. If that would hide a
// graver one that queues the id, or if the id has no value, it adds a relative's hazards as doubts. It returns the relative that it drew on, and whether that one's verdict is shown.
func (g *Group) borrow(b *workspace, attribute string) (from *relative, shown bool) {
	warner, warning := g.gravest(attribute, true)
	if warner == nil {
		return nil, false
	}
	rule, own := g.policy.Rule(warner.ID, attribute), b.weigh(g.policy)
	part, hazard := g.gravest(attribute, false)
	if part != nil && (!own.Hazard || restricts(rule, hazard.Value, own.Value)) {
		if !slices.ContainsFunc(b.hazardsOf(rule, &own), func(c run.Claim) bool { return restricts(rule, c.Value, hazard.Value) }) {
			b.showInstead(&own, func() { part.group.pool(b, part.group.joint, attribute) })
			return part, true
		}
		warner, warning = part, hazard
	} else if own.Status != verdict.Unknown {
		return nil, false
	}
	for _, c := range warning.warnings {
		b.lendDoubt(warner.group.kinIDs[c.Place()], c)
	}
	return warner, false
}

// hazardsOf returns the hazards that lead the fact which the workspace has just weighed, or that queue it.
func (b *workspace) hazardsOf(rule *treaty.Rule, f *finding) []run.Claim {
	if hazards := slices.DeleteFunc(b.leadingOrQueuing(f), func(c run.Claim) bool { return rule.Sense(c.Value) != treaty.Hazard }); len(hazards) > 0 {
		return hazards
	}
	return nil
}

// lender returns what borrow does for the id's verdict. It uses the workspace.
func (g *Group) lender(b *workspace, attribute string) (from *relative, shown bool) {
	if g.relatives() == nil {
		return nil, false
	}
	g.poolAlone(b, g.joint, attribute)
	return g.borrow(b, attribute)
}

// explainLender has a verdict's sentence name the relative on which it draws. It uses the workspace.
func (g *Group) explainLender(b *workspace, v *answer.Verdict) {
	switch r, shown := g.lender(b, v.Attribute); {
	case shown:
		v.Sentence += fmt.Sprintf(" That is the verdict on its part %+.200q.", r.ID)
	case r == nil:
	case r.IsPart:
		v.Sentence += fmt.Sprintf(" A hazard has been reported of its part %+.200q.", r.ID)
	case r.Through != nil:
		v.Sentence += fmt.Sprintf(" A hazard has been reported of %+.200q, with which it shares a part.", r.ID)
	default:
		v.Sentence += fmt.Sprintf(" A hazard has been reported of %+.200q, of which it is a part.", r.ID)
	}
}

// awaitsRecords returns the doubt that a relative's incomplete summary casts on a fact.
func (g *Group) awaitsRecords(attribute string) (d answer.Doubt, doubted bool) {
	g.eachRelativeFact(attribute, func(r *relative, f *relativeFact) {
		if f.incomplete && (!doubted || d.HomeOnly) {
			d, doubted = answer.Doubt{Summary: true, Twin: r.doubtOf(f).Twin, HomeOnly: f.HomeOnly}, true
		}
	})
	return d, doubted
}

// beside returns the fact as it bears on a relative's. Numbers such as beds differ between a whole and its parts, so only limits and hazards are compared.
func (f *relativeFact) beside(rule *treaty.Rule, own answer.Caution) gist {
	rival := f.gist
	if own.Hazard && f.worst.Kind != record.Withdrawn {
		rival.Value = f.worst
	} else if rule.Numeric && !rule.HasLimits() && !f.Hazard {
		rival.Value = own.Value
	}
	return rival
}

func (r *relative) doubtOf(f *relativeFact) answer.Doubt {
	d := answer.Doubt{Link: answer.LinkWhole, Twin: answer.Key{Thing: r.ID, Attribute: f.attribute}}
	if r.IsPart {
		d.Link = answer.LinkPart
	} else if r.Through != nil {
		d.Link = answer.LinkSharedPart
	}
	return d
}

// allKin yields the members on which the id's verdicts rest, some more than once.
func (g *Group) allKin(yield func(*Member) bool) {
	all := func(of *Group) bool { return !slices.ContainsFunc(of.kin, func(m *Member) bool { return !yield(m) }) }
	if !all(g) {
		return
	}
	for _, r := range g.relatives() {
		if !all(r.group) {
			return
		}
	}
}
