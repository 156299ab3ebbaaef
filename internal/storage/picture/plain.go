package picture

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Nearly every group is plain: a few ids, each linked with all the others and no more, that every network concerned has agreed.
// It has no twin, ruling, doubt or home-only report. Nothing then bears on its verdicts but its claims, so it needs no graph.

// plainness is the room in which an evaluator finds that.
type plainness struct {
	copies     []*Packed // in order of id
	ids        []string
	signers    []string
	reporters  []string
	statements []sameas.Statement
	attributes []string // that are known to be in their folded form
}

// judgePlain is judge, but gives nil for a group that is not plain.
func (e *groupEvaluator) judgePlain(first *Packed) (_ []Amendment, spansEras bool) {
	p, policy := &e.plain, e.group.policy
	if len(policy.Kept) > 0 || policy.Treaty == nil || !e.gatherPlain(first) {
		return nil, false
	}
	e.claims, e.added, p.signers, p.reporters, e.attributes = e.claims[:0], 0, p.signers[:0], p.reporters[:0], e.attributes[:0]
	for _, packed := range p.copies {
		m := e.nextMember()
		if e.unpack(m, packed); !e.isPlain(m) {
			return nil, false
		}
		place, _ := choose(policy, e.sightings)
		if m.situate(place); m.HomeOnly {
			return nil, false
		}
	}
	if len(p.signers) < 2 || slices.ContainsFunc(p.reporters, func(network string) bool { return !slices.Contains(p.signers, network) }) {
		return nil, false
	}
	g := &e.inHand
	g.policy, g.isAbroad, g.asAbroad, g.family = policy, false, nil, family{known: true}
	g.members, g.kin, g.kinIDs = append(g.members[:0], e.members[:e.added]...), append(g.kin[:0], e.members[:e.added]...), append(g.kinIDs[:0], p.ids...)
	g.graph.IDs, g.joint, g.place = append(g.graph.IDs[:0], p.ids...), sameas.Only(e.added)-1, slices.Index(p.ids, first.Thing)
	return e.draftPlain(g), g.spansEras()
}

// gatherPlain finds the ids that a member's statements name, and reports whether they are few, are all here and have no twins.
func (e *groupEvaluator) gatherPlain(first *Packed) bool {
	p := &e.plain
	p.copies, p.ids, e.reach = append(p.copies[:0], first), p.ids[:0], append(e.reach[:0], first.Thing)
	for other := range first.named {
		m := e.guest(other)
		if m == nil || len(p.copies) == mostElectors || other == first.Thing {
			return false
		}
		p.copies, e.reach = append(p.copies, m), append(e.reach, m.Thing)
	}
	slices.SortFunc(p.copies, comparePacked)
	for _, m := range p.copies {
		if p.ids = append(p.ids, m.Thing); e.twins.hash(m.Thing) != 0 {
			return false
		}
	}
	return len(p.copies) > 1
}

// isPlain notes a member's attributes and reporters. Its statements must each be signed by the same networks as those before.
func (e *groupEvaluator) isPlain(m *Member) bool {
	p, policy := &e.plain, e.group.policy
	if m.Load > 0 || len(m.Links) != len(p.ids)-1 {
		return false
	}
	for _, entry := range m.Links {
		claims := entry.Claims
		p.statements = sameas.Add(p.statements[:0], policy, m.Thing, entry.Key.Attribute, len(claims), func(i int) *verdict.Claim { return &claims[i].Claim })
		if len(p.statements) == 0 || !slices.Contains(p.ids, p.statements[0].Other) || !p.signedAlike() || slices.ContainsFunc(claims, func(c run.Claim) bool {
			return c.HomeOnly || len(policy.Earlier) > 1 && sameas.Revived(policy, record.KindOf(m.Thing), c.Teller)
		}) {
			return false
		}
	}
	for _, entry := range m.Facts {
		for i := range entry.Claims {
			if lineage := entry.Claims[i].Lineage; lineage == verdict.Ruling || lineage == verdict.Doubt {
				return false
			}
		}
		if e.attributes = append(e.attributes, entry.Key.Attribute); !p.isFolded(entry.Key.Attribute) {
			return false
		}
	}
	p.reporters = append(p.reporters, m.Reporters...)
	return true
}

// signedAlike reports whether the statements in hand all say "same", and are of the group's signers.
func (p *plainness) signedAlike() bool {
	if len(p.signers) == 0 {
		for i := range p.statements {
			p.signers = append(p.signers, p.statements[i].Network)
		}
		slices.Sort(p.signers)
	}
	return len(p.statements) == len(p.signers) &&
		!slices.ContainsFunc(p.statements, func(s sameas.Statement) bool { return s.Says != sameas.Same || !slices.Contains(p.signers, s.Network) })
}

func (p *plainness) isFolded(attribute string) bool {
	const remembered = 16
	if slices.Contains(p.attributes, attribute) {
		return true
	}
	folded := record.FoldName(attribute) == attribute
	if folded && len(p.attributes) < remembered {
		p.attributes = append(p.attributes, attribute)
	}
	return folded
}

// draftPlain is draft for a plain group.
func (e *groupEvaluator) draftPlain(g *Group) []Amendment {
	slices.Sort(e.attributes)
	e.attributes = slices.Compact(e.attributes)
	a, b := Amendment{place: g.choice(g.joint), rows: e.rows.take(len(e.attributes))}, e.workspace
	for _, attribute := range e.attributes {
		g.poolOwn(b, g.joint, attribute)
		f := b.weigh(g.policy)
		r := amendedRow{attribute: attribute, outcome: f.outcome(), authorities: e.names.clone(b.authorities.names)}
		r.seal(g, "", true)
		a.rows, a.totals = append(a.rows, r), a.totals.Plus((&outcome{hash: f.hash, marks: mark(f.Rank > 0, countsAsQueued)}).totals())
	}
	all := e.amendments.take(len(g.members))
	for place, id := range g.graph.IDs {
		e.pairs = e.pairs[:0]
		for _, other := range g.graph.IDs {
			if other != id {
				e.pairs = append(e.pairs, sameas.Pair{Other: other, State: sameas.Agreed, Same: e.plain.signers, Listed: id < other})
			}
		}
		e.spelt = new(memo).appendFor(e.spelt[:0], g, place, e.pairs)
		a.Thing, a.memo = id, e.memos.clone(e.spelt)
		all, a.totals = append(all, a), Totals{}
	}
	clear(e.pairs) // or the next group would write over the signers
	return all
}
