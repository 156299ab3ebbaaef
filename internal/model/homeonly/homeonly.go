// Package homeonly decides which observations would give a home-only report away,
// and so must stay at home with it: those that repeat, retell, cite, withdraw or rule on one.
package homeonly

import (
	"encoding/json"
	"slices"

	"entente/internal/record"
	"entente/internal/treaty"
	"entente/internal/verdict"
)

// Refers reports whether a shareable record speaks of others. Only those, and those that it Retells, can give one away.
func Refers(r *record.Record) bool {
	e := r.Extra
	return !r.HomeOnly && (r.Value.Kind == record.Withdrawn || mayHoldID(r.Value.Text) ||
		e != nil && (e.Repeats != "" || e.Cites != "" || e.Ruling != "" || mayHoldID(e.Note) || mayHoldID(e.Bulletin)))
}

// MayReveal reports whether a record that Refers could give away a report of one
// of some sources. It spares most records a look at their thing's history.
func MayReveal(r *record.Record, sources map[string]bool) bool {
	if len(sources) == 0 {
		return false
	}
	return sources[r.Teller.Source] || r.Extra != nil && (r.Extra.Ruling != "" || r.Extra.Bulletin != "") ||
		slices.ContainsFunc(referencesOf(r), func(ref record.Reference) bool {
			return isUnnamed(ref) || ref.ID != record.ID{} || ref.Network == r.Teller.Network && sources[ref.Source]
		})
}

func isUnnamed(ref record.Reference) bool { return ref.Network == record.Unnamed }

func referencesOf(r *record.Record) []record.Reference {
	if r.Extra == nil {
		return nil
	}
	return append(record.References(json.RawMessage(r.Extra.Repeats)), record.References(json.RawMessage(r.Extra.Cites))...)
}

// A presence says in which lanes something occurs.
type presence struct{ home, shared bool }

func note[K comparable](in map[K]presence, key K, r *record.Record) {
	p := in[key]
	in[key] = presence{p.home || r.HomeOnly, p.shared || !r.HomeOnly}
}

func (p presence) onlyHome() bool { return p.home && !p.shared }

// A speaker is a source, or one of its witnesses on one attribute. One with only an
// attribute stands for every teller of a bulletin.
type speaker struct{ network, source, witness, attribute string }

// A Thing is the records of one thing. The zero value has none.
type Thing struct {
	Vouched Vouched

	tellings map[telling]presence
	ids      map[record.ID]presence
	reports  map[record.Reference]presence
	sources  map[speaker]presence // on any attribute
	claims   map[speaker]presence // withdrawals aside
	values   map[string]*Values   // by attribute
}

// Add takes in a record, of any network.
func (t *Thing) Add(r *record.Record) {
	if t.ids == nil {
		t.ids, t.reports, t.tellings = map[record.ID]presence{}, map[record.Reference]presence{}, map[telling]presence{}
		t.sources, t.claims, t.values = map[speaker]presence{}, map[speaker]presence{}, map[string]*Values{}
	}
	by := r.Teller
	if isTelling(r) {
		note(t.tellings, telling{r.Extra.Bulletin, r.Attribute}, r)
	}
	note(t.ids, r.ID(), r)
	note(t.reports, record.Reference{Network: by.Network, Source: by.Source, Boot: by.Boot, Seq: r.Seq}, r)
	note(t.sources, speaker{network: by.Network, source: by.Source}, r)
	if r.Value.Kind != record.Withdrawn {
		note(t.claims, claimant(r), r)
	}
	if t.values[r.Attribute] == nil {
		t.values[r.Attribute] = new(Values)
	}
	t.values[r.Attribute].Add(r.Value, r.HomeOnly)
}

// claimant returns whose claim a record makes or withdraws. Any teller can withdraw a bulletin.
func claimant(r *record.Record) speaker {
	if r.Extra != nil && r.Extra.Bulletin != "" {
		return speaker{attribute: r.Attribute}
	}
	return speaker{r.Teller.Network, r.Teller.Source, r.Teller.WitnessName, r.Attribute}
}

// Admit adds a batch's records, marking as home-only those that would give a
// home-only one away. It returns their indexes.
func (t *Thing) Admit(batch []record.Record, policy *verdict.Policy) (kept []int) {
	for i := range batch {
		if !Refers(&batch[i]) && !Retells(&batch[i]) {
			t.Add(&batch[i])
		}
	}
	for i := range batch {
		if r := &batch[i]; Refers(r) || Retells(r) {
			if r.HomeOnly = t.keeps(r, policy.Rule(r.Thing, r.Attribute)); r.HomeOnly {
				kept = append(kept, i)
			}
			t.Add(r)
		}
	}
	return kept
}

// keeps reports whether a record must be saved as home-only. One that is already
// held stays as it was saved, since being home-only is part of its id.
func (t *Thing) keeps(r *record.Record, rule *treaty.Rule) bool {
	kept := *r
	kept.HomeOnly = true
	_, unheard := t.unheard(r)
	switch {
	case t.ids[r.ID()].shared:
		return false
	case t.ids[kept.ID()].home, slices.ContainsFunc(referencesOf(r), t.isHome), t.retellsHome(r), unheard:
		return true
	case r.Value.Kind == record.Withdrawn && t.withdrawsAtHome(r):
		return true
	case slices.ContainsFunc(referencesOf(r), isUnnamed):
		// A system that writes the picture back may be echoing any report.
		return t.values[r.Attribute].Private(r.Value, rule)
	case r.Extra == nil || r.Extra.Ruling == "":
		return false
	}
	weighed, _ := record.Weighed(r.Extra.Ruling)
	return slices.ContainsFunc(weighed, func(id record.ID) bool { return t.ids[id].home }) ||
		r.Value.Kind != record.Withdrawn && t.values[r.Attribute].Private(r.Value, rule)
}

// withdrawsAtHome reports whether a withdrawal takes back only home-only claims. One
// that takes back nothing is like all that its source has said of the thing.
func (t *Thing) withdrawsAtHome(r *record.Record) bool {
	if p, held := t.claims[claimant(r)]; held {
		return p.onlyHome()
	}
	return t.sources[speaker{network: r.Teller.Network, source: r.Teller.Source}].onlyHome()
}

// isHome reports whether a reference names a home-only report. One that has yet to
// arrive is taken to be like all that its source has said of the thing.
func (t *Thing) isHome(ref record.Reference) bool {
	if ref.ID != (record.ID{}) {
		return t.ids[ref.ID].home
	}
	if p, held := t.reports[ref]; held {
		return p.home
	}
	return t.sources[speaker{network: ref.Network, source: ref.Source}].onlyHome()
}

// Values are those reported on one fact. The zero value, and nil, have none.
type Values struct{ home, shared []record.Value }

// Add takes in the value of a report.
func (v *Values) Add(value record.Value, homeOnly bool) {
	if homeOnly {
		v.home = append(v.home, value)
	} else {
		v.shared = append(v.shared, value)
	}
}

// Private reports whether a ruling or an echo may have its value from home-only reports
// alone. A value that the treaty does not list may be one of theirs, reworded.
func (v *Values) Private(value record.Value, rule *treaty.Rule) bool {
	if v == nil || len(v.home) == 0 {
		return false
	}
	ruled := rule.Read(value)
	says := func(said record.Value) bool { return rule.Read(said) == ruled }
	listed := slices.Contains(rule.Hazards, ruled.Value) || slices.Contains(rule.Clear, ruled.Value)
	return !slices.ContainsFunc(v.shared, says) && (len(v.shared) == 0 || !listed || slices.ContainsFunc(v.home, says))
}
