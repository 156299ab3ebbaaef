package geometry

import (
	"errors"
	"math"
	"slices"

	"github.com/paulmach/orb"
)

// A Box is an area of the globe between two meridians and two parallels, with its
// edges, as the rectangles that it covers on the flat map.
type Box []orb.Bound

// NewBox returns the box with these edges. It spans the antimeridian if west is
// above east, or if either is up to a turn beyond ±180, as a panned web map gives them.
func NewBox(west, south, east, north float64) (Box, error) {
	if west <= -180 && east >= 180 { // however far beyond
		west, east = -180, 180
	}
	if onGlobe := south <= north && south <= 90 && north >= -90 && max(math.Abs(west), math.Abs(east)) <= 180+turn; !onGlobe {
		return nil, errors.New("want west,south,east,north in degrees of longitude and latitude, with south no higher than north")
	}
	if east-west >= turn {
		west, east = -180, 180
	}
	west, east = math.Remainder(west, turn), math.Remainder(east, turn)
	between := func(west, east float64) orb.Bound {
		return orb.Bound{Min: orb.Point{west, max(south, -90)}, Max: orb.Point{east, min(north, 90)}}
	}
	box := Box{between(west, east)}
	// 180° east is 180° west, and a pole is at every longitude.
	switch {
	case west > east:
		box = Box{between(west, 180), between(-180, east)}
	case west == -180 && east < 180:
		box = append(box, between(180, 180))
	case east == 180 && west > -180:
		box = append(box, between(-180, -180))
	}
	for _, pole := range []float64{-90, 90} {
		if south <= pole && pole <= north {
			box = append(box, orb.Bound{Min: orb.Point{-180, pole}, Max: orb.Point{180, pole}})
		}
	}
	return box, nil
}

// Touches reports whether any part of the place is in the box.
func (b Box) Touches(p Place) bool {
	for i := range b {
		if b[i].Contains(p.Point) && p.Known() {
			return true
		}
	}
	return p.Shape != "" && slices.ContainsFunc(b, func(rectangle orb.Bound) bool {
		_, ok := p.Within(rectangle)
		return ok
	})
}

// Within returns a point of the place that is in a rectangle, if there is one. It
// is the place's own Point whenever that will do.
func (p Place) Within(rectangle orb.Bound) (orb.Point, bool) {
	if p.Known() && rectangle.Contains(p.Point) {
		return p.Point, true
	}
	if p.Shape == "" || !rectangle.Intersects(p.Shape.Bound()) {
		return orb.Point{}, false
	}
	all := partsOf(p.Shape.Geometry())
	for _, area := range all.areas {
		if encloses(area, rectangle.Center()) {
			return rectangle.Center(), true
		}
		// Otherwise the area can reach the rectangle only with an edge. Cutting a hollow
		// area at the antimeridian leaves edges along it that bound nothing.
		for _, r := range area {
			for i := 1; i < len(r); i++ {
				if at, ok := meet(r[i-1], r[i], rectangle); ok && (!onAntimeridian(r[i]) || r[i-1].Lon() != r[i].Lon()) {
					return at, true
				}
			}
		}
	}
	for _, l := range all.lines {
		for i := 1; i < len(l); i++ {
			if at, ok := meet(l[i-1], l[i], rectangle); ok {
				return at, true
			}
		}
	}
	if i := slices.IndexFunc(all.points, rectangle.Contains); i >= 0 {
		return all.points[i], true
	}
	return orb.Point{}, false
}

// meet returns the middle of what a rectangle holds of an edge, by the method of
// Liang and Barsky, which takes a fixed number of steps and allocates nothing.
func meet(a, b orb.Point, rectangle orb.Bound) (orb.Point, bool) {
	from, to := 0.0, 1.0
	for axis := range a {
		low, high, step := rectangle.Min[axis]-a[axis], rectangle.Max[axis]-a[axis], b[axis]-a[axis]
		if step != 0 {
			from, to = max(from, min(low/step, high/step)), min(to, max(low/step, high/step))
		} else if low > 0 || high < 0 {
			return orb.Point{}, false
		}
	}
	at := along(a, b, (from+to)/2)
	for axis := range at { // rounding must not take it outside
		at[axis] = min(max(at[axis], rectangle.Min[axis]), rectangle.Max[axis])
	}
	return at, from <= to
}
