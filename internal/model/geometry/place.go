package geometry

import (
	"encoding/binary"
	"math"
	"strconv"
	"strings"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkb"
	"github.com/paulmach/orb/geojson"
)

// A Place is where a thing is. The zero Place is nowhere.
type Place struct {
	Point orb.Point // the place itself, or a point on its Shape
	Shape Shape     // empty if the place is one point
}

// PlaceOf returns the place of a GeoJSON geometry. Whatever Parse refuses or finds empty is nowhere.
func PlaceOf(text string) Place {
	// Every report of a sensor may repeat its point, and a JSON parser would cost
	// many times as much as the rest of applying it.
	if rest, ok := strings.CutPrefix(text, `{"type":"Point","coordinates":[`); ok {
		x, y, _ := strings.Cut(strings.TrimSuffix(rest, "]}"), ",")
		lon, lonErr := strconv.ParseFloat(x, 64)
		lat, latErr := strconv.ParseFloat(y, 64)
		if lonErr == nil && latErr == nil && math.Abs(lon) <= 180 && math.Abs(lat) <= 90 {
			return Place{Point: orb.Point{lon, lat}}
		}
	}
	g, err := Parse(text)
	if err != nil || g == nil {
		return Place{}
	}
	if p, ok := g.(orb.Point); ok {
		return Place{Point: p}
	}
	return Place{partsOf(g).anchor(), shapeOf(g)}
}

// Known reports whether the place is somewhere.
func (p Place) Known() bool { return p != Place{} }

// A Shape is a geometry other than one point, packed so that it holds no pointer
// and can be compared: its bounds as four little-endian doubles, a byte of its
// Sorts, then its WKB.
// It is held in memory and sent between a network's stores, and never stored.
type Shape string

const boundSize = 4 * 8

func shapeOf(g orb.Geometry) Shape {
	packed, _ := binary.Append(nil, binary.LittleEndian, BoundOf(g)) // a bound has a fixed size
	all, sorts := partsOf(g), Sort(0)
	if all.lines != nil {
		sorts |= Lines
	}
	if all.areas != nil {
		sorts |= Areas
	}
	return Shape(append(append(packed, byte(sorts)), wkb.MustMarshal(g)...))
}

// A Sort is a sort of part that a shape may have.
type Sort uint8

// The sorts.
const (
	Lines Sort = 1 << iota
	Areas
)

// Has reports whether the shape has parts of a sort.
func (s Shape) Has(sort Sort) bool { return s != "" && Sort(s[boundSize])&sort != 0 }

// Only returns the shape's parts of one sort, as a MultiLineString or MultiPolygon.
// It is empty if there are none.
func (s Shape) Only(sort Sort) Shape {
	switch {
	case !s.Has(sort):
		return ""
	case sort == Lines:
		return shapeOf(orb.MultiLineString(partsOf(s.Geometry()).lines))
	}
	return shapeOf(orb.MultiPolygon(partsOf(s.Geometry()).areas))
}

// Bound returns the least box of the flat map that holds the shape, which must not be empty.
func (s Shape) Bound() orb.Bound {
	at := func(i int) float64 { return math.Float64frombits(binary.LittleEndian.Uint64([]byte(s[8*i : 8*i+8]))) }
	return orb.Bound{Min: orb.Point{at(0), at(1)}, Max: orb.Point{at(2), at(3)}}
}

// Geometry unpacks the shape, which must not be empty.
func (s Shape) Geometry() orb.Geometry {
	g, err := wkb.Unmarshal([]byte(s[boundSize+1:]))
	if err != nil {
		panic(err) // only shapeOf makes shapes
	}
	return g
}

// MarshalJSON writes the shape as a GeoJSON geometry, or null if it is empty.
func (s Shape) MarshalJSON() ([]byte, error) {
	if s == "" {
		return []byte("null"), nil
	}
	return geojson.NewGeometry(s.Geometry()).MarshalJSON()
}

// UnmarshalJSON reads what MarshalJSON writes.
func (s *Shape) UnmarshalJSON(text []byte) error {
	g, err := Parse(string(text))
	if *s = ""; err == nil && g != nil {
		*s = shapeOf(g)
	}
	return err
}

// Join returns the place that is all of several, which must be known.
func Join(places ...Place) Place {
	var points orb.MultiPoint
	var all orb.Collection
	for _, p := range places {
		if p.Shape == "" {
			points, all = append(points, p.Point), append(all, p.Point)
		} else if members, nested := p.Shape.Geometry().(orb.Collection); nested {
			all = append(all, members...)
		} else {
			all = append(all, p.Shape.Geometry())
		}
	}
	switch {
	case len(places) == 1:
		return places[0]
	case len(points) == len(all):
		return Place{partsOf(points).anchor(), shapeOf(points)}
	}
	return Place{partsOf(all).anchor(), shapeOf(all)}
}
