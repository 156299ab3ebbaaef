package picture

import (
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A Fingerprint is as much of a policy as tells which groups another policy may change. The zero Fingerprint differs from every other in all.
type Fingerprint struct{ of *fingerprint }

// Fingerprint returns that of the read's policy.
func (p *Partition) Fingerprint() Fingerprint { return Fingerprint{p.edition().fingerprint} }

// A Shift says which groups a change of policy may show differently, besides those whose ids it moves.
type Shift struct {
	All       bool
	Crossings bool // those whose Amendments say SpansEras
	// And those with a claim of one of these.
	Sources []run.Source
	Eras    map[record.Era]bool
}

// Since returns the shift from another fingerprint.
func (s Fingerprint) Since(before Fingerprint) Shift {
	between := shiftBetween(before.of, s.of)
	return Shift{between.all, between.crossings, between.sources, between.eras}
}

// NamesClaims reports whether Shifted can find anything.
func (s Shift) NamesClaims() bool { return len(s.Sources)+len(s.Eras) > 0 }

// Shifted returns, in order, the things that have a claim of one of a shift's sources or eras.
func (p *Partition) Shifted(by Shift) (things []string) {
	b, s := takeWorkspace(), shift{sources: by.Sources, eras: by.Eras}
	defer workspaces.GiveBack(b)
	p.note(p.facts(&b.entry, walk{leads: s.reaches}, func() bool {
		if s.touches(b.entry.Claims, nil) {
			things = append(things, strings.Clone(b.entry.Key.Thing))
		}
		return true
	}))
	return slices.Compact(things)
}
