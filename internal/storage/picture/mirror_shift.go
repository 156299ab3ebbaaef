package picture

import (
	"cmp"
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
	return Shift{between.all || between.skews, between.crossings, between.sources, between.eras}
}

// NamesClaims reports whether Shifted can find anything.
func (s Shift) NamesClaims() bool { return len(s.Sources)+len(s.Eras) > 0 }

// Shifted returns, in order, the things that have a claim of one of a shift's sources or eras.
func (p *Partition) Shifted(by Shift) (things []string) {
	b, s := takeWorkspace(), shift{sources: by.Sources, eras: by.Eras}
	defer workspaces.GiveBack(b)
	p.note(p.facts(&b.entry, walk{leads: s.reaches, places: true}, func() bool {
		if s.touches(b.entry.Claims, b.entry.Sightings) {
			things = append(things, strings.Clone(b.entry.Key.Thing))
		}
		return true
	}))
	return slices.Compact(things)
}

// TakeDue returns the grouped things that have changed since it was last called, or with all every one, for the caller to judge.
func (p *Partition) TakeDue(generation uint64, all bool) (things []string, err error) {
	p.Settle()
	err = p.amending(generation, func(w *amender) error {
		things, w.Groups.Hosts.Due = w.Groups.Hosts.Due.sorted(), nil
		if all {
			w.memos.Seek(run.Key{})
			for c := w.memos.Least(); c != nil; c = w.memos.After(c) {
				if c.Key.Attribute == record.LinkPrefix {
					things = append(things, c.Key.Thing)
				}
			}
		}
		return nil
	})
	return things, cmp.Or(p.Err(), err)
}

// JudgedUnder says under which policy all the groups have been judged, or with the zero Fingerprint that they are between two.
func (p *Partition) JudgedUnder(generation uint64, f Fingerprint) error {
	return p.amending(generation, func(w *amender) error { w.Groups.Hosts.Fingerprint = f.of; return nil })
}
