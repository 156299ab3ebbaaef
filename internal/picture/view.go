package picture

import (
	"iter"
	"math/bits"

	"entente/internal/answer"
	"entente/internal/model/geometry"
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
	p.locate() // sightings may have come since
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
	// unsafe says that the row stands for a thing, and some fact of it is no all-clear.
	unsafe bool
}

// Key returns the fact's name.
func (r Row) Key() answer.Key { return r.p.key(r.f) }

// Status returns the verdict's status.
func (r Row) Status() verdict.Status { return r.f.rule.Status() }

// Rank returns the verdict's rank.
func (r Row) Rank() int { return int(r.f.rank) }

// Hazard reports whether the verdict's value is a danger.
func (r Row) Hazard() bool { return r.f.marks&showsHazard != 0 }

// Place returns where the fact's thing is. It outlives the view.
func (r Row) Place() geometry.Place { return r.p.placeOf(r.f.thing) }

// Summary returns the verdict. It outlives the view.
func (r Row) Summary() answer.Summary {
	f := r.f
	s := summary(r.Key(), f.rule, r.p.value(f.kind, f.mant, f.exp), f.rank, f.reasons, f.inputs, f.lead, f.reportedBy, f.leadSeq, f.leadEra)
	s.HomeOnly = f.marks&revealsHome != 0
	r.p.situate(&s, r.p.chosen(f.thing))
	s.Hazard, s.Clear = r.Hazard(), !r.unsafe && isClear(r.p.policy.Rule(s.Thing, s.Attribute), f.rule, s.Value, f.rank)
	return s
}

// Escalated yields the facts that have a rank and pass the filter, in no order.
func (v View) Escalated(filter Filter) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		s := v.p.sieve(filter)
		for i, word := range v.p.escalated {
			for ; word != 0; word &= word - 1 {
				f := v.p.facts.at(uint32(i*64 + bits.TrailingZeros64(word)))
				if s.fact(f) && s.thing(f.thing) && !yield(Row{p: v.p, f: f}) {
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
				if s.fact(f) && !yield(Row{p: v.p, f: f}) {
					return
				}
			}
		}
	}
}
