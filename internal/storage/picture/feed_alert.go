package picture

import (
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// An Interest says which changes a follower wants. The zero Interest is all.
type Interest struct {
	// Filter is read as by OfNames.
	Filter Filter
	// If any of these is set, only the facts whose hazard has begun or ended, or that have fallen due.
	Began, Ended, FellDue bool

	// Among are the things of a pass that TakeOver has begun, in order. Held gives what the follower may have of their facts. Neither is encoded.
	Among []string                    `cbor:"-"`
	Held  map[answer.Key]answer.State `cbor:"-"`
}

// Alerts reports whether the follower wants only some kinds of change.
func (in *Interest) Alerts() bool { return in.Began || in.Ended || in.FellDue }

// OfNames returns the test of a fact's thing, attribute and place. A thing with no place may be anywhere, and passes.
func (f Filter) OfNames() func(answer.Key, geometry.Place) bool {
	f.Unplaced = AllUnplaced
	s := sieveOf(f)
	return func(key answer.Key, place geometry.Place) bool {
		return (s.attributes == nil || s.attributes.hasName(key.Attribute)) && s.thing(key.Thing, &choice{place, place})
	}
}

// A transition is the last time that this picture saw a fact's hazard begin or end, and what the fact had said
// until then. Like the counts of changes, it is one replica's own, and no digest covers it.
type transition struct {
	count uint64 // zero for none
	value record.Value
	rule  verdict.Rule
	marks uint8
}

// follow gives a row the transition from the one that it replaces, which is at a cursor or is nil. The change has a count.
func (r *row) follow(was *row, old *run.Cursor, count uint64) {
	if old == nil {
		was.transition, was.outcome = transition{}, outcome{value: record.Value{Kind: record.Withdrawn}}
	}
	if r.transition = was.transition; (r.marks^was.marks)&showsHazard == 0 {
		return
	}
	if old != nil {
		was.readVerdict(old)
	}
	r.transition = transition{count, was.value, was.rule, was.marks}
}

func (t *transition) write(w *run.Writer) {
	if w.Number(t.count); t.count > 0 {
		w.Value(t.value)
		w.Byte(uint8(t.rule))
		w.Byte(t.marks)
	}
}

func (t *transition) read(in *run.Reader) {
	if t.count = in.Number(); t.count > 0 {
		t.value, t.rule, t.marks = in.Value(), verdict.Rule(in.Byte()), in.Byte()
	}
}

// alerted reports whether a follower of alerts wants a row that has changed, or has aged, since some count.
func (in *Interest) alerted(r Row, key answer.Key, changed, aged bool, since uint64) bool {
	if turned := changed && (r.transition.count > since || in.Held[key].Hazard); turned && (r.Hazard() && in.Began || !r.Hazard() && in.Ended) {
		return true
	}
	return (aged || changed) && in.FellDue && r.Overdue()
}

// tellEarlier gives a fact what it said before its hazard began or ended, if that was after some count.
func (in *Interest) tellEarlier(r Row, s *answer.Summary, since uint64) {
	if held, known := in.Held[s.Key]; known && held.Hazard != s.Hazard && (held != SomeHazard || r.transition.count <= since) {
		s.Before = &held
	} else if t := r.transition; t.count > since {
		t.value.Text = strings.Clone(t.value.Text)
		s.Before = &answer.State{Status: t.rule.Status().String(), Value: t.value, Hazard: t.marks&showsHazard != 0, Queued: t.marks&isEscalated != 0}
		s.HomeOnly = s.HomeOnly || t.marks&revealsHome != 0
	}
}

// alertsFrom returns the count up to which a follower has been told of every transition.
func (m *Mark) alertsFrom() uint64 {
	if m.Pass.TakenOver {
		return 0
	}
	return m.Pass.From
}
