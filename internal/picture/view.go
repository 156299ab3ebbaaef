package picture

import (
	"iter"
	"math/bits"

	"entente/internal/answer"
	"entente/internal/verdict"
)

// A View is a partition's stored verdicts, all under the policy that was in force when
// the read began, and held still.
type View struct {
	p *Partition
}

// Read settles the partition and shows it to look, which holds up Apply and so
// must be quick. The view and its rows are valid only until look returns.
func (p *Partition) Read(look func(View)) {
	p.settling.Lock()
	defer p.settling.Unlock()
	p.settle()
	p.mu.Lock()
	defer p.mu.Unlock()
	look(View{p})
}

// LastTotals returns the totals of the stored verdicts, without settling any.
func (p *Partition) LastTotals() Totals {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.totals
}

// Totals returns the partition's totals.
func (v View) Totals() Totals { return v.p.totals }

// A Row is one fact in a View.
type Row struct {
	p *Partition
	f *fact
}

// Key returns the fact's name.
func (r Row) Key() answer.Key { return r.p.key(r.f) }

// Status returns the verdict's status.
func (r Row) Status() verdict.Status { return r.f.rule.Status() }

// Rank returns the verdict's rank.
func (r Row) Rank() int { return int(r.f.rank) }

// Position returns where the fact's thing is, if that is known.
func (r Row) Position() (answer.Point, bool) {
	at := r.p.position(r.f.thing)
	return at.degrees(), at != point{}
}

// Summary returns the verdict. It outlives the view.
func (r Row) Summary() answer.Summary {
	f := r.f
	s := summary(r.Key(), f.rule, r.p.value(f.kind, f.mant, f.exp), f.rank, f.inputs, f.lead, f.reportedBy, f.leadSeq)
	s.Position, s.HomeOnly = r.p.position(f.thing).answer(), f.marks&revealsHome != 0
	s.Hazard, s.Clear = f.marks&showsHazard != 0, isClear(r.p.policy.Scale(s.Thing, s.Attribute), f.rule, s.Value, f.rank)
	return s
}

// Escalated yields the facts that have a rank and pass the filter, in no order.
func (v View) Escalated(filter Filter) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		s := v.p.sieve(filter)
		for i, word := range v.p.escalated {
			for ; word != 0; word &= word - 1 {
				f := v.p.facts.at(uint32(i*64 + bits.TrailingZeros64(word)))
				if s.fact(f) && s.thing(f.thing) && !yield(Row{v.p, f}) {
					return
				}
			}
		}
	}
}

// Facts yields the facts that pass the filter, in no order.
func (v View) Facts(filter Filter) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		s := v.p.sieve(filter)
		for thing := range v.p.things.used {
			if !s.thing(thing) {
				continue
			}
			for _, f := range v.p.factsOf(thing) {
				if s.fact(f) && !yield(Row{v.p, f}) {
					return
				}
			}
		}
	}
}

// Things yields, for each thing that has facts which pass the filter, the one of
// them most in need of attention.
func (v View) Things(filter Filter) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		s := v.p.sieve(filter)
		for thing := range v.p.things.used {
			if !s.thing(thing) {
				continue
			}
			var first *fact
			for _, f := range v.p.factsOf(thing) {
				if s.fact(f) && (first == nil || v.p.moreUrgent(f, first)) {
					first = f
				}
			}
			if first != nil && !yield(Row{v.p, first}) {
				return
			}
		}
	}
}

var urgency = [...]int{verdict.Settled: 0, verdict.Hearsay: 1, verdict.Unknown: 2, verdict.Contested: 3}

// moreUrgent orders a thing's facts by status, rank and danger. Among equals a
// state, such as "closed", says more at a glance than a gauge does.
func (p *Partition) moreUrgent(a, b *fact) bool {
	switch au, bu := urgency[a.rule.Status()], urgency[b.rule.Status()]; {
	case au != bu:
		return au > bu
	case a.rank != b.rank:
		return a.rank > b.rank
	case (a.marks^b.marks)&showsHazard != 0:
		return a.marks&showsHazard != 0
	case hasText(a.kind) != hasText(b.kind):
		return hasText(a.kind)
	default:
		return p.text(a.attribute) < p.text(b.attribute)
	}
}
