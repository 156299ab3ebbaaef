package picture

import (
	"slices"
	"strings"

	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Wanting returns what must be asked of an origin, in order of thing, because rulings and repeats that
// are held here may name its claims. Before it has any rows, that takes a pass through the other claims.
// No question comes of the claims of some networks, which are not for the origin to know.
func (p *Partition) Wanting(origin string, secret ...string) ([]summary.Ask, error) {
	a := asker{workspace: takeWorkspace(), policy: p.Policy(), origin: origin, secret: secret}
	defer workspaces.GiveBack(a.workspace)
	held := p.overlaysOf(origin, standsIn)
	if release(held); len(held) > 0 {
		p.Read(a.aboutQueued)
		slices.SortFunc(a.asks, func(x, y summary.Ask) int { return strings.Compare(x.Thing, y.Thing) })
		return a.asks, p.Err()
	}
	leads := func(l *layer) (bool, error) {
		if l.Origin == origin {
			return false, nil
		}
		return l.RefersToClaims()
	}
	p.note(p.facts(&a.entry, walk{leads: leads}, func() bool {
		a.entry.Claims = slices.DeleteFunc(a.entry.Claims, func(c run.Claim) bool { return c.Teller.Network == origin }) // a row will take their place
		a.ask()
		return true
	}))
	return a.asks, p.Err()
}

type asker struct {
	*workspace
	policy *verdict.Policy
	origin string
	secret []string
	asks   []summary.Ask
}

func (a *asker) aboutQueued(v View) {
	memos := v.verdictSet.memoCursors()
	for row := range v.Escalated(Filter{}) {
		if row.reasons&verdict.ReasonIncompleteSummary != 0 && memos.Find(memoKey(row.key.Thing)) == nil {
			found, err := v.read.entry(&a.entry, row.key)
			if v.read.note(err); found {
				a.ask()
			}
		}
	}
	if v.read.note(memos.Err()); !v.HasGroups() {
		return
	}
	// An origin answers for one id at a time, so a grouped thing is judged alone for this.
	memos = v.verdictSet.memoCursors()
	v.read.note(v.read.facts(&a.entry, walk{leads: (*layer).RefersToClaims}, func() bool {
		if a.refers() && memos.Find(memoKey(a.entry.Key.Thing)) != nil && a.weigh(a.policy).Reasons&verdict.ReasonIncompleteSummary != 0 {
			a.ask()
		}
		return true
	}))
	v.read.note(memos.Err())
}

// refers reports whether the fact in hand has a claim that may name another.
func (a *asker) refers() bool {
	return slices.ContainsFunc(a.entry.Claims, func(c run.Claim) bool { return c.Lineage == verdict.Ruling || c.Lineage == verdict.Repeat })
}

// ask adds the question on the fact in hand, if there is one.
func (a *asker) ask() {
	if !a.refers() {
		return
	}
	// A question tells the origin what has been said here.
	a.keepShareable()
	a.entry.Claims = slices.DeleteFunc(a.entry.Claims, func(c run.Claim) bool { return slices.Contains(a.secret, c.Teller.Network) })
	if len(a.entry.Claims) == 0 {
		return
	}
	key := a.entry.Key
	q := a.judge.Ask(a.policy, key.Thing, key.Attribute, a.lay(), a.idOf, a.origin)
	if q.Empty() {
		return
	}
	for i := range q.Originals {
		q.Originals[i] = strings.Clone(q.Originals[i])
	}
	if len(a.asks) == 0 || a.asks[len(a.asks)-1].Thing != key.Thing {
		a.asks = append(a.asks, summary.Ask{Thing: strings.Clone(key.Thing)})
	}
	last := &a.asks[len(a.asks)-1]
	last.Facts = append(last.Facts, summary.Question{Attribute: strings.Clone(key.Attribute), Question: q})
}
