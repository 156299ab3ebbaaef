package picture

import (
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
)

// Every answer gets its doubts in the same two steps, each of which sees only its answer.Caution: Group.doubt
// finds the doubt, and answer.Doubt.Raise applies it. This file takes a single verdict, and a list's row, through them.

// Heed queues a verdict on the id for what the rest of the group holds against it.
func (g *Group) Heed(v *answer.Verdict) {
	abroad := g.abroad()
	if d, doubted := g.Doubt(v); doubted {
		d.Explain(v)
	} else if abroad != nil && !v.HomeOnly {
		_, v.HomeOnly = abroad.Doubt(v) // a home-only report has taken the doubt away
	}
	v.HomeOnly = v.HomeOnly || g.drawsOtherwise(abroad, v.Attribute)
}

// drawsOtherwise reports whether home-only reports change what a verdict draws from other ids.
func (g *Group) drawsOtherwise(abroad *Group, attribute string) bool {
	if abroad == nil {
		return false
	} else if abroad.joint != g.joint {
		return true
	}
	b := takeFrom(&poolingWorkspaces)
	defer poolingWorkspaces.GiveBack(b)
	g.poolShown(b, attribute)
	home := b.weigh(g.policy)
	abroad.poolShown(b, attribute)
	away := b.weigh(abroad.policy)
	return home.hash != away.hash || home.Due != away.Due
}

// abroad returns the group as it is without home-only reports, or nil if it has none.
func (g *Group) abroad() *Group {
	if g.isAbroad || g.isRelative {
		return nil
	}
	for m := range g.allKin {
		if m.shared != m || len(g.policy.Kept) > 0 {
			if g.asAbroad == nil {
				g.asAbroad = g.all.Group(g.graph.IDs[g.place], true)
			}
			break
		}
	}
	return g.asAbroad
}

// Doubt returns what the rest of the group holds against a verdict on the id, which need not be the group's own.
func (g *Group) Doubt(v *answer.Verdict) (answer.Doubt, bool) {
	var rulings []settling
	if v.Rule == verdict.Ruled.String() {
		b := takeFrom(&poolingWorkspaces)
		defer poolingWorkspaces.GiveBack(b)
		g.pool(b, g.joint, v.Attribute)
		rulings = b.settlings(new(b.weigh(g.policy)))
	}
	d, doubted := g.doubt(v.Attribute, v.Caution(), rulings)
	d.Twin = answer.Key{Thing: strings.Clone(d.Twin.Thing), Attribute: strings.Clone(d.Twin.Attribute)}
	return d, doubted
}

// heededRow returns the row of the fact that the workspace has just weighed, and the doubt that it has heeded.
func (g *Group) heededRow(b *workspace, attribute string, f *finding) (o outcome, d answer.Doubt, doubted bool) {
	o = f.outcome()
	if d, doubted = g.doubt(attribute, f.caution(), b.settlings(f)); !doubted {
		return o, d, false
	}
	c := d.Raise(f.caution())
	o.rank, o.marks = uint16(c.Rank), o.marks&^marksOf(f.caution())|marksOf(c)
	if o.concern == verdict.AllClear || o.concern == verdict.SafeReading {
		o.concern = verdict.Unlisted // by which lists filter, and judge whole things
	}
	return o, d, true
}

func (f *finding) caution() answer.Caution {
	return answer.Caution{Value: f.Value, Rank: int(f.Rank), Hazard: f.Hazard, Clear: f.Concern == verdict.AllClear, HomeOnly: f.reveals}
}

func marksOf(c answer.Caution) uint8 {
	return mark(c.Rank > 0, isEscalated) | mark(c.Hazard, showsHazard) | mark(c.Clear, showsClear) | mark(c.HomeOnly, revealsHome)
}
