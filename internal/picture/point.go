package picture

import (
	"encoding/json"
	"math"
	"strconv"
	"strings"

	"entente/internal/answer"
)

// A point is a position in ten-millionths of a degree from just south-west of
// the map's corner, so that the zero point is nowhere.
type point struct{ x, y uint32 }

const perDegree = 1e7

func pointAt(lon, lat float64) point {
	if math.Abs(lon) <= 180 && math.Abs(lat) <= 90 {
		return point{uint32(math.Round(lon*perDegree) + 181*perDegree), uint32(math.Round(lat*perDegree) + 91*perDegree)}
	}
	return point{}
}

func (p point) degrees() answer.Point {
	return answer.Point{Lon: (float64(p.x) - 181*perDegree) / perDegree, Lat: (float64(p.y) - 91*perDegree) / perDegree}
}

func (p point) answer() *answer.Point {
	if p == (point{}) {
		return nil
	}
	return new(p.degrees())
}

// pointOf returns a point that stands for a GeoJSON geometry, or nowhere. The
// text may come from a partner, and be anything.
func pointOf(location string) point {
	if location == "" {
		return point{}
	}
	// Every report of a sensor may repeat its point, and a JSON parser would cost
	// many times as much as the rest of applying it.
	if rest, ok := strings.CutPrefix(location, `{"type":"Point","coordinates":[`); ok {
		x, y, _ := strings.Cut(strings.TrimSuffix(rest, "]}"), ",")
		lon, lonErr := strconv.ParseFloat(x, 64)
		lat, latErr := strconv.ParseFloat(y, 64)
		if lonErr == nil && latErr == nil {
			return pointAt(lon, lat)
		}
	}
	var g geometry
	if json.Unmarshal([]byte(location), &g) != nil {
		return point{}
	}
	return g.point()
}

type geometry struct {
	Type        string
	Coordinates []any
	Geometries  []geometry
}

// point returns the middle of a line, which unlike its centroid lies on
// the road, and the centre of an area's bounds. Of several it takes the middle one.
func (g geometry) point() point {
	switch g.Type {
	case "Point":
		return position(g.Coordinates)
	case "MultiPoint":
		return position(middle(g.Coordinates))
	case "LineString":
		return halfway(g.Coordinates)
	case "MultiLineString":
		return halfway(middle(g.Coordinates))
	case "MultiPolygon":
		return centre(middle(g.Coordinates))
	case "Polygon":
		return centre(g.Coordinates)
	}
	if len(g.Geometries) == 0 {
		return point{}
	}
	return g.Geometries[len(g.Geometries)/2].point()
}

func item[T any](list []any, i int) (v T, ok bool) {
	if i < len(list) {
		v, ok = list[i].(T)
	}
	return v, ok
}

func middle(list []any) []any {
	inner, _ := item[[]any](list, len(list)/2)
	return inner
}

// halfway returns a line's middle vertex, or the middle of its middle segment. The
// end of a single segment is a junction, where other things would hide it.
func halfway(line []any) point {
	b := position(middle(line))
	if len(line) == 0 || len(line)%2 == 1 {
		return b
	}
	a := position(middle(line[:len(line)-1]))
	if a == (point{}) || b == (point{}) || max(a.x, b.x)-min(a.x, b.x) > 180*perDegree {
		return b
	}
	return point{a.x/2 + b.x/2, a.y/2 + b.y/2}
}

func position(numbers []any) point {
	lon, hasLon := item[float64](numbers, 0)
	if lat, hasLat := item[float64](numbers, 1); hasLon && hasLat {
		return pointAt(lon, lat)
	}
	return point{}
}

func centre(rings []any) point {
	outer, _ := item[[]any](rings, 0)
	low, high := point{math.MaxUint32, math.MaxUint32}, point{}
	for i := range outer {
		numbers, _ := item[[]any](outer, i)
		if p := position(numbers); p != (point{}) {
			low, high = point{min(low.x, p.x), min(low.y, p.y)}, point{max(high.x, p.x), max(high.y, p.y)}
		}
	}
	if high == (point{}) {
		return point{}
	}
	return point{low.x + (high.x-low.x)/2, low.y + (high.y-low.y)/2}
}
