package picture

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// CutRuns are runs of one origin's claims, for the lists of a Cut. Their home-only claims do not count.
type CutRuns struct {
	Earlier, New  []*run.Run // only to say which things those lists speak of
	Before, Added []*run.Run // all of the cut; Before is what the importer's rows were made from
	Asks          []summary.Ask
}

// MakeBodies returns a body for each of some disjoint sets of tiers. The bytes
// follow from the claims, the asks and the policy's summary.Basis, however the claims are divided among runs.
func MakeBodies(policy *verdict.Policy, cut CutRuns, tiers ...summary.Tiers) (map[summary.Tiers][]byte, error) {
	m := &maker{
		policy: policy, workspace: takeWorkspace(),
		earlier: scans(cut.Earlier), news: scans(cut.New), claims: scans(slices.Concat(cut.Before, cut.Added)), before: len(cut.Before),
	}
	defer workspaces.GiveBack(m.workspace)
	for _, some := range tiers {
		m.bodies = append(m.bodies, tierWriter{summary.NewWriter(policy), some})
	}
	m.walk(cut.Asks)
	err := slices.Concat(m.earlier, m.news, m.claims).Err()
	bodies := map[summary.Tiers][]byte{}
	for _, w := range m.bodies {
		if err == nil {
			bodies[w.tiers], err = w.Close()
		}
	}
	return bodies, err
}

func scans(runs []*run.Run) (cursors run.Cursors) {
	for _, r := range runs {
		cursors = append(cursors, r.Scan())
	}
	return cursors
}

// A maker goes once through the things of a cut.
type maker struct {
	policy *verdict.Policy
	bodies []tierWriter

	earlier, news, claims run.Cursors
	before                int // of the claims' cursors, how many are of Before

	workspace *workspace
	added     run.Entry // of the key whose earlier claims are in the workspace
	thing     summary.Thing
	entries   []verdict.Entry // of its rows
	tier      summary.Tiers   // its own, so far
}

func (m *maker) isUrgent(thing string) bool {
	return m.policy.Treaty != nil && m.policy.Treaty.Urgent(record.KindOf(thing))
}

type tierWriter struct {
	*summary.Writer
	tiers summary.Tiers
}

// writer returns one that takes any of some tiers, or nil.
func (m *maker) writer(tiers summary.Tiers) *summary.Writer {
	for _, w := range m.bodies {
		if w.tiers&tiers != 0 {
			return w.Writer
		}
	}
	return nil
}

// wants reports whether a thing may be of one of the tiers, by its kind alone.
func (m *maker) wants(thing string) bool {
	if m.isUrgent(thing) {
		return m.writer(summary.Urgent) != nil
	}
	return m.writer(summary.Later) != nil
}

// walk visits the things that are new or asked about.
func (m *maker) walk(asks []summary.Ask) {
	m.news.Seek(run.Key{})
	for next := m.news.Least(); next != nil || len(asks) > 0; next = m.news.Least() {
		var ask summary.Ask
		if next != nil {
			ask.Thing = next.Key.Thing
		}
		if len(asks) > 0 && (next == nil || asks[0].Thing <= ask.Thing) {
			ask, asks = asks[0], asks[1:]
		}
		beyond := ask.Thing + "\x00"
		if m.wants(ask.Thing) {
			m.visit(&ask)
		} else if kind, _, ok := strings.Cut(ask.Thing, "/"); ok {
			beyond = kind + string('/'+1)
		}
		m.news.Seek(run.Key{Thing: beyond})
	}
}

func (m *maker) visit(ask *summary.Ask) {
	before := 0
	if m.mention(m.earlier, ask.Thing) {
		before = m.before
	} else if !m.mention(m.news, ask.Thing) {
		return
	}
	t := &m.thing
	*t, m.entries, m.tier = summary.Thing{Name: ask.Thing, Rows: t.Rows[:0]}, m.entries[:0], summary.Rest
	m.claims.Seek(run.Key{Thing: t.Name})
	for c := m.claims.Least(); c != nil && c.Key.Thing == t.Name; c = m.claims.Least() {
		key := c.Key
		m.take(key, m.claims[:before], m.claims[before:], ask.About(key.Attribute))
		m.claims.Pass(key)
	}
	if m.isUrgent(t.Name) {
		m.tier = summary.Urgent
	}
	if w := m.writer(m.tier); w != nil && (t.Placed || len(t.Rows) > 0) {
		w.Add(t)
	}
}

// mention reports whether some runs have a shareable claim on a thing.
func (m *maker) mention(cursors run.Cursors, thing string) bool {
	for _, c := range cursors {
		for c.Seek(run.Key{Thing: thing, Fact: true}); c.Valid && c.Key.Thing == thing; c.Next() {
			if gatherShareable(&m.added, c.Key, run.Cursors{c}) {
				return true
			}
		}
	}
	return false
}

// gatherShareable fills an entry with what some cursors hold of a key that may cross, and reports whether there is any.
func gatherShareable(e *run.Entry, key run.Key, cursors run.Cursors) bool {
	if e.Reset(key); e.Gather(cursors) > 1 {
		e.Prune()
	}
	e.Claims = slices.DeleteFunc(e.Claims, func(c run.Claim) bool { return c.HomeOnly })
	e.Sightings = slices.DeleteFunc(e.Sightings, func(s run.Sighting) bool { return s.HomeOnly })
	return len(e.Claims)+len(e.Sightings) > 0
}

// take adds to the thing in hand what some claims change of a key, and the answer to a question on it.
func (m *maker) take(key run.Key, before, added run.Cursors, q verdict.Question) {
	e := &m.workspace.entry
	isNew := gatherShareable(&m.added, key, added)
	if !isNew && (q.Empty() || !key.Fact) {
		return
	}
	switch held := gatherShareable(e, key, before); {
	case !key.Fact:
		m.move(e.Sightings, m.added.Sightings)
	case held:
		was := summary.DraftOf(m.row(verdict.Question{}), m.workspace.idOf)
		e.Claims = append(e.Claims, m.added.Claims...)
		m.thing.Rows = append(m.thing.Rows, summary.Diff(key.Attribute, was, summary.DraftOf(m.row(q), m.workspace.idOf)))
	case isNew:
		from := len(m.entries)
		e.Claims, m.added.Claims = m.added.Claims, e.Claims
		m.entries = append(m.entries, m.row(q).Entries...)
		m.thing.Rows = append(m.thing.Rows, summary.Row{Attribute: key.Attribute, Entries: m.entries[from:]})
	}
}

func (m *maker) move(before, added []run.Sighting) {
	after := slices.Concat(before, added)
	old, wasPlaced := placing(m.policy, before)
	now, isPlaced := placing(m.policy, after)
	m.thing.Sightings, m.thing.Placed = now, isPlaced != wasPlaced || !slices.Equal(old, now)
}

// row returns that of the fact in the workspace.
func (m *maker) row(q verdict.Question) verdict.Row {
	b := m.workspace
	r := b.judge.Row(m.policy, b.entry.Key.Thing, b.entry.Key.Attribute, b.lay(), b.idOf, q)
	if r.Verdict.Hazard || r.Verdict.Rank > 0 {
		m.tier = summary.Hazards
	}
	return r
}

// placing returns those of an origin's sightings that can place a thing, whatever other
// networks say, and whether there are any at all. Mere withdrawals take back what the importer holds.
func placing(policy *verdict.Policy, sightings []run.Sighting) (kept []summary.Sighting, placed bool) {
	if !slices.ContainsFunc(sightings, func(s run.Sighting) bool { return s.Known() || s.Lineage == verdict.Bulletin }) {
		return nil, len(sightings) > 0
	}
	sightings, kept = setBackAtHome(policy, sightings)
	bids := bidsOf(policy, sightings)
	for i, b := range bids { // a summary may depend on no other network's crossings
		bids[i].at = timeAtHome(policy, b.Sighting)
	}
	stands := standsAmong(policy, bids)
	slices.SortFunc(bids, func(a, b bid) int {
		return cmp.Or(b.compare(a), record.CompareTellers(a.Teller, b.Teller), cmp.Compare(a.Attribute, b.Attribute), cmp.Compare(a.Lineage, b.Lineage), cmp.Compare(a.Bulletin, b.Bulletin))
	})
	outbid, shapes := false, map[geometry.Shape]bool{}
	for _, b := range bids {
		// Another network can take back a bulletin's place, or bring a point that lies on a shape.
		bulletin := b.Lineage == verdict.Bulletin
		if bulletin && !b.Known() || stands(b) && (!outbid || b.Shape != "" && !shapes[b.Shape]) {
			kept = append(kept, summary.Sighting{Attribute: b.Attribute, Teller: b.Teller, Lineage: b.Lineage, Bulletin: b.Bulletin, At: b.at.label, Place: b.Place})
			outbid, shapes[b.Shape] = outbid || !bulletin, !bulletin
		}
	}
	return kept, true
}
