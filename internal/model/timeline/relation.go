package timeline

import (
	"cmp"
	"slices"
)

// coneRatio is the time over which two eras may part by one unit. Each may be
// DriftPPM from true time, in opposite directions; the last 1 covers the
// second-order term.
const coneRatio = 1e6/(2*DriftPPM) - 1

// A point says that when one era read x, another had reached y.
type point struct{ x, y int64 }

// floor follows the lower edge of the drift cone from the point to t.
func (p point) floor(t int64) int64 {
	d := t - p.x
	return p.y + d - (max(d, -d)+coneRatio-1)/coneRatio
}

// reach returns a reading of the first era by which the second had reached y.
func (p point) reach(y int64) int64 {
	d := y - p.y
	return p.x + d + (max(d, -d)+coneRatio-2)/(coneRatio-1)
}

// A knot is a point of a Relation.
type knot struct {
	point
	// broke says that a clock left the cone between the last knot and this one, or may have.
	broke bool
	lost  lostAfter
}

// lostAfter is the time that each of two eras' networks was found to have lost after some crossing.
type lostAfter struct{ from, to int64 }

// A Relation is what one era's reading proves about another's. A nil *Relation
// proves nothing. It is immutable.
type Relation struct {
	knots    []knot      // by x; or none, for an era and itself
	ceilings []point     // up to x, the floor is at most y
	rest     *otherKnots // nil unless some are left out
	// lostSince is Order.LostSince for the first era, or nil if no time was lost.
	lostSince func(ms int64) int64
}

var identity = &Relation{}

// Floor returns the least that the second era can have read at the instant when
// the first read t. It never falls as t rises.
func (r *Relation) Floor(t int64) (int64, bool) {
	if r == nil {
		return 0, false
	}
	if r == identity {
		return t, true
	}
	floor := r.cone(clamped(t))
	for _, c := range r.ceilings {
		if t <= c.x {
			floor = min(floor, c.y)
		}
	}
	return floor, true
}

// clamped keeps a reading from overflowing.
func clamped(t int64) int64 { return min(max(t, -4*MaxMS), 4*MaxMS) }

// cone is Floor by the crossings alone.
func (r *Relation) cone(t int64) int64 {
	if r.rest != nil && (r.rest.before && t < r.knots[0].x || r.rest.after && t >= r.knots[len(r.knots)-1].x) {
		r = r.rest.whole()
	}
	i, j := 0, len(r.knots)
	for i < j {
		if mid := (i + j) / 2; r.knots[mid].x <= t {
			i = mid + 1
		} else {
			j = mid
		}
	}
	switch i {
	case 0:
		first := &r.knots[0]
		if r.lostSince == nil {
			return first.floor(t)
		}
		return first.floor(t) - max(r.lostSince(t)-first.lost.from, 0)
	case len(r.knots):
		last := &r.knots[i-1]
		return max(last.floor(t)-last.lost.to, last.y)
	}
	last, next := &r.knots[i-1], &r.knots[i]
	floor := max(last.floor(t), next.floor(t))
	if next.broke {
		// The break may have come at any moment of the gap. If both eras stood still, the second crossing shows only the difference.
		floor = min(last.floor(t), next.floor(t)) - max(min(last.lost.from-next.lost.from, last.lost.to-next.lost.to), 0)
	}
	return min(max(floor, last.y), next.y)
}

// A sighting is a crossing as it bears on one pair of eras. Below says that at x
// the second era had reached y, above that at x it had not passed y. A gap that
// no clock survived, on the way from the crossing to the pair, takes one away.
type sighting struct {
	below, above       point
	hasBelow, hasAbove bool
	lost               lostAfter
}

func (s *sighting) at() point {
	if s.hasBelow {
		return s.below
	}
	return s.above
}

// A run is sightings that one drift cone can hold.
type run struct {
	knots    []knot
	above    point // the one that bounds the future best
	hasAbove bool
}

// ceiling follows the upper edge of the drift cone from the point to t.
func (p point) ceiling(t int64) int64 { return 2*(p.y+t-p.x) - p.floor(t) }

func (r *run) fits(s *sighting) bool {
	tooLow := s.hasAbove && len(r.knots) > 0 && r.knots[len(r.knots)-1].floor(s.above.x) > s.above.y
	tooHigh := s.hasBelow && r.hasAbove && r.above.ceiling(s.below.x) < s.below.y
	return !tooLow && !tooHigh
}

// add keeps only the knots that no other one makes redundant.
func (r *run) add(s *sighting) {
	if s.hasAbove && (!r.hasAbove || s.above.y < r.above.ceiling(s.above.x)) {
		r.above, r.hasAbove = s.above, true
	}
	if !s.hasBelow || len(r.knots) > 0 && r.knots[len(r.knots)-1].floor(s.below.x) >= s.below.y {
		return
	}
	for n := len(r.knots); n > 0 && s.below.floor(r.knots[n-1].x) >= r.knots[n-1].y; n-- {
		r.knots = r.knots[:n-1]
	}
	r.knots = append(r.knots, knot{point: s.below, lost: s.lost})
}

// relate joins sightings into knots, which are none if no sighting bounds from below. It builds them in
// an empty buffer. It also counts how often the sightings left the cone.
func relate(knots []knot, sightings []sighting) (_ []knot, breaks int) {
	sortSightings(sightings)
	knots = slices.Grow(knots, len(sightings))
	current := run{knots: knots}
	finish := func() {
		if len(current.knots) > 0 {
			current.knots[0].broke = true
			knots = knots[:len(knots)+len(current.knots)]
		}
		current = run{knots: knots[len(knots):]}
	}
	for i := range sightings {
		s := &sightings[i]
		if !current.fits(s) {
			breaks++
			finish()
			if !s.hasBelow {
				// All that is left is that no era runs backward.
				s.below, s.hasBelow = point{s.above.x, min(s.above.y, knots[len(knots)-1].y)}, true
			}
		} else if s.hasBelow && len(current.knots) > 0 && current.knots[0].lost != s.lost {
			finish() // lost time can hide within the cone
		}
		current.add(s)
	}
	finish()
	// Only a lie makes an era run backward. Lowering a floor is always sound.
	for i := len(knots) - 2; i >= 0; i-- {
		knots[i].y = min(knots[i].y, knots[i+1].y)
	}
	return knots, breaks
}

// sortSightings orders them by x and then y, and is stable. A view has them in order of x, so as a rule only a few that share one need sorting.
func sortSightings(all []sighting) {
	compare := func(a, b sighting) int {
		return cmp.Or(cmp.Compare(a.at().x, b.at().x), cmp.Compare(a.at().y, b.at().y))
	}
	for from, to := 0, 0; from < len(all); from = to {
		x := all[from].at().x
		for to++; to < len(all) && all[to].at().x <= x; to++ {
			if all[to].at().x < x {
				slices.SortStableFunc(all, compare)
				return
			}
		}
		if to-from > 1 {
			slices.SortStableFunc(all[from:to], compare)
		}
	}
}
