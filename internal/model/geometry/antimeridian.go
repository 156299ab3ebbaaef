package geometry

import (
	"math"
	"slices"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/clip"
)

const turn = 360

var world = orb.Bound{Min: orb.Point{-180, -90}, Max: orb.Point{180, 90}}

func onAntimeridian(p orb.Point) bool { return math.Abs(p.Lon()) == 180 }

// crossing returns 1 if the edge that ends at path[i] crosses the antimeridian
// eastward, -1 if westward, and otherwise 0. An edge goes the short way round.
// The exception is one from -180 to 180 that stands alone or meets another along
// the antimeridian: that is how a band or a polar cap is drawn on a flat map.
func crossing(path []orb.Point, i int) float64 {
	step := path[i].Lon() - path[i-1].Lon()
	flat := math.Abs(step) == turn && (len(path) == 2 ||
		i > 1 && onAntimeridian(path[i-2]) || i+1 < len(path) && onAntimeridian(path[i+1]))
	if math.Abs(step) <= turn/2 || flat {
		return 0
	}
	return -math.Copysign(1, step)
}

// cutLine returns a line's stretches on either side of the antimeridian.
func cutLine(path []orb.Point) []orb.LineString {
	var lines []orb.LineString
	stretch := orb.LineString{path[0]}
	for i := 1; i < len(path); i++ {
		a, b := path[i-1], path[i]
		if way := crossing(path, i); way != 0 {
			lat := a.Lat()
			if width := b.Lon() + way*turn - a.Lon(); width != 0 {
				lat += (b.Lat() - a.Lat()) * (way*180 - a.Lon()) / width
			}
			lines, stretch = append(lines, append(stretch, orb.Point{way * 180, lat})), orb.LineString{{-way * 180, lat}}
		}
		stretch = append(stretch, b)
	}
	if lines == nil {
		return []orb.LineString{stretch}
	}
	lines = append(lines, stretch)
	for i := range lines {
		lines[i] = slices.Compact(lines[i])
	}
	return slices.DeleteFunc(lines, func(l orb.LineString) bool { return len(l) < 2 })
}

// cutPolygon returns a polygon's parts on either side of the antimeridian. If its later rings are not
// all holes in the first, they stay together as one part, whose inside is what an odd number of them enclose.
func cutPolygon(rings []orb.Ring) (parts []orb.Polygon) {
	var bounds []orb.Bound
	for _, outer := range cutRing(rings[0]) {
		parts, bounds = append(parts, orb.Polygon{outer}), append(bounds, outer.Bound())
	}
	var outlying orb.Polygon
	for _, hole := range rings[1:] {
		for _, piece := range cutRing(hole) {
			box := piece.Bound()
			if i := slices.IndexFunc(bounds, func(b orb.Bound) bool { return b.Union(box) == b }); i >= 0 {
				parts[i] = append(parts[i], piece)
			} else {
				outlying = append(outlying, piece)
			}
		}
	}
	if outlying != nil {
		return []orb.Polygon{slices.Concat(append(parts, outlying)...)}
	}
	return parts
}

// cutRing lays a ring out flat, past ±180 if need be, and takes what lies on the
// map of it and of its copies a turn to either side. A ring that goes right round
// the globe encloses the nearer pole.
func cutRing(r orb.Ring) (pieces []orb.Ring) {
	flat, offset, crosses := slices.Clone(r), 0.0, false
	for i := 1; i < len(r); i++ {
		offset += crossing(r, i) * turn
		flat[i][0], crosses = r[i].Lon()+offset, crosses || offset != 0
	}
	if !crosses {
		return []orb.Ring{r}
	}
	copies := []orb.Ring{shifted(flat, 0), shifted(flat, -turn), shifted(flat, turn)}
	if offset != 0 {
		around := slices.Concat(shifted(flat, -offset), flat[1:], shifted(flat[1:], offset))
		pole := math.Copysign(90, flat.Bound().Center().Lat())
		copies = []orb.Ring{append(around, orb.Point{around[len(around)-1].Lon(), pole}, orb.Point{around[0].Lon(), pole}, around[0])}
	}
	for _, whole := range copies {
		if piece := slices.Compact(clip.Ring(world, whole)); len(piece) >= 4 && piece.Bound().Left() < piece.Bound().Right() {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

func shifted(r orb.Ring, east float64) orb.Ring {
	moved := slices.Clone(r)
	for i := range moved {
		moved[i][0] += east
	}
	return moved
}
