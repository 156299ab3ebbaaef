package geometry

import (
	"math"
	"testing"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"
)

func TestAnOutlineKeepsToItsShapeAndDrawsNoCut(t *testing.T) {
	t.Parallel()
	var circle orb.Ring
	for i := range 5000 {
		angle := 2 * math.Pi * float64(i) / 5000
		circle = append(circle, orb.Point{10 + math.Cos(angle), 60 + math.Sin(angle)})
	}
	shape := shapeOf(orb.Polygon{append(circle, circle[0])})

	half := partsOf(shape.Outline(orb.Bound{Min: orb.Point{10, 58}, Max: orb.Point{14, 62}}, 2048, 40).Geometry())
	if length := planar.Length(orb.MultiLineString(half.lines)); math.Abs(length-math.Pi) > 0.05 {
		t.Errorf("the edge of half a disc is %v long", length)
	}
	if area := planar.Area(orb.MultiPolygon(half.areas)); math.Abs(area-math.Pi/2) > 0.05 || len(half.areas[0][0]) > 40 {
		t.Errorf("half a disc has an area of %v, in %d points", area, len(half.areas[0][0]))
	}
	if inside := shape.Outline(orb.Bound{Min: orb.Point{10, 60}, Max: orb.Point{10.1, 60.1}}, 2048, 40); inside.Has(Lines) || !inside.Has(Areas) {
		t.Errorf("a square within the disc has %v", inside.Geometry())
	}
	if coarse := shape.Outline(shape.Bound(), 2048, 6); coarse != "" {
		t.Errorf("a disc is drawn as %v", coarse.Geometry())
	}
}
