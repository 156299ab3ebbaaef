package homeonly

import (
	"encoding/json"
	"slices"

	"entente/internal/record"
)

// A Citation names a report of the citing record's own network: by id, or else by the rest.
type Citation struct {
	ID           record.ID
	Source, Boot string
	Seq          uint64
}

// Citations returns what a record cites that could be a home-only report.
func Citations(r *record.Record) (all []Citation) {
	if r.Extra == nil || r.Extra.Cites == "" {
		return nil
	}
	for _, ref := range record.References(json.RawMessage(r.Extra.Cites)) {
		if ref.ID != (record.ID{}) {
			all = append(all, Citation{ID: ref.ID})
		} else if ref.Network == r.Teller.Network {
			all = append(all, Citation{Source: ref.Source, Boot: ref.Boot, Seq: ref.Seq})
		}
	}
	return all
}

// Cited says of some citations whether each has been found to name a home-only report.
type Cited map[Citation]bool

// Find looks for them among some records.
func (c Cited) Find(records []record.Record) {
	for i := range records {
		r := &records[i]
		if !r.HomeOnly {
			continue
		}
		for _, name := range [...]Citation{{ID: r.ID()}, {Source: r.Teller.Source, Boot: r.Teller.Boot, Seq: r.Seq}} {
			if _, wanted := c[name]; wanted {
				c[name] = true
			}
		}
	}
}

// CitesElsewhere reports whether a record cites a report that the thing does not have.
func (t *Thing) CitesElsewhere(r *record.Record) bool {
	return slices.ContainsFunc(Citations(r), func(c Citation) bool {
		_, byID := t.ids[c.ID]
		_, byName := t.reports[record.Reference{Network: r.Teller.Network, Source: c.Source, Boot: c.Boot, Seq: c.Seq}]
		return !byID && !byName
	})
}

// Shares reports whether the thing has a record as a shareable one.
func (t *Thing) Shares(r *record.Record) bool { return t.ids[r.ID()].shared }
