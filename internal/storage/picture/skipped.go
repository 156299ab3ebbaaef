package picture

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Within takes a group whose members were asked for with some Live, or with none. It calls read, which may use Verdicts, Heed and draft,
// and reports whether what that found counts. If not, the members are to be asked for again, with the Live that it returns.
func (g *Group) Within(live *Live, read func()) (next *Live, counts bool) {
	const mostRounds = 3
	skips := false
	for _, m := range g.all.byID {
		skips = skips || m.Skipped != nil
	}
	if !skips {
		read()
		return nil, true
	} else if !g.canSkip() {
		return nil, false
	}
	next = &Live{Inputs: live.Inputs, Ties: g.tiesAcross(slices.Clone(live.Ties)), rounds: live.rounds + 1}
	if len(next.Ties) == len(live.Ties) {
		if read(); !g.receded {
			return nil, true
		}
		next.Remap = true
	}
	if next.rounds == mostRounds || next.Remap && live.Remap {
		return nil, false
	}
	return next, false
}

// Large reports whether any member is.
func (all *Members) Large() bool {
	for _, m := range all.byID {
		if m.Large {
			return true
		}
	}
	return false
}

// canSkip reports whether all its verdicts are of all its ids together, and no two of those have left out one network's claims.
func (g *Group) canSkip() bool {
	if len(g.kin) > len(g.members) || g.joint != sameas.Only(len(g.members))-1 || g.graph.HasRelatives() || len(g.policy.Kept) > 0 {
		return false
	}
	for place, m := range g.members {
		if m.shared != m || m.oddAttributes != nil || g.graph.Firm(place) != g.joint || record.KindOf(m.Thing) != record.KindOf(g.members[0].Thing) {
			return false
		}
		for _, s := range m.Skipped {
			alike := func(other *Member) bool {
				theirs := other.skippedOn(s.Attribute)
				return theirs != nil && theirs.Network == s.Network
			}
			if s.Policy != g.policy.Version || g.restsOnSummary(g.joint, s.Attribute) || slices.ContainsFunc(g.members[:place], alike) {
				return false
			}
		}
	}
	return true
}

func (m *Member) skippedOn(attribute string) *Skipped {
	if at := slices.IndexFunc(m.Skipped, func(s Skipped) bool { return s.Attribute == attribute }); at >= 0 {
		return &m.Skipped[at]
	}
	return nil
}

// tiesAcross adds those by which a claim under one id may concern what another has left out, and sorts them.
func (g *Group) tiesAcross(ties []verdict.Tie) []verdict.Tie {
	for _, m := range g.members {
		for _, s := range m.Skipped {
			for _, other := range g.members {
				if other != m {
					ties = s.appendTies(ties, other.Facts.on(s.Attribute))
				}
			}
		}
	}
	slices.Sort(ties)
	return slices.Compact(ties)
}

func (s *Skipped) appendTies(ties []verdict.Tie, claims []run.Claim) []verdict.Tie {
	for i := range claims {
		c := &claims[i].Claim
		// A repeat spells out its original's network, unless it has escapes.
		if c.Teller.Network == s.Network || c.Lineage == verdict.Repeat && (strings.Contains(c.Ref, s.Network) || strings.Contains(c.Ref, `\`)) {
			t := verdict.TiesOf(c)
			ties = append(append(ties, t.Unseats), t.Needs[:]...)
		}
	}
	return ties
}

// withSkipped has the workspace, which has the group's claims on a fact, count those that were left out until it is done.
func (g *Group) withSkipped(b *workspace) (done func()) {
	r := &b.cold
	var lender *busy // of the precedent
	for place, m := range g.members {
		if s := m.skippedOn(b.entry.Key.Attribute); s != nil {
			r.mapped, r.sums = true, r.plus(sums{s.Inputs, s.Echoes, s.Sum, s.EchoSum})
			r.parts, r.sent = append(r.parts, part{cold: &coldMap{condition: s.Condition}}), append(r.sent, skippedUnder{s, uint8(place)})
			lender = cmp.Or(lender, s.busy)
			for _, c := range s.cited {
				r.cited.add(c.teller, c.inputs)
			}
		}
	}
	giveBack := func() {}
	if b.receded = false; lender != nil {
		giveBack = lender.lend(&b.judge)
	}
	return func() {
		giveBack()
		g.receded = g.receded || b.receded
		r.clear()
	}
}

type skippedUnder struct {
	*Skipped
	place uint8
}

// listSent is listSkippable for the inputs that members have sent.
func (b *workspace) listSent(page *topn.Set[listing], f *finding) {
	for _, s := range b.cold.sent {
		first := s.First.on(s.Attribute)
		for k := range min(len(first), len(s.Parts)) {
			in, i := s.Parts[k], len(b.claims)
			b.addUnder(int(s.place), first[k])
			c := &b.entry.Claims[i]
			b.claims, b.details, f.Inputs = append(b.claims, c.Claim), append(b.details, detail{b.hashOf(c, &in), billingOf(&in)}), append(f.Inputs, in)
			page.Add(b.listing(i))
		}
	}
}
