package picture

import (
	"cmp"
	"iter"

	"entente/internal/verdict"
)

// Things yields, for each thing that has facts which pass the filter, the one of
// them that tells most of danger. Its summary is clear only if no fact of the thing,
// whether it passes or not, leaves room for danger.
func (v View) Things(filter Filter) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		p, s := v.p, v.p.sieve(filter)
		for thing := range p.things.used {
			if !s.thing(thing) {
				continue
			}
			row, most := Row{p: p}, 0
			for id, f := range p.factsOf(thing) {
				concern := p.recallConcern(id, f)
				row.unsafe = row.unsafe || concern == verdict.Unread || concern > verdict.AllClear
				if n := attention(concern, f.rank > 0); s.fact(f) && (row.f == nil || n > most || n == most && p.before(f, row.f)) {
					row.f, most = f, n
				}
			}
			if row.f != nil && !yield(row) {
				return
			}
		}
	}
}

// A knownConcern is a fact's concern, as of a count of its changes. Reading every value
// against the treaty for each tile would take five times as long as the rest.
type knownConcern struct {
	changed uint32 // the low bits
	concern verdict.Concern
	known   bool
}

func (p *Partition) recallConcern(id uint32, f *fact) verdict.Concern {
	r := p.concerns.reach(id)
	if !r.known || r.changed != uint32(f.changed) {
		*r = knownConcern{uint32(f.changed), p.concern(f), true}
	}
	return r.concern
}

// concern is that of a fact's value, except that only a settled value in no queue is safe.
func (p *Partition) concern(f *fact) verdict.Concern {
	if f.marks&showsHazard != 0 {
		return verdict.Hazardous
	}
	c := p.policy.Concern(p.nameOf(f.thing), p.text(f.attribute), p.value(f.kind, f.mant, f.exp))
	if (c == verdict.SafeReading || c == verdict.AllClear) && (f.rank > 0 || f.rule.Status() != verdict.Settled) {
		return verdict.Unlisted
	}
	return c
}

// attention orders facts by concern. One that waits for a decision comes just below the
// hazards, or if it only describes its thing, just above the all-clears.
func attention(c verdict.Concern, queued bool) int {
	switch {
	case queued && c <= verdict.Unread:
		return 2*int(verdict.AllClear) + 1
	case queued && c < verdict.Hazardous:
		return 2*int(verdict.Hazardous) - 1
	}
	return 2 * int(c)
}

// before orders facts that need as much attention: by rank, then a state such as
// "closed" before a gauge, since it says more at a glance, then by name.
func (p *Partition) before(a, b *fact) bool {
	if a.rank == b.rank && hasText(a.kind) != hasText(b.kind) {
		return hasText(a.kind)
	}
	return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(p.text(a.attribute), p.text(b.attribute))) < 0
}
