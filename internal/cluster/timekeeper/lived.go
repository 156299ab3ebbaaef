package timekeeper

import (
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// These bound the time file. The oldest eras are forgotten, and the oldest gaps are closed.
const erasRecalled, stretchesRecalled = 256, 32

// Lived is some stretches of a network's time, in milliseconds of each era.
type Lived map[record.Era]frontier.Ranges

func stretchOf(from, to time.Duration) frontier.Range {
	return frontier.Range{From: uint64(max(from, 0).Milliseconds()), To: uint64(max(to, 0).Milliseconds()) + 1}
}

// covers reports whether a moment is in a stretch, or within tokenLead after one.
func (l Lived) covers(m Moment) bool {
	return slices.ContainsFunc(l[m.Era], func(r frontier.Range) bool { return r.Within(stretchOf(m.at()-tokenLead, m.at())).Len() > 0 })
}

// Covers reports whether each moment of other is in a stretch, or within tokenLead after one.
func (l Lived) Covers(other Lived) bool {
	for era, rest := range other {
		for _, r := range l[era] {
			rest = rest.Minus(frontier.Range{From: r.From, To: r.To + uint64(tokenLead.Milliseconds())})
		}
		if len(rest) > 0 {
			return false
		}
	}
	return true
}

// Add adds the stretches of other.
func (l Lived) Add(other Lived) {
	for era, stretches := range other {
		all := l[era]
		for _, r := range stretches {
			if all = all.Plus(r); len(all) > stretchesRecalled {
				all = all.Plus(frontier.Range{From: all[0].From, To: all[1].To})
			}
		}
		l[era] = all
	}
	for len(l) > erasRecalled {
		delete(l, l.firstEra())
	}
}

func (l Lived) firstEra() record.Era { return slices.Min(slices.Collect(maps.Keys(l))) }

// Keep removes whatever is not in other too.
func (l Lived) Keep(other Lived) {
	for era, stretches := range l {
		for _, r := range stretches {
			for _, lacking := range other[era].Lacks(r) {
				l[era] = l[era].Minus(lacking)
			}
		}
		if len(l[era]) == 0 {
			delete(l, era)
		}
	}
}
