package geometry

import (
	"math"
	"slices"

	"github.com/paulmach/orb"
)

// A Region is an area with its boundary, indexed so that testing a point reads only a few of its edges.
type Region []slabs

// NewRegion indexes some polygons, which may overlap.
func NewRegion(polygons orb.MultiPolygon) (r Region) {
	for _, p := range polygons {
		r = append(r, slabsOf(p))
	}
	return r
}

// PolygonsOf returns the areas among the parts of a geometry that Parse gave.
func PolygonsOf(g orb.Geometry) orb.MultiPolygon { return partsOf(g).areas }

// slabs are a polygon's edges, sorted into bands of latitude of equal height.
type slabs struct {
	bound     orb.Bound
	points    []orb.Point // of every ring
	rings     []orb.Ring  // the same points
	raster    *raster
	perDegree float64
	buckets   // of edges, each named by the point at which it ends
}

func slabsOf(p orb.Polygon) slabs {
	s := slabs{bound: BoundOf(p), points: slices.Concat(p...)}
	var edges []int32
	climb, start := 0.0, 0
	for _, ring := range p {
		for i := 1; i < len(ring); i++ {
			edges, climb = append(edges, int32(start+i)), climb+math.Abs(ring[i].Lat()-ring[i-1].Lat())
		}
		s.rings, start = append(s.rings, s.points[start:start+len(ring)]), start+len(ring)
	}
	// A band is at least as high as the mean edge, so there are at most three entries and one band for each edge, whatever the shape.
	if s.perDegree = float64(len(edges)) / max(climb, s.bound.Top()-s.bound.Bottom()); math.IsInf(s.perDegree, 0) {
		s.perDegree = 0
	}
	s.buckets = bucketsOf(s.band(s.bound.Top())+1, func(put func(int, int32)) {
		for _, e := range edges {
			for band, last := s.bands(s.points[e-1], s.points[e]); band <= last; band++ {
				put(band, e)
			}
		}
	})
	s.raster = rasterOf(&s, edges)
	return s
}

func (s *slabs) band(lat float64) int {
	return int((min(max(lat, s.bound.Min[1]), s.bound.Max[1]) - s.bound.Min[1]) * s.perDegree)
}

func (s *slabs) bands(a, b orb.Point) (first, last int) {
	return s.band(min(a[1], b[1])), s.band(max(a[1], b[1]))
}

// contains counts the edges that a ray to the east crosses.
func (s *slabs) contains(p orb.Point) (inside bool) {
	if !s.bound.Contains(p) {
		return false
	}
	if inside, known := s.raster.at(p); known {
		return inside
	}
	for _, e := range s.at(s.band(p[1])) {
		a, b := s.points[e-1], s.points[e]
		if a[1] > b[1] { // so that two neighbours round their shared edge alike, and leave no gap
			a, b = b, a
		}
		if p[1] < a[1] || p[1] > b[1] {
			continue
		}
		switch turn := side(a, b, p); {
		case turn == 0 && min(a[0], b[0]) <= p[0] && p[0] <= max(a[0], b[0]):
			return true
		case turn > 0 && p[1] < b[1]:
			inside = !inside
		}
	}
	return inside
}

// side is positive if p is left of the line from a to b, and zero if it is on it.
// The conversions forbid a fused multiply and add, so that every processor gives the same.
func side(a, b, p orb.Point) float64 {
	return float64((b[0]-a[0])*(p[1]-a[1])) - float64((b[1]-a[1])*(p[0]-a[0]))
}

// crosses reports whether a path reaches any of the edges.
func (s *slabs) crosses(path orb.Ring) bool {
	for i := 1; i < len(path); i++ {
		p, q := path[i-1], path[i]
		box := p.Bound().Extend(q)
		for band, last := s.bands(p, q); band <= last && box.Intersects(s.bound); band++ {
			for _, e := range s.at(band) {
				a, b := s.points[e-1], s.points[e]
				if side(a, b, p)*side(a, b, q) <= 0 && side(p, q, a)*side(p, q, b) <= 0 && box.Intersects(a.Bound().Extend(b)) {
					return true
				}
			}
		}
	}
	return false
}

// A figure is one line or polygon of a place. It is indexed when it first meets a polygon.
type figure struct {
	paths  orb.Polygon
	filled bool
	index  *slabs
}

func figuresOf(shape parts) (all []*figure) {
	for _, l := range shape.lines {
		all = append(all, &figure{paths: orb.Polygon{orb.Ring(l)}})
	}
	for _, area := range shape.areas {
		all = append(all, &figure{paths: area, filled: true})
	}
	return all
}

// touches walks the edges of whichever has fewer, so that one long outline costs little for each of many small areas.
func (s *slabs) touches(f *figure) bool {
	if s.holdsAStart(f.paths) {
		return true
	}
	if f.index == nil {
		f.index = new(slabsOf(f.paths))
	}
	fewer, more := s, f.index
	if len(fewer.points) > len(more.points) {
		fewer, more = more, fewer
	}
	return s.bound.Intersects(f.index.bound) && (f.filled && f.index.holdsAStart(s.rings) || slices.ContainsFunc(fewer.rings, more.crosses))
}

func (s *slabs) holdsAStart(paths []orb.Ring) bool {
	return slices.ContainsFunc(paths, func(path orb.Ring) bool { return s.contains(path[0]) })
}

// buckets are numbered lists that lie end to end.
type buckets struct{ starts, items []int32 }

// bucketsOf calls fill twice: to count, and then to place.
func bucketsOf(n int, fill func(put func(bucket int, item int32))) buckets {
	b := buckets{starts: make([]int32, n+1)}
	fill(func(bucket int, _ int32) { b.starts[bucket]++ })
	for i := range n {
		b.starts[i+1] += b.starts[i]
	}
	b.items = make([]int32, b.starts[n])
	fill(func(bucket int, item int32) {
		b.starts[bucket]--
		b.items[b.starts[bucket]] = item
	})
	return b
}

func (b *buckets) at(bucket int) []int32 { return b.items[b.starts[bucket]:b.starts[bucket+1]] }
