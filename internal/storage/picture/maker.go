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

// Change is Add for an importer that holds the rows of some of the records already. It writes
// only what the others change, and the answers to the ask.
func (m *Maker) Change(before, added []record.Record, ask summary.Ask) {
	before, added = shareable(before), shareable(added)
	some := added
	if len(some) == 0 {
		some = before
	}
	if len(some) == 0 || !m.Wants(some[0].Thing) {
		return
	}
	t := &m.thing
	*t, m.entries, m.tier = summary.Thing{Name: some[0].Thing, Rows: t.Rows[:0]}, m.entries[:0], summary.Rest
	if len(before) == 0 {
		m.reducer.Reduce(added, func(e *run.Entry) { m.first(e, &ask) })
	} else {
		m.follow(before, added, &ask)
	}
	if m.isUrgent(t.Name) {
		m.tier = summary.Urgent
	}
	if w := m.writer(m.tier); w != nil && (t.Placed || len(t.Rows) > 0) {
		w.Add(t)
	}
}

// first takes a key of which the importer has nothing.
func (m *Maker) first(e *run.Entry, ask *summary.Ask) {
	if !e.Key.Fact {
		m.thing.Sightings, m.thing.Placed = placing(m.policy, e.Sightings)
		return
	}
	from := len(m.entries)
	m.entries = append(m.entries, m.row(e, ask.About(e.Key.Attribute)).Entries...)
	m.thing.Rows = append(m.thing.Rows, summary.Row{Attribute: e.Key.Attribute, Entries: m.entries[from:]})
}

// follow goes once through a thing's history, which may be long, with the few keys that are added to.
func (m *Maker) follow(before, added []record.Record, ask *summary.Ask) {
	var news []run.Entry
	if len(added) > 0 {
		m.reducer.Reduce(added, func(e *run.Entry) {
			news = append(news, run.Entry{Key: e.Key, Claims: slices.Clone(e.Claims), Sightings: slices.Clone(e.Sightings)})
		})
	}
	m.reducer.Reduce(before, func(e *run.Entry) {
		for ; len(news) > 0 && news[0].Key.Compare(e.Key) < 0; news = news[1:] {
			m.first(&news[0], ask)
		}
		var more run.Entry
		if len(news) > 0 && news[0].Key == e.Key {
			more, news = news[0], news[1:]
		}
		if e.Key.Fact {
			m.patch(e, more.Claims, ask.About(e.Key.Attribute))
		} else if len(more.Sightings) > 0 {
			m.move(e.Sightings, more.Sightings)
		}
	})
	for i := range news {
		m.first(&news[i], ask)
	}
}

func (m *Maker) move(before, added []run.Sighting) {
	after := slices.Concat(before, added)
	old, wasPlaced := placing(m.policy, before)
	now, isPlaced := placing(m.policy, after)
	m.thing.Sightings, m.thing.Placed = now, isPlaced != wasPlaced || !slices.Equal(old, now)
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

func (m *Maker) patch(e *run.Entry, added []run.Claim, q verdict.Question) {
	if len(added) == 0 && q.Empty() {
		return
	}
	was := summary.DraftOf(m.row(e, verdict.Question{}), m.bench.idOf)
	e.Claims = append(e.Claims, added...)
	m.thing.Rows = append(m.thing.Rows, summary.Diff(e.Key.Attribute, was, summary.DraftOf(m.row(e, q), m.bench.idOf)))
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
