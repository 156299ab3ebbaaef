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
	statements []sameas.Statement
	attributes []string // that are known to be in their folded form

	unread [mostElectors][]packedPart // of each copy
	facts  []plainFact
}

// A plainFact is the claims of all of a group's ids on one attribute.
type plainFact struct {
	attribute string
	from, to  int  // among the evaluator's
	told      bool // some are bulletins
}

// judgePlain is judge, but gives nil for a group that is not plain.
func (e *groupEvaluator) judgePlain(first *Packed) (_ []Amendment, spansEras bool) {
	p, policy := &e.plain, e.group.policy
	if len(policy.Kept) > 0 || policy.Treaty == nil || !e.gatherPlain(first) {
		return nil, false
	}
	e.claims, e.added, p.signers, p.facts = e.claims[:0], 0, p.signers[:0], p.facts[:0]
	defer func() {
		for i := range e.claims {
			e.claims[i].Under = 0 // which decoding does not clear
		}
	}()
	for place := range p.copies {
		if !e.placePlain(place) {
			return nil, false
		}
	}
	for attribute, more := p.nextAttribute(); more; attribute, more = p.nextAttribute() {
		if record.IsLink(attribute) && !e.takeStatements(attribute) || !record.IsLink(attribute) && !e.takeFact(attribute) {
			return nil, false
		}
	}
	members := e.members[:e.added]
	if len(p.signers) < 2 || slices.ContainsFunc(members, func(m *Member) bool {
		return slices.ContainsFunc(m.Reporters, func(network string) bool { return !slices.Contains(p.signers, network) })
	}) {
		return nil, false
	}
	g := &e.inHand
	g.policy, g.members, g.graph.IDs, g.joint = policy, append(g.members[:0], members...), append(g.graph.IDs[:0], p.ids...), sameas.Only(e.added)-1
	return e.draftPlain(g), spanEras(e.claims)
}

// spanEras reports whether some claims are of several networks or eras.
func spanEras(claims []run.Claim) bool {
	for i := 1; i < len(claims); i++ {
		if claims[i].Stamp.Era != claims[0].Stamp.Era {
			return true
		}
	}
	return slices.ContainsFunc(claims, func(c run.Claim) bool { return c.Teller.Network != claims[0].Teller.Network })
}

// gatherPlain finds the ids that a member's statements name, and reports whether they are few, are all here and have no twins.
func (e *groupEvaluator) gatherPlain(first *Packed) bool {
	p := &e.plain
	p.copies, p.ids, e.reach = append(p.copies[:0], first), p.ids[:0], append(e.reach[:0], first.Thing)
	for other := range first.named {
		m := e.guest(other)
		if m == nil || m.isSpent() || len(p.copies) == mostElectors || other == first.Thing {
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

// placePlain gives one of the copies a member with its place, and reports whether it may be of a plain group.
func (e *groupEvaluator) placePlain(place int) bool {
	packed, m := e.plain.copies[place], e.nextMember()
	m.reset(packed.Thing)
	parts := packed.parts()
	for e.sightings = e.sightings[:0]; len(parts) > 0 && parts[0].kind == ofSightings; parts = parts[1:] {
		e.decode(packed.batch, &parts[0])
	}
	chosen, _ := choose(e.group.policy, e.sightings)
	m.situate(chosen)
	e.plain.unread[place] = parts
	return !m.HomeOnly && packed.load == 0 && packed.links() == len(e.plain.ids)-1
}

// nextAttribute returns the least that some copy has yet to give.
func (p *plainness) nextAttribute() (least string, found bool) {
	for _, parts := range p.unread[:len(p.copies)] {
		if len(parts) > 0 && (!found || parts[0].attribute < least) {
			least, found = parts[0].attribute, true
		}
	}
	return least, found
}

// takePart decodes a copy's next part, if that is on an attribute, and returns its claims.
func (e *groupEvaluator) takePart(place int, attribute string) (_ []run.Claim, taken bool) {
	parts, from := e.plain.unread[place], len(e.claims)
	if len(parts) == 0 || parts[0].attribute != attribute {
		return nil, false
	}
	e.decode(e.plain.copies[place].batch, &parts[0])
	e.plain.unread[place] = parts[1:]
	return e.claims[from:], true
}

// takeStatements reports whether those on one attribute each name an id of the group, and are signed by the same networks as those before.
func (e *groupEvaluator) takeStatements(attribute string) bool {
	p, policy, from := &e.plain, e.group.policy, len(e.claims)
	for place, id := range p.ids {
		stated := false
		for _, taken := e.takePart(place, attribute); taken; _, taken = e.takePart(place, attribute) {
			stated = true
		}
		claims := e.claims[from:]
		if e.claims = e.claims[:from]; !stated {
			continue
		}
		p.statements = sameas.Add(p.statements[:0], policy, id, attribute, len(claims), func(i int) *verdict.Claim { return &claims[i].Claim })
		if len(p.statements) == 0 || !slices.Contains(p.ids, p.statements[0].Other) || !p.signedAlike() || slices.ContainsFunc(claims, func(c run.Claim) bool {
			return c.HomeOnly || len(policy.Earlier) > 1 && sameas.Revived(policy, record.KindOf(id), c.Teller)
		}) || loadOf(claims) > 0 {
			return false
		}
	}
	return true
}

// takeFact pools the claims on an attribute, notes who has reported them, and reports whether they are plain.
func (e *groupEvaluator) takeFact(attribute string) bool {
	f := plainFact{attribute: attribute, from: len(e.claims)}
	for place, m := range e.members[:e.added] {
		for claims, taken := e.takePart(place, attribute); taken; claims, taken = e.takePart(place, attribute) {
			for i := range claims {
				c := &claims[i]
				if c.HomeOnly || c.Lineage == verdict.Ruling || c.Lineage == verdict.Doubt {
					return false
				}
				c.Under, f.told = uint8(place), f.told || c.Lineage == verdict.Bulletin
			}
			if len(claims) > 0 {
				m.noteOwnReporter(claims)
			}
		}
	}
	if f.to = len(e.claims); f.to > f.from {
		e.plain.facts = append(e.plain.facts, f)
	}
	return (&run.Entry{Claims: e.claims[f.from:]}).Load() == 0 && e.plain.isFolded(attribute)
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
	a, b := Amendment{place: g.choice(g.joint), rows: e.rows.take(len(e.plain.facts))}, e.workspace
	defer func(room []run.Claim) { b.entry.Claims = room }(b.entry.Claims)
	for _, fact := range e.plain.facts {
		attribute, claims := fact.attribute, e.claims[fact.from:fact.to:fact.to]
		b.clear(run.Key{Thing: g.graph.IDs[0], Attribute: attribute, Fact: true}, g.graph.IDs)
		if b.entry.Claims = claims; fact.told {
			g.poolTellings(b)
		}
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
