package geometry

import (
	"slices"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/clip"
	"github.com/paulmach/orb/simplify"
)

// leastSteps is the coarsest that an outline may be. A worse one would mislead.
const leastSteps = 64

// Outline returns what to draw of a shape in a rectangle that is some steps wide: its lines and the edges of its areas,
// and then those areas. So a cut is never drawn as an edge. It is empty if that takes more than some points, however coarse.
func (s Shape) Outline(rectangle orb.Bound, steps, mostPoints int) Shape {
	if !s.Has(Lines | Areas) {
		return ""
	}
	all := partsOf(s.Geometry())
	lines := orb.MultiLineString(all.lines)
	for _, area := range all.areas {
		for _, ring := range area {
			lines = append(lines, orb.LineString(ring).Clone())
		}
	}
	lines, areas := clip.MultiLineString(rectangle, lines), clip.MultiPolygon(rectangle, all.areas)
	for ; steps >= leastSteps; steps /= 2 {
		coarser, points := simplify.DouglasPeucker((rectangle.Top()-rectangle.Bottom())/float64(steps)), 0
		lines = coarser.MultiLineString(lines)
		for _, line := range lines {
			points += len(line)
		}
		for i, area := range areas {
			for k := range area {
				area[k] = coarser.Ring(area[k])
				points += len(area[k])
			}
			areas[i] = slices.DeleteFunc(area, func(ring orb.Ring) bool { return len(ring) < 4 })
		}
		if areas = slices.DeleteFunc(areas, func(area orb.Polygon) bool { return len(area) == 0 }); points > mostPoints {
			continue
		}
		switch {
		case len(lines) > 0 && len(areas) > 0:
			return shapeOf(orb.Collection{lines, areas})
		case len(lines) > 0:
			return shapeOf(lines)
		case len(areas) > 0:
			return shapeOf(areas)
		}
	}
	return ""
}
