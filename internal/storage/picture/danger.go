package picture

import (
	"iter"

	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Unsafe reports whether the fact leaves room for danger, so that its thing is not clear.
func (r Row) Unsafe() bool { return leavesRoom(r.concernNow()) }

func leavesRoom(c verdict.Concern) bool { return c == verdict.Unread || c > verdict.AllClear }

// Things yields, for each thing that has facts which pass the filter, the one of
// them that tells most of danger. Its summary is clear only if no fact of the thing,
// whether it passes or not, leaves room for danger.
func (v View) Things(filter Filter) iter.Seq[Row] { return v.ThingsAfter(filter, func(Row) {}) }

// ThingsAfter is Things, and shows each fact of a thing, whether it passes or not, to a function before it yields that thing.
func (v View) ThingsAfter(filter Filter, each func(Row)) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		s := sieveOf(filter)
		var best listed
		var inputs run.Copy
		thing, most, bestRank, passes, unsafe := "", -1, 0, false, false
		end := func() bool {
			found := most >= 0 && passes
			most, best.ofThing, best.unsafe, unsafe = -1, true, unsafe, false
			return !found || yield(Row{&best})
		}
		for r := range v.rows(s, 0) {
			if r.key.Thing != thing && !end() {
				return
			}
			each(Row{r})
			thing, unsafe = r.key.Thing, unsafe || Row{r}.Unsafe()
			rank, concern := int(r.rank), Row{r}.concernNow()
			if s.Shareable && !(Row{r}).Shared() { // what others may not see must not hide what they may
				if theirs, listed := (Row{r}).ForOthers(); !listed {
					continue
				} else if theirs.Hazard {
					concern = verdict.Hazardous
				}
			}
			if n := attention(concern, rank > 0); n < most || n == most && (rank < bestRank || rank == bestRank && !r.before(&best)) {
				continue
			} else if ok := s.fact(r); ok || s.Chosen {
				best, most, bestRank, passes = *r, n, rank, ok
				best.unread = inputs.Of(r.unread)
			}
		}
		end()
	}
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

// before orders facts that need as much attention, and have one rank: a state such as
// "closed" before a gauge, since it says more at a glance, then by name.
func (l *listed) before(b *listed) bool {
	if isText := run.HasText(l.value.Kind); isText != run.HasText(b.value.Kind) {
		return isText
	}
	return l.key.Attribute < b.key.Attribute
}
