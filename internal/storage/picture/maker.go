package picture

import (
	"cmp"
	"slices"

	"entente/internal/format/summary"
	"entente/internal/model/geometry"
	"entente/internal/record"
	"entente/internal/storage/run"
	"entente/internal/verdict"
)

// A Maker makes the bodies of one origin's summary of a partition. It reads no picture: the
// bytes follow from the records, the asks and the policy's summary.Basis, and from nothing else.
// It is not safe for concurrent use.
type Maker struct {
	policy  *verdict.Policy
	writers map[summary.Tiers]*summary.Writer
	reducer run.Reducer
	bench   *bench
	thing   summary.Thing
	entries []verdict.Entry // of its rows
	tier    summary.Tiers   // its own, so far
}

// NewMaker returns a Maker of one body for each of some tiers or, for summary.All, of one for them all.
func NewMaker(policy *verdict.Policy, tiers summary.Tiers) *Maker {
	m := &Maker{policy: policy, writers: map[summary.Tiers]*summary.Writer{}, bench: takeBench()}
	for _, tier := range []summary.Tiers{summary.All, summary.Urgent, summary.Hazards, summary.Rest} {
		if tiers&tier == tier {
			m.writers[tier], tiers = summary.NewWriter(policy), tiers&^tier
		}
	}
	return m
}

func (m *Maker) isUrgent(thing string) bool {
	return m.policy.Treaty != nil && m.policy.Treaty.Urgent(record.KindOf(thing))
}

func (m *Maker) writer(tier summary.Tiers) *summary.Writer {
	if all := m.writers[summary.All]; all != nil {
		return all
	}
	return m.writers[tier]
}

// Wants reports whether a thing may be of one of the tiers, by its kind alone.
func (m *Maker) Wants(thing string) bool {
	if m.isUrgent(thing) {
		return m.writer(summary.Urgent) != nil
	}
	return m.writer(summary.Hazards) != nil || m.writer(summary.Rest) != nil
}

// Add takes all of the origin's records of the next thing, in any order and with any copies.
// Things must rise. It keeps nothing of the records.
func (m *Maker) Add(records []record.Record, ask summary.Ask) { m.Change(nil, records, ask) }

// Change is Add for an importer that holds the rows of an earlier part of the records. It writes
// only the difference, and the answers to the ask.
func (m *Maker) Change(before, after []record.Record, ask summary.Ask) {
	if before, after = shareable(before), shareable(after); len(after) == 0 || !m.Wants(after[0].Thing) {
		return
	}
	var held map[run.Key]run.Entry
	if len(before) > 0 {
		held = map[run.Key]run.Entry{}
		m.reducer.Reduce(before, func(e *run.Entry) {
			held[e.Key] = run.Entry{Key: e.Key, Label: e.Label, Claims: slices.Clone(e.Claims), Sightings: slices.Clone(e.Sightings)}
		})
	}
	t := &m.thing
	*t, m.entries, m.tier = summary.Thing{Name: after[0].Thing, Rows: t.Rows[:0]}, m.entries[:0], summary.Rest
	m.reducer.Reduce(after, func(e *run.Entry) {
		switch was, known := held[e.Key]; {
		case !e.Key.Fact:
			old, wasPlaced := placing(m.policy, was.Sightings)
			now, isPlaced := placing(m.policy, e.Sightings)
			t.Sightings, t.Placed = now, isPlaced != wasPlaced || !slices.Equal(old, now)
		case known:
			m.patch(&was, e, ask.About(e.Key.Attribute))
		default:
			from := len(m.entries)
			m.entries = append(m.entries, m.row(e, ask.About(e.Key.Attribute)).Entries...)
			t.Rows = append(t.Rows, summary.Row{Attribute: e.Key.Attribute, Entries: m.entries[from:]})
		}
	})
	if m.isUrgent(t.Name) {
		m.tier = summary.Urgent
	}
	if w := m.writer(m.tier); w != nil && (t.Placed || len(t.Rows) > 0) {
		w.Add(t)
	}
}

func shareable(records []record.Record) []record.Record {
	for i := range records {
		if records[i].HomeOnly {
			return slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return r.HomeOnly })
		}
	}
	return records
}

func (m *Maker) row(e *run.Entry, q verdict.Question) verdict.Row {
	b := m.bench
	b.entry = *e
	r := b.judge.Row(m.policy, e.Key.Thing, e.Key.Attribute, b.lay(), b.idOf, q)
	if r.Verdict.Hazard || r.Verdict.Rank > 0 {
		m.tier = summary.Hazards
	}
	return r
}

func (m *Maker) patch(before, after *run.Entry, q verdict.Question) {
	if q.Empty() && (before.Label == after.Label || sumOf(before) == sumOf(after)) {
		return
	}
	was := summary.DraftOf(m.row(before, verdict.Question{}), m.bench.idOf)
	m.thing.Rows = append(m.thing.Rows, summary.Diff(after.Key.Attribute, was, summary.DraftOf(m.row(after, q), m.bench.idOf)))
}

// sumOf stands for the claims of a fact that can matter. Unlike a label, it is blind to copies.
func sumOf(e *run.Entry) (sum uint64) {
	e.Prune()
	for i := range e.Claims {
		sum += hashInput(&e.Claims[i], new(verdict.Input))
	}
	return sum
}

// Body ends and returns the body of one of the tiers, or of summary.All.
func (m *Maker) Body(tier summary.Tiers) ([]byte, error) { return m.writers[tier].Close() }

// placing returns those of an origin's sightings that can place a thing, whatever other
// networks say, and whether any could.
func placing(policy *verdict.Policy, sightings []run.Sighting) (kept []summary.Sighting, placed bool) {
	if !slices.ContainsFunc(sightings, func(s run.Sighting) bool { return s.Known() || s.Lineage == verdict.Bulletin }) {
		return nil, false
	}
	bids := bidsOf(policy, sightings)
	stands := standsAmong(policy, bids)
	slices.SortFunc(bids, func(a, b bid) int {
		return cmp.Or(b.compare(a), record.CompareTellers(a.Teller, b.Teller), cmp.Compare(a.Attribute, b.Attribute), cmp.Compare(a.Lineage, b.Lineage), cmp.Compare(a.Bulletin, b.Bulletin))
	})
	outbid, shapes := false, map[geometry.Shape]bool{}
	for _, b := range bids {
		// Another network can take back a bulletin's place, or bring a point that lies on a shape.
		bulletin := b.Lineage == verdict.Bulletin
		if bulletin && !b.Known() || stands(b) && (!outbid || b.Shape != "" && !shapes[b.Shape]) {
			kept = append(kept, summary.Sighting{Attribute: b.Attribute, Teller: b.Teller, Lineage: b.Lineage, Bulletin: b.Bulletin, At: b.At, Place: b.Place})
			outbid, shapes[b.Shape] = outbid || !bulletin, !bulletin
		}
	}
	return kept, true
}
