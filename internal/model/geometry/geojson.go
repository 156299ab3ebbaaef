// Package geometry reads the location of a report, and says which boxes it
// touches. Coordinates are longitude and latitude in WGS 84 degrees, and an edge
// is straight in them, as in GeoJSON (RFC 7946).
package geometry

import (
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/paulmach/orb"
)

// An object is a GeoJSON geometry (RFC 7946, section 3.1). Other members, such
// as bbox, are not read.
type object struct {
	Type        string    `json:"type"`
	Coordinates any       `json:"coordinates"`
	Geometries  []*object `json:"geometries"`
}

// Parse reads a GeoJSON geometry, which may be any text. It leaves out heights,
// empty parts, and parts that lie wholly at 0,0, which is what a device sends when
// it has no fix. If that leaves nothing, it returns nil and no error.
//
// What crosses the antimeridian is cut there, as section 3.1.9 asks. A polygon keeps all its rings, in whatever
// order they come, and its inside is what an odd number of them enclose.
func Parse(text string) (orb.Geometry, error) {
	var o object
	if json.Unmarshal([]byte(text), &o) != nil {
		return nil, errors.New(`must be a GeoJSON geometry, such as {"type": "Point", "coordinates": [10.75, 59.91]}`)
	}
	return o.geometry()
}

func (o *object) geometry() (orb.Geometry, error) {
	switch o.Type {
	case "Point":
		points, err := point(o.Coordinates)
		return simplest(orb.MultiPoint(points), true), err
	case "MultiPoint":
		points, err := each(o.Coordinates, point)
		return simplest(orb.MultiPoint(points), false), err
	case "LineString":
		lines, err := line(o.Coordinates)
		return simplest(orb.MultiLineString(lines), true), err
	case "MultiLineString":
		lines, err := each(o.Coordinates, line)
		return simplest(orb.MultiLineString(lines), false), err
	case "Polygon":
		areas, err := polygon(o.Coordinates)
		return simplest(orb.MultiPolygon(areas), true), err
	case "MultiPolygon":
		areas, err := each(o.Coordinates, polygon)
		return simplest(orb.MultiPolygon(areas), false), err
	case "GeometryCollection":
		return collection(o.Geometries)
	case "":
		if o.Coordinates == nil && o.Geometries == nil {
			return nil, nil
		}
	}
	return nil, fmt.Errorf("type %.40q is not a GeoJSON geometry type, such as Point, LineString or Polygon", o.Type)
}

// simplest returns nil for no parts, and the part itself if one was sent and is still one.
func simplest[Multi interface {
	orb.Geometry
	~[]Part
}, Part orb.Geometry](parts Multi, single bool) orb.Geometry {
	switch {
	case len(parts) == 0:
		return nil
	case len(parts) == 1 && single:
		return parts[0]
	}
	return parts
}

// collection flattens any collections among the members.
func collection(members []*object) (orb.Geometry, error) {
	var all orb.Collection
	for _, member := range members {
		if member == nil {
			continue
		}
		g, err := member.geometry()
		if err != nil {
			return nil, err
		}
		if inner, nested := g.(orb.Collection); nested {
			all = append(all, inner...)
		} else if g != nil {
			all = append(all, g)
		}
	}
	return simplest(all, false), nil
}

// each joins what read makes of each item of a list. Null is an empty list.
func each[T any](v any, read func(any) ([]T, error)) (all []T, _ error) {
	list, ok := v.([]any)
	if !ok && v != nil {
		return nil, errors.New("coordinates lack a list where the type needs one")
	}
	for _, item := range list {
		some, err := read(item)
		if err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	return all, nil
}

// position returns one point, or none for a position that holds only nulls.
func position(v any) ([]orb.Point, error) {
	list, ok := v.([]any)
	if v == nil || ok && !slices.ContainsFunc(list, func(n any) bool { return n != nil }) {
		return nil, nil
	}
	if len(list) < 2 {
		return nil, errors.New("coordinates lack a list of 2 or more where the type needs one")
	}
	lon, hasLon := list[0].(float64)
	lat, hasLat := list[1].(float64)
	if !hasLon || !hasLat {
		return nil, errors.New("a position must be [longitude, latitude], in numbers")
	}
	const rounding = 1e-9 // a tenth of a millimetre
	if world.Pad(rounding).Contains(orb.Point{lon, lat}) {
		return []orb.Point{{min(max(lon, -180), 180), min(max(lat, -90), 90)}}, nil
	}
	return nil, fmt.Errorf("[%v, %v] is not [longitude, latitude] in degrees", lon, lat)
}

// hasFix reports whether any of the points is not 0,0.
func hasFix(points ...orb.Point) bool {
	return slices.ContainsFunc(points, func(p orb.Point) bool { return p != orb.Point{} })
}

func point(v any) ([]orb.Point, error) { return path([]any{v}, 1) }

// path returns at least so many points, or none if none has a fix.
func path(v any, least int) ([]orb.Point, error) {
	points, err := each(v, position)
	if err != nil || !hasFix(points...) {
		return nil, err
	}
	if len(points) < least {
		return nil, fmt.Errorf("coordinates lack a list of %d or more where the type needs one", least)
	}
	return points, nil
}

func line(v any) ([]orb.LineString, error) {
	points, err := path(v, 2)
	if points == nil {
		return nil, err
	}
	return cutLine(points), nil
}

func ring(v any) ([]orb.Ring, error) {
	points, err := path(v, 4)
	if points == nil {
		return nil, err
	}
	if !orb.Ring(points).Closed() {
		return nil, errors.New("a polygon's ring must end where it starts")
	}
	return []orb.Ring{points}, nil
}

func polygon(v any) ([]orb.Polygon, error) {
	rings, err := each(v, ring)
	if rings == nil {
		return nil, err
	}
	return cutPolygon(rings), nil
}
