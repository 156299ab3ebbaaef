package picture

import (
	"iter"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

// An Amendment is the rows that a Group gives one of its ids, in place of those that the id has by itself.
type Amendment struct {
	Thing string
	place choice
	rows  []amendedRow // in order
	memo
	idle bool // they are just those that it has by itself
}

type amendedRow struct {
	attribute string
	row
}

// A memo is what a mirror keeps of a thing besides its rows.
type memo struct {
	_         struct{} `cbor:",toarray"`
	SameAs    []string
	Secondary bool
	// Unsafe says that another id which may be this thing leaves room for danger, and UnsafeAtHome that it rests on home-only reports.
	Unsafe, UnsafeAtHome bool
	Pairs                []sameas.Pair
	Facts                []factMemo // in order
	addend               `cbor:"-"`
}

// An addend is what a thing adds to its mirror's standing.
type addend struct {
	Added, Contested int64
	News             uint64
}

type factMemo struct {
	_         struct{} `cbor:",toarray"`
	Attribute string
	Reason    string     // for which a doubt queues it
	Abroad    *sharedRow // if a partner may see it otherwise
	Pending   *answer.Pending
}

// A sharedRow is a fact as it is without home-only reports. It has no Summary if there is none.
type sharedRow struct {
	Summary     *answer.Summary
	Doubted     bool
	Rule        verdict.Rule
	Concern     verdict.Concern
	Due         timeline.Instant
	Authorities []string
}

// Amendments yields some ids with the Amendments of their groups. It passes over an id whose own has been given, to any caller.
func (all *Members) Amendments(ids []string) iter.Seq2[string, []Amendment] {
	return func(yield func(string, []Amendment) bool) {
		b := takeFrom(&poolingBenches) // once, or all callers would queue for the list's lock
		defer poolingBenches.GiveBack(b)
		for _, id := range ids {
			if !all.byID[id].amended.Load() && !yield(id, all.Group(id, false).amendments(b)) {
				return
			}
		}
	}
}

// Amendments returns that of the group's id, and of each id that is judged as one with it and leads to the same group.
func (g *Group) Amendments() []Amendment {
	b := takeFrom(&poolingBenches)
	defer poolingBenches.GiveBack(b)
	return g.amendments(b)
}

func (g *Group) amendments(b *bench) (all []Amendment) {
	id := g.graph.IDs[g.place]
	var abroad *Group
	if len(g.policy.Kept) > 0 || slices.ContainsFunc(g.members, func(m *Member) bool { return m.shared != m }) {
		abroad = g.all.Group(id, true)
	}
	a := Amendment{place: g.choice(g.joint)}
	attributes := g.everAttributes()
	a.rows, all = make([]amendedRow, 0, len(attributes)), make([]Amendment, 0, len(g.members))
	for _, attribute := range attributes {
		g.amend(&a, b, abroad, attribute)
	}
	for place := range g.members {
		if ids := g.graph.Joint(place); ids != g.joint && ids.First() == place {
			for _, attribute := range g.attributes(ids) {
				if r := g.rival(ids, attribute); r.unsafe {
					a.Unsafe, a.UnsafeAtHome = true, a.UnsafeAtHome || r.homeOnly
				}
			}
		}
	}
	ids, counted := g.joint, g.joint.First()
	if abroad != nil && abroad.joint != g.joint {
		ids, counted = sameas.Only(g.place), abroad.joint.First()
	}
	for place := range ids.All {
		own, m := a, g.members[place]
		m.amended.Store(true)
		own.Thing, own.SameAs, own.Secondary = m.Thing, g.idsOf(g.joint&^sameas.Only(place)), place != g.joint.First()
		if place != counted {
			own.Added, own.Contested = 0, 0
		}
		own.Added, own.Contested = own.Added-m.Stored.Facts, own.Contested-m.Stored.Contested
		own.Pairs, own.idle = g.graph.Pairs(place, g.all.Node), len(m.Links)+len(a.Facts) == 0 && !a.Unsafe
		all = append(all, own)
	}
	return all
}

// everAttributes returns the id's attributes, and any that it may once have had by a link. A follower of the change feed must be told that those have gone.
func (g *Group) everAttributes() []string {
	if len(g.members[g.place].Links) == 0 {
		return g.Attributes()
	}
	var attributes []string
	for _, id := range g.all.Reach(g.graph.IDs[g.place], true) {
		for _, e := range g.all.byID[id].Facts {
			attributes = append(attributes, e.Key.Attribute)
		}
	}
	slices.Sort(attributes)
	return slices.Compact(attributes)
}

func (g *Group) amend(a *Amendment, b *bench, abroad *Group, attribute string) {
	if !g.pool(b, g.joint, attribute) {
		a.rows = append(a.rows, amendedRow{attribute, goneRow})
		return
	}
	f := b.weigh(g.policy)
	r, fact := row{outcome: f.outcome(), authorities: slices.Clone(b.authorities.names)}, factMemo{Attribute: attribute}
	if d, doubted := g.doubt(attribute, b.gist(&f)); doubted {
		fact.Reason = d.Reason()
		r.heed(d)
	}
	fact.Pending = b.pending(g.policy, &f)
	exists, queued := true, r.rank > 0
	if abroad != nil {
		shared := abroad.sharedRow(b, attribute)
		if exists = shared.Summary != nil; r.marks&revealsHome != 0 || shared.Doubted != (fact.Reason != "") || abroad.joint != g.joint {
			fact.Abroad = &shared
		}
		queued = exists && shared.Summary.Rank > 0
	}
	if fact.Reason != "" || fact.Abroad != nil || fact.Pending != nil {
		a.Facts = append(a.Facts, fact)
	}
	a.rows, a.Added, a.Contested = append(a.rows, amendedRow{attribute, r}), a.Added+int64(mark(exists, 1)), a.Contested+int64(mark(queued, 1))
}

// goneRow is that of a fact with no inputs, which no list shows.
var goneRow = row{outcome: outcome{value: record.Value{Kind: record.Withdrawn}}}

// heed does to a row what answer.Doubt.Flag does to a summary.
func (r *row) heed(d answer.Doubt) {
	if r.rank == 0 {
		r.rank = uint16(d.Rank)
	}
	if r.concern == verdict.AllClear || r.concern == verdict.SafeReading {
		r.concern = verdict.Unlisted
	}
	r.marks = r.marks&^showsClear | isEscalated | mark(d.HomeOnly, revealsHome)
}

func (g *Group) sharedRow(b *bench, attribute string) (s sharedRow) {
	if !g.pool(b, g.joint, attribute) {
		return s
	}
	f := b.weigh(g.policy)
	r := row{outcome: f.outcome()}
	s.Summary, s.Authorities = new(b.present(g.policy, &f, Span{Offset: int(f.inputs)}).Summary), slices.Clone(b.authorities.names)
	var d answer.Doubt
	if d, s.Doubted = g.doubt(attribute, b.gist(&f)); s.Doubted {
		d.Flag(s.Summary)
		r.heed(d)
	}
	s.Rule, s.Concern, s.Due = r.rule, r.concern, r.due
	return s
}

// of returns the shared row of one of the ids for which it was made, as a list shows and filters it.
func (s *sharedRow) of(r Row) (answer.Summary, *listed) {
	shown, l := *s.Summary, &listed{view: r.view}
	l.authorities, l.outcome = s.Authorities, outcome{
		value: shown.Value, rule: s.Rule, concern: s.Concern, rank: uint16(shown.Rank), due: s.Due, marks: mark(shown.Hazard, showsHazard) | mark(shown.Clear, showsClear),
	}
	if shown.Thing, shown.SameAs = strings.Clone(r.key.Thing), r.view.memoOf(r.key.Thing).SameAs; shown.Rank > 0 {
		shown.Case = shown.CaseID().String()
	}
	if (Row{l}).Overdue() {
		shown.MarkOverdue()
	}
	return shown, l
}
