package picture

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// An Amendment is the rows that a Group gives one of its ids, in place of those that the id has by itself.
type Amendment struct {
	Thing  string
	totals Totals // that it adds to its partition's
	place  choice
	rows   []amendedRow // in order
	memo   []byte
}

// An amendedRow is the same under each of the ids that are judged as one.
type amendedRow struct {
	attribute string
	outcome
	authorities []string
}

// seal makes a row's news differ with the ids that it is of, and with the reason for any doubt. A twin that casts none is no news.
func (r *amendedRow) seal(g *Group, reason string, isNews bool) {
	if isNews {
		r.news = mix(mix(r.news, uint64(r.rank)<<8|uint64(r.marks)), xxh3.HashString(reason))
		for place := range g.joint.All {
			r.news = mix(r.news, xxh3.HashString(g.graph.IDs[place]))
		}
		r.news = fold(r.news) | 1
	}
	r.marks |= mark(r.hash != r.news, hasOwnNews) // its hash stays the verdict's, for Row.InputsDigest
}

// label returns a hash of all that the row shows, some of which can change without being news, as by an echo. It is zero for one that has gone.
func (r *amendedRow) label() uint64 {
	if r.news == 0 {
		return 0
	}
	h := mix(mix(mix(r.told(), r.hash), uint64(r.inputs)<<8|uint64(r.marks)), r.leadSeq)
	if r.lead != nil {
		h = mix(h, r.lead.Hash)
	}
	return fold(h)
}

// A sharedRow is a fact as it is without home-only reports. It has no Summary if there is none.
type sharedRow struct {
	Summary     *answer.Summary
	Doubted     bool
	Rule        verdict.Rule
	Concern     verdict.Concern
	Due         timeline.Instant
	Authorities []string
	hash        uint64
}

// totals returns what the row adds to those that networks compare.
func (s *sharedRow) totals() Totals {
	return (&outcome{hash: s.hash, marks: mark(s.Summary != nil && s.Summary.Rank > 0, countsAsQueued)}).totals()
}

// A drafter makes Amendments, in room of its own.
type drafter struct {
	workspace  *workspace
	amendments slab[Amendment]
	rows       slab[amendedRow]
	names      slab[string]
	memos      slab[byte]

	// These are of the group in hand.
	attributes []string
	pairs      []sameas.Pair
	spelt      []byte
}

// Reset ends the use of all the Amendments so far.
func (d *drafter) Reset() {
	d.amendments.reset()
	d.rows.reset()
	d.names.reset()
	d.memos.reset()
}

// Amendments returns that of the group's id, and of each id that is judged as one with it and leads to the same group.
func (g *Group) Amendments() []Amendment {
	d := drafter{workspace: takeFrom(&poolingWorkspaces)}
	defer poolingWorkspaces.GiveBack(d.workspace)
	return d.draft(g, g.all.Reach(g.graph.IDs[g.place], true))
}

// Rows returns a picture in memory that shows one id as its partition would, and nothing else. Nothing is Missing for the id.
func (all *Members) Rows(id string) (*Partition, error) {
	p := Open(Config{}, all.policy).Partition(record.PartitionOf(id)).At(all.now)
	g := all.Group(id, false)
	amendments := g.Amendments()
	p.otherPolicy = g.hasOtherPolicy()
	own := &amendments[slices.IndexFunc(amendments, func(a Amendment) bool { return a.Thing == id })]
	p.Settle()
	return p, p.Amend([]*Amendment{own})
}

// draft is Amendments, given all that the id's links have ever led to.
func (d *drafter) draft(g *Group, reach []string) []Amendment {
	abroad := g.abroad()
	d.attributes = g.everAttributes(d.attributes[:0], reach)
	a, notes := Amendment{place: g.choice(g.joint), rows: d.rows.take(len(d.attributes))}, memo{}
	for _, attribute := range d.attributes {
		d.addRow(&a, &notes, g, abroad, attribute)
	}
	notes.Unsafe, notes.UnsafeAtHome = g.othersLeaveRoom()
	notes.Coverage = g.coverage(d.workspace)
	ids, counted := g.joint, g.joint.First()
	if abroad != nil && abroad.joint != g.joint {
		ids, counted = sameas.Only(g.place), abroad.joint.First()
	}
	all := d.amendments.take(len(g.members))
	for place := range ids.All {
		own := a
		if own.Thing = g.members[place].Thing; place != counted {
			own.totals = Totals{}
		}
		d.pairs = g.graph.PairsIn(d.pairs, place, g.all.Node)
		d.spelt = notes.appendFor(d.spelt[:0], g, place, d.pairs)
		own.memo = d.memos.clone(d.spelt)
		all = append(all, own)
	}
	return all
}

// spansEras reports whether the reports under the group's ids are of several networks or eras.
func (g *Group) spansEras() bool {
	var first *run.Claim
	for m := range g.allKin {
		if m.Skipped != nil {
			return true // as far as is known
		}
		for _, e := range m.Facts {
			first = cmp.Or(first, &e.Claims[0])
			for i := range e.Claims {
				if c := &e.Claims[i]; c.Stamp.Era != first.Stamp.Era || c.Teller.Network != first.Teller.Network {
					return true
				}
			}
		}
	}
	return false
}

// othersLeaveRoom reports whether an id that is not judged as one with this leaves room for danger, and whether that rests on home-only reports.
func (g *Group) othersLeaveRoom() (unsafe, atHome bool) {
	for place := range g.members {
		if ids := g.graph.Joint(place); ids != g.joint && ids.First() == place {
			for _, attribute := range g.attributes(ids) {
				if r := g.rival(ids, attribute); r.unsafe {
					unsafe, atHome = true, atHome || r.HomeOnly
				}
			}
		}
	}
	for _, r := range g.relatives() {
		for _, f := range r.facts {
			if f.unsafe && !f.stopped {
				unsafe, atHome = true, atHome || f.HomeOnly
			}
		}
	}
	return unsafe, atHome
}

// everAttributes fills an empty list with the id's attributes, and any that it may once have had by a link. A follower of the change feed must be told that those have gone.
func (g *Group) everAttributes(attributes, reach []string) []string {
	if len(g.members[g.place].Links) == 0 {
		return g.Attributes()
	}
	if g.mayHideHazard(statusAttribute) {
		attributes = append(attributes, statusAttribute)
	}
	for _, id := range reach {
		for _, e := range g.all.byID[id].Facts {
			attributes = append(attributes, e.Key.Attribute)
		}
	}
	slices.Sort(attributes)
	return slices.Compact(attributes)
}

func (d *drafter) addRow(a *Amendment, notes *memo, g, abroad *Group, attribute string) {
	b := d.workspace
	if !g.poolShown(b, attribute) {
		if a.rows = append(a.rows, amendedRow{attribute: attribute, outcome: goneRow.outcome}); abroad != nil {
			a.totals = a.totals.Plus(new(abroad.sharedRow(b, attribute)).totals())
		}
		return
	}
	done := g.withSkipped(b)
	f := b.weigh(g.policy)
	heeded, doubt, doubted := g.heededRow(b, attribute, &f)
	r, fact := amendedRow{attribute: attribute, outcome: heeded, authorities: d.names.clone(b.authorities.names)}, factMemo{Attribute: attribute}
	if doubted {
		fact.Reason = doubt.Reason()
	}
	fact.Pending = b.pending(g.policy, &f)
	done()
	counted := (&outcome{hash: f.hash, marks: mark(r.rank > 0, countsAsQueued)}).totals()
	if abroad != nil {
		shared := abroad.sharedRow(b, attribute)
		r.marks |= mark(g.drawsOtherwise(abroad, attribute), revealsHome)
		if r.marks&revealsHome != 0 || shared.Doubted != (fact.Reason != "") {
			fact.Abroad = &shared
		}
		r.marks |= mark(shared.Doubted && !doubted, revealsHome)
		counted = shared.totals()
	}
	noted := fact.Reason != "" || fact.Abroad != nil || fact.Pending != nil
	if noted {
		notes.Facts = append(notes.Facts, fact)
	}
	r.seal(g, fact.Reason, noted || len(g.members[g.place].Links) > 0)
	a.rows, a.totals = append(a.rows, r), a.totals.Plus(counted)
}

// goneRow is that of a fact with no inputs, which no list shows.
var goneRow = row{outcome: outcome{value: record.Value{Kind: record.Withdrawn}}}

func (g *Group) sharedRow(b *workspace, attribute string) (s sharedRow) {
	if !g.poolShown(b, attribute) {
		return s
	}
	f := b.weigh(g.policy)
	s.Summary, s.Authorities = new(b.present(g.policy, &f, Span{Offset: int(f.inputs)}).Summary), slices.Clone(b.authorities.names)
	r, d, doubted := g.heededRow(b, attribute, &f)
	if s.Doubted = doubted; doubted {
		d.Flag(s.Summary)
	}
	s.Rule, s.Concern, s.Due, s.hash = r.rule, r.concern, r.due, f.hash
	return s
}

// of returns the shared row of one of the ids for which it was made, as a list shows and filters it.
func (s *sharedRow) of(r Row) (answer.Summary, *listed) {
	shown, l := *s.Summary, &listed{view: r.view, key: r.key}
	l.authorities, l.outcome = s.Authorities, outcome{
		value: shown.Value, rule: s.Rule, concern: s.Concern, rank: uint16(shown.Rank), due: s.Due, marks: mark(shown.Hazard, showsHazard) | mark(shown.ClearButForCaveats(), showsClear),
	}
	if shown.Thing, shown.SameAs = strings.Clone(r.key.Thing), r.view.memoOf(r.key.Thing).SameAs; shown.Rank > 0 {
		shown.Case = shown.CaseID().String()
	}
	Row{l}.qualify(&shown)
	return shown, l
}
