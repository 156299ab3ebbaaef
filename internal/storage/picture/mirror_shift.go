package picture

import (
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A Stance is as much of a policy as tells which groups another policy may change. The zero Stance differs from every other in all.
type Stance struct{ of *stance }

// Stance returns that of the read's policy.
func (p *Partition) Stance() Stance { return Stance{p.edition().stance} }

// A Shift says which groups a change of policy may show differently, besides those whose ids it moves.
type Shift struct {
	All       bool
	Crossings bool // those whose Amendments say SpansEras
	// And those with a claim of one of these.
	Sources []run.Source
	Eras    map[record.Era]bool
}

// Since returns the shift from another stance.
func (s Stance) Since(before Stance) Shift {
	between := shiftBetween(before.of, s.of)
	return Shift{between.all, between.crossings, between.sources, between.eras}
}

// NamesClaims reports whether Shifted can find anything.
func (s Shift) NamesClaims() bool { return len(s.Sources)+len(s.Eras) > 0 }

// Shifted returns, in order, the things that have a claim of one of a shift's sources or eras.
func (p *Partition) Shifted(by Shift) (things []string) {
	b, s := takeBench(), shift{sources: by.Sources, eras: by.Eras}
	defer benches.GiveBack(b)
	p.note(p.facts(&b.entry, walk{leads: s.reaches}, func() bool {
		if s.touches(b.entry.Claims, nil) {
			things = append(things, strings.Clone(b.entry.Key.Thing))
		}
		return true
	}))
	return slices.Compact(things)
}
