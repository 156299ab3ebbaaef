package picture

import (
	"errors"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A backlog mostly lands under hosts, whose guests have come long before. So those are judged with the rest of the partition, on the
// guests as they stand. No answer depends on that: a list's round still compares every guest's label, and has what differs judged again.

// SettleAhead is Settle. After a backlog it also judges the hosts.
func (p *Partition) SettleAhead() {
	backlog := p.Unjudged() > 0
	if p.Settle(); backlog {
		p.judgeAhead(nil)
	}
}

// KnowTwins gives the picture the twins that hosts are judged by ahead of a round. Retwin must follow for those that have changed.
func (p *Partition) KnowTwins(twins Twins) { p.picture.twins.Store(&twins) }

// errNotAhead leaves the hosts to a round.
var errNotAhead = errors.New("the hosts are not worth judging yet")

func (p *Partition) judgeAhead(from *lenders) {
	p.mu.Lock()
	some := p.verdictSet.Groups.Some
	p.mu.Unlock()
	if some {
		_, _ = p.judgeGroups(&groupPass{Order: Order{Generation: p.Generation()}, isAhead: true, lenders: from}) // a round meets the same failure
	}
}

// goAhead readies a pass that has the turn to settle. It fails if many guests may be out of date. Those are ids
// of other partitions, so it goes by this one's lodgers.
func (g *groupPass) goAhead(e *edition) error {
	const hostsPerLodger = 4
	agenda, twins := &g.Groups.Agendas[Claims], g.read.picture.twins.Load()
	if g.from.edition != e.number || twins == nil && g.Groups.Twinned > 0 || hostsPerLodger*agenda.Unheard >= agenda.Due.count() {
		return errNotAhead
	}
	if twins != nil {
		g.Twins = *twins
	}
	for i := 0; g.lenders != nil && i < len(g.lenders); i++ {
		if l := &g.lenders[i]; l.Hosts != e.fingerprint.hash {
			g.lenders = nil
		} else if l.runs = sweeps(l.loaded); !l.Whole { // a row that an offer lacks may not have changed, which its memo will tell
			l.runs, l.own = append(sweeps(g.from.verdictRuns), l.runs...), len(g.from.verdictRuns)
		}
	}
	return nil
}

// borrow gives a host the rows that both lenders have for it on the same claims, and reports whether it could.
func (g *groupPass) borrow(thing string, was storedMemo, basis uint64) bool {
	a, memo := g.offered(&g.lenders[0], thing)
	if memo.basis != basis || memo.wants != was.wants || memo.hosted || memo.label == 0 || memo.label != rowsLabel(&a, memo.lodgers) {
		return false
	}
	b, second := g.offered(&g.lenders[1], thing)
	if second != memo || b.place != a.place || !slices.EqualFunc(a.rows, b.rows, func(x, y amendedRow) bool {
		return x.attribute == y.attribute && (&row{outcome: x.outcome, authorities: x.authorities}).agrees(&row{outcome: y.outcome, authorities: y.authorities})
	}) || g.lenders[0].runs.Err() != nil || g.lenders[1].runs.Err() != nil {
		return false
	}
	g.lenders[0].taken += int64(len(a.rows))
	g.amend(&a, was, memo.ledger)
	return true
}

// offered returns what a lender has of a thing. That is valid until the evaluator is Reset.
func (g *groupPass) offered(l *lender, thing string) (a Amendment, memo storedMemo) {
	e := g.evaluator
	g.rows = g.rows[:0]
	eachEntryOf(l.runs, thing, func(c *run.Cursor) {
		switch {
		case c.Size() == 0, c.Key.Attribute == record.LinkPrefix && slices.Contains(l.runs[:l.own], c):
		case !c.Key.Fact:
			a.place.read(c)
		case c.Key.Attribute == record.LinkPrefix:
			memo = storedMemoAt(c)
			for _, text := range [...]*packedText{&memo.shown, &memo.wants, &memo.lodgers} {
				*text = asText(append(e.memos.take(len(*text)), *text...))
			}
		default:
			e.row.read(c)
			g.rows = append(g.rows, amendedRow{c.Key.Attribute, e.row.outcome, e.names.clone(e.row.authorities)})
		}
	})
	a.Thing, a.totals, a.rows, a.memo = thing, memo.totals, e.rows.clone(g.rows), append(e.memos.take(len(memo.shown)), memo.shown...)
	return a, memo
}
