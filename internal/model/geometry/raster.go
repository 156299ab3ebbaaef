package geometry

import "github.com/paulmach/orb"

const rasterSide = 64

// A raster divides a polygon's bound into cells, a bit for each. One that no edge can reach is wholly inside or
// outside, so most points need no edge read.
type raster struct {
	origin, perDegree orb.Point
	rows              [rasterSide]struct{ edged, inside uint64 }
}

// rasterOf returns nil for a polygon that is too simple or too small to gain by one.
func rasterOf(s *slabs, edges []int32) *raster {
	width, height := s.bound.Right()-s.bound.Left(), s.bound.Top()-s.bound.Bottom()
	if len(edges) < 2*rasterSide || min(width, height) < 1e-6 {
		return nil
	}
	r := &raster{origin: s.bound.Min, perDegree: orb.Point{rasterSide / width, rasterSide / height}}
	for _, e := range edges {
		box := s.points[e-1].Bound().Extend(s.points[e])
		columns := ^uint64(0) << r.step(box.Min, 0) & (^uint64(0) >> (rasterSide - 1 - r.step(box.Max, 0)))
		for y := r.step(box.Min, 1); y <= r.step(box.Max, 1); y++ {
			r.rows[y].edged |= columns
		}
	}
	for y := range r.rows {
		row, inside := &r.rows[y], false
		for x := range rasterSide {
			if row.edged>>x&1 != 0 {
				continue
			}
			if x == 0 || row.edged>>(x-1)&1 != 0 { // or else it is as its neighbour is
				inside = s.contains(orb.Point{r.origin[0] + (float64(x)+0.5)/r.perDegree[0], r.origin[1] + (float64(y)+0.5)/r.perDegree[1]})
			}
			if inside {
				row.inside |= 1 << x
			}
		}
	}
	return r
}

func (r *raster) step(p orb.Point, axis int) int {
	return min(int((p[axis]-r.origin[axis])*r.perDegree[axis]), rasterSide-1)
}

// at takes a point within the bound.
func (r *raster) at(p orb.Point) (inside, known bool) {
	if r == nil {
		return false, false
	}
	row, x := &r.rows[r.step(p, 1)], r.step(p, 0)
	return row.inside>>x&1 != 0, row.edged>>x&1 == 0
}
