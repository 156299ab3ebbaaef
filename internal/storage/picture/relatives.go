package picture

import (
	"fmt"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// A whole and its parts are each judged by themselves. The whole then shows the verdict of a part that has
// a graver hazard, and each warns the other. Only a thing's own verdict passes, so parts do not warn each other.

type family struct {
	known           bool
	relatives       []relative
	tooMany, unread bool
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
}

// relatives judges them at first use.
func (g *Group) relatives() []relative {
	if g.family.known {
		return g.family.relatives
	} else if g.family.known = true; !g.graph.HasRelatives() {
		return nil
	}
	member := func(id string) *Member { return g.all.seen(id, g.isAbroad) }
	found := sameas.FamilyOf(g.graph.IDs[g.place], func(id string) *sameas.Node {
		if g.all.byID[id] == nil {
			return nil
		}
		return &member(id).node
	})
	g.family.tooMany, g.family.unread = found.TooMany, found.Unread
	b := takeFrom(&poolingBenches)
	defer poolingBenches.GiveBack(b)
	for _, one := range found.Relatives {
		r := relative{Relative: one, group: &Group{policy: g.policy, family: family{known: true}}}
		r.group.gather(g.all, one.ID, func(id string) *Member { return member(id).seenByOthers() })
		for _, attribute := range r.group.Attributes() {
			r.facts = append(r.facts, r.judge(b, attribute))
		}
		g.family.tooMany, g.family.unread = g.family.tooMany || r.group.graph.Oversize, g.family.unread || r.group.hasUnread()
		g.family.relatives = append(g.family.relatives, r)
	}
	return g.family.relatives
}

func (r *relative) judge(b *bench, attribute string) relativeFact {
	r.group.pool(b, r.group.joint, attribute)
	f := b.weigh(r.group.policy)
	own := b.gist(&f)
	if d, doubted := r.group.doubt(attribute, own.Caution, b.settlings(&f)); doubted {
		own.Caution, own.queued, own.incomplete = d.Raise(own.Caution), true, own.incomplete || d.Summary
	}
	return relativeFact{attribute, own}
}

func (g *Group) hasUnread() bool {
	return slices.ContainsFunc(g.kin, func(m *Member) bool { return m.node.Unread })
}

// eachRelativeFact visits the relatives' facts whose attributes are spelt like one.
func (g *Group) eachRelativeFact(attribute string, visit func(*relative, *relativeFact)) {
	for i := range g.relatives() {
		r := &g.family.relatives[i]
		for k := range r.facts {
			if f := &r.facts[k]; f.attribute == attribute || record.FoldName(f.attribute) == record.FoldName(attribute) {
				visit(r, f)
			}
		}
	}
}

// gravest returns the sure part, or else whole, that has the gravest hazard on an attribute, or nil. Of equals it takes one that a partner may see, and then one that is not queued.
func (g *Group) gravest(attribute string, parts bool) (which *relative, worst *relativeFact) {
	merit := func(f *relativeFact) uint8 { return mark(!f.HomeOnly, 2) | mark(!f.queued, 1) }
	g.eachRelativeFact(attribute, func(r *relative, f *relativeFact) {
		if !r.Sure || r.IsPart != parts || f.attribute != attribute || !f.Hazard {
			return
		} else if worst != nil {
			rule := g.policy.Rule(r.ID, attribute)
			if order := new(rule.Read(f.Value)).Compare(new(rule.Read(worst.Value))); order > 0 || order == 0 && merit(f) <= merit(worst) {
				return
			}
		}
		which, worst = r, f
	})
	return which, worst
}

// borrow takes a bench that has the id's own claims. It lays there instead those of a part with a graver hazard. If the
// id has no value, it adds as a doubt the input that leads a whole's hazard. It returns the relative that it drew on, or nil.
func (g *Group) borrow(b *bench, attribute string) *relative {
	part, hazard := g.gravest(attribute, true)
	whole, _ := g.gravest(attribute, false)
	if part == nil && whole == nil {
		return nil
	}
	own := b.weigh(g.policy)
	switch {
	case part != nil && (!own.Hazard || restricts(g.policy.Rule(part.ID, attribute), hazard.Value, own.Value)):
		part.group.pool(b, part.group.joint, attribute)
		return part
	case whole == nil || own.Status != verdict.Unknown:
		return nil
	}
	other := takeFrom(&poolingBenches)
	defer poolingBenches.GiveBack(other)
	whole.group.pool(other, whole.group.joint, attribute)
	c := other.entry.Claims[other.weigh(g.policy).leadClaim]
	b.things = append(slices.Clip(b.things), other.things[c.Place()])
	b.addUnder(len(b.things)-1, asDoubt(c))
	return whole
}

// lender returns the relative on which the id's verdict draws, or nil. It uses the bench.
func (g *Group) lender(b *bench, attribute string) *relative {
	if g.relatives() == nil {
		return nil
	}
	g.poolAlone(b, g.joint, attribute)
	return g.borrow(b, attribute)
}

// borrowsOtherwise reports whether home-only reports change what a verdict draws from relatives.
func (g *Group) borrowsOtherwise(abroad *Group, attribute string) bool {
	if abroad == nil || g.relatives() == nil {
		return false
	}
	b := takeFrom(&poolingBenches)
	defer poolingBenches.GiveBack(b)
	home, away := g.lender(b, attribute), abroad.lender(b, attribute)
	if home == nil || away == nil {
		return home != away
	}
	return home.ID != away.ID || slices.ContainsFunc(home.facts, func(f relativeFact) bool { return f.attribute == attribute && f.HomeOnly })
}

// explainLender has a verdict's sentence name the relative on which it draws. It uses the bench.
func (g *Group) explainLender(b *bench, v *answer.Verdict) {
	if r := g.lender(b, v.Attribute); r != nil && r.IsPart {
		v.Sentence += fmt.Sprintf(" That is the verdict on its part %+.200q.", r.ID)
	} else if r != nil {
		v.Sentence += fmt.Sprintf(" It is a part of %+.200q, which shows that hazard.", r.ID)
	}
}

// beside returns the fact as it bears on a relative's. Numbers such as beds differ between a whole and its parts, so only limits and hazards are compared.
func (f *relativeFact) beside(rule *treaty.Rule, own answer.Caution) gist {
	rival := f.gist
	if rule.Numeric && !rule.HasLimits() && !f.Hazard {
		rival.Value = own.Value
	}
	return rival
}

func (r *relative) doubtOf(f *relativeFact) answer.Doubt {
	d := answer.Doubt{Link: answer.LinkWhole, Twin: answer.Key{Thing: r.ID, Attribute: f.attribute}}
	if r.IsPart {
		d.Link = answer.LinkPart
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

// coverage returns nil for an id that is no part and no whole.
func (g *Group) coverage(b *bench) *sameas.Coverage {
	if !slices.ContainsFunc(g.relatives(), func(r relative) bool { return r.Sure }) {
		return nil
	}
	c := new(sameas.Coverage)
	for _, attribute := range g.Attributes() {
		if g.poolAlone(b, g.joint, attribute); len(b.entry.Claims) > 0 {
			c.Own = append(c.Own, record.Fold(attribute))
		}
	}
	for _, r := range g.relatives() {
		for i := 0; r.Counted && i < len(r.facts); i++ {
			c.InParts, c.HomeOnly = append(c.InParts, record.Fold(r.facts[i].attribute)), c.HomeOnly || r.facts[i].HomeOnly
		}
	}
	slices.Sort(c.InParts)
	c.InParts = slices.Compact(c.InParts)
	return c
}

// Coverage returns that of the row's thing, or nil if it is no part and no whole.
func (r Row) Coverage() *sameas.Coverage { return r.view.memoOf(r.key.Thing).Coverage }
