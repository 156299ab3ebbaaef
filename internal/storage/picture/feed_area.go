package picture

import (
	"math"
	"slices"

	"github.com/paulmach/orb"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/storage/run"
)

// A trail is where this picture has shown a fact before its present place. Like a transition, it is one replica's own.
type trail struct {
	count   uint64    // of the last move, or zero for none
	earlier uint64    // of the move before that
	from    orb.Point // of the place that it last left; zero if it had none
	reach   orb.Bound // holds every place that it has left
	shaped  bool      // the last was more than its point
	carried bool      // it has moved while its latest hazard stood
}

// leave notes that a row's thing has left a place, by the change of a count.
func (r *row) leave(place geometry.Place, count uint64) {
	reach := place.Reach()
	if r.trail.count > 0 {
		reach = reach.Union(r.trail.reach)
	}
	r.trail = trail{count, r.trail.count, place.Point, reach, place.Shape != "", r.trail.carried || r.marks&showsHazard != 0}
}

// reachSteps is how many a degree of a trail's reach is stored as.
const reachSteps = 1 << 12

func (t *trail) write(w *run.Writer) {
	if w.Number(t.count); t.count == 0 {
		return
	}
	w.Number(t.earlier)
	w.Place(geometry.Place{Point: t.from})
	for axis := range t.from {
		w.Signed(int64(math.Floor(t.reach.Min[axis] * reachSteps)))
		w.Signed(int64(math.Ceil(t.reach.Max[axis] * reachSteps)))
	}
	w.Byte(mark(t.shaped, 1) | mark(t.carried, 2))
}

func (t *trail) read(in *run.Reader) {
	if t.count, t.carried = in.Number(), false; t.count == 0 {
		return
	}
	var from geometry.Place
	t.earlier = in.Number()
	in.Place(&from)
	for axis := range t.from {
		t.reach.Min[axis], t.reach.Max[axis] = float64(in.Signed())/reachSteps, float64(in.Signed())/reachSteps
	}
	marks := in.Byte()
	t.from, t.shaped, t.carried = from.Point, marks&1 != 0, marks&2 != 0
}

// mayHaveLeft reports whether a place that the fact has left since a count may have passed a sieve.
func (t *trail) mayHaveLeft(s *sieve, since uint64) bool {
	if t.count > since && t.earlier <= since && !t.shaped {
		return s.placed(geometry.Place{Point: t.from})
	}
	return t.count > since && s.Area.Reach().Intersects(t.reach)
}

// mayHaveEntered reports whether a place that the fact has left since a count may have failed a sieve.
func (t *trail) mayHaveEntered(s *sieve, since uint64) bool {
	return t.count > since && (t.earlier > since || !s.placed(geometry.Place{Point: t.from}))
}

// Redrawn returns the mark of a follower whose area has got another boundary.
func (m Mark) Redrawn() Mark {
	if m.Pass.Done > 0 {
		m.Pass.Done, m.Count = 0, m.Pass.From
	}
	m.Pass.Redrawn = m != Mark{}
	return m
}

// mayHold reports whether a follower may have been sent a fact that now lies outside its area.
func (in *Interest) mayHold(r Row, m *Mark) bool {
	_, lacked := slices.BinarySearch(in.Among, r.key.Thing)
	switch {
	case r.inputs == 0: // a fact that has gone keeps no trail
		return true
	case m.Pass.Again, m.Pass.TakenOver && lacked && (m.Pass.Redrawn || !in.Away[r.key.Thing]):
		return true
	case m.Pass.Redrawn:
		return in.Reach.Intersects(r.place.shown.Reach()) || r.trail.count > m.heldFrom() && in.Reach.Intersects(r.trail.reach)
	}
	return r.trail.mayHaveLeft(r.sieve, m.heldFrom())
}

// tellOutside returns what a follower is to be told of a changed fact that lies outside its area, if anything.
// It will hear no more of that fact, so it is never left with an all-clear.
func (in *Interest) tellOutside(r Row, c counted, m *Mark) (s answer.Summary, told bool) {
	switch {
	case !in.Alerts():
		told = in.mayHold(r, m)
	case r.Hazard(): // one who asks only for ends would take this for an end
		told = in.Began && in.Ended && in.mayHold(r, m)
	default:
		carriedOut := r.trail.carried && r.transition.count > m.heldFrom() && r.trail.mayHaveLeft(r.sieve, 0)
		told = c.turned && (carriedOut || in.mayHold(r, m))
	}
	if !told {
		return s, false
	}
	if s = in.summaryOf(r, m); !in.Alerts() {
		s = answer.Summary{Key: s.Key, Status: answer.Unreported.Status, Value: answer.Unreported.Value, Rule: goneRow.rule.String(), HomeOnly: s.HomeOnly}
	}
	s.Qualify(answer.Outside)
	return s, true
}
