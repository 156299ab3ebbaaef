package geometry

import (
	"math"
	"slices"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"
)

// parts are the single points, lines and areas that a geometry is made of.
type parts struct {
	points orb.MultiPoint
	lines  []orb.LineString
	areas  []orb.Polygon
}

func partsOf(g orb.Geometry) (all parts) {
	members, ok := g.(orb.Collection)
	if !ok {
		members = orb.Collection{g}
	}
	for _, member := range members {
		switch m := member.(type) {
		case orb.Point:
			all.points = append(all.points, m)
		case orb.MultiPoint:
			all.points = append(all.points, m...)
		case orb.LineString:
			all.lines = append(all.lines, m)
		case orb.MultiLineString:
			all.lines = append(all.lines, m...)
		case orb.Polygon:
			all.areas = append(all.areas, m)
		case orb.MultiPolygon:
			all.areas = append(all.areas, m...)
		}
	}
	return all
}

// BoundOf returns the least box that holds a geometry that Parse gave. A polygon's own Bound holds only its first ring.
func BoundOf(g orb.Geometry) orb.Bound {
	bound := g.Bound()
	for _, area := range partsOf(g).areas {
		for _, r := range area[1:] {
			bound = bound.Union(r.Bound())
		}
	}
	return bound
}

// encloses reports whether an odd number of a polygon's rings enclose a point.
func encloses(area orb.Polygon, p orb.Point) (odd bool) {
	for _, r := range area {
		odd = odd != planar.RingContains(r, p)
	}
	return odd
}

// anchor returns the point that stands for a geometry, and lies on it: inside its
// largest area, or else halfway along its longest line, or else its most central point.
func (all parts) anchor() orb.Point {
	switch {
	case len(all.areas) > 0:
		return rounded(inside(greatest(all.areas, func(p orb.Polygon) float64 { return planar.Area(p) })))
	case len(all.lines) > 0:
		return rounded(halfway(greatest(all.lines, func(l orb.LineString) float64 { return planar.Length(l) })))
	}
	centre := all.points.Bound().Center()
	return greatest(all.points, func(p orb.Point) float64 { return -planar.DistanceSquared(p, centre) })
}

// greatest returns the first of the items with the greatest size.
func greatest[T any](items []T, size func(T) float64) (best T) {
	most := math.Inf(-1)
	for _, item := range items {
		if s := size(item); s > most {
			best, most = item, s
		}
	}
	return best
}

// rounded keeps a computed point to about a centimetre.
func rounded(p orb.Point) orb.Point {
	const perDegree = 1e7
	return orb.Point{math.Round(p[0]*perDegree) / perDegree, math.Round(p[1]*perDegree) / perDegree}
}

func along(a, b orb.Point, share float64) orb.Point {
	return orb.Point{a[0] + (b[0]-a[0])*share, a[1] + (b[1]-a[1])*share}
}

func halfway(l orb.LineString) orb.Point {
	left := planar.Length(l) / 2
	for i := 1; i < len(l); i++ {
		length := planar.Distance(l[i-1], l[i])
		if left < length {
			return along(l[i-1], l[i], left/length)
		}
		left -= length
	}
	return l[0]
}

// inside returns the middle of the widest stretch of an area along its middle
// latitude. The centre of a crescent, or of a ring of land, is not in it.
func inside(p orb.Polygon) orb.Point {
	lat := p.Bound().Center().Lat()
	var lons []float64
	for _, r := range p {
		for i := 1; i < len(r); i++ {
			if a, b := r[i-1], r[i]; (a.Lat() > lat) != (b.Lat() > lat) {
				lons = append(lons, along(a, b, (lat-a.Lat())/(b.Lat()-a.Lat())).Lon())
			}
		}
	}
	if len(lons) == 0 {
		return p[0][0]
	}
	slices.Sort(lons)
	widest := greatest(slices.Collect(slices.Chunk(lons, 2)), func(ends []float64) float64 { return ends[1] - ends[0] })
	return orb.Point{(widest[0] + widest[1]) / 2, lat}
}
