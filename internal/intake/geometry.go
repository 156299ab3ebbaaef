package intake

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A geometry is a GeoJSON geometry (RFC 7946, section 3.1). Other members, such
// as bbox, are kept but not read.
type geometry struct {
	Type        string      `json:"type"`
	Coordinates any         `json:"coordinates"`
	Geometries  []*geometry `json:"geometries"`
}

func checkLocation(v jsontext.Value) error {
	for d := jsontext.NewDecoder(bytes.NewBuffer(v)); d.PeekKind() != 0; {
		if _, err := d.ReadToken(); err != nil || d.StackDepth() > MaxDepth {
			return bad("location", "is nested more than %d deep", MaxDepth)
		}
	}
	var g geometry
	if err := json.Unmarshal(v, &g); err != nil {
		return bad("location", `must be a GeoJSON geometry, such as {"type": "Point", "coordinates": [10.75, 59.91]}`)
	}
	if err := g.check(); err != nil {
		return bad("location", "%v", err)
	}
	return nil
}

func (g *geometry) check() error {
	switch g.Type {
	case "Point":
		return position(g.Coordinates)
	case "MultiPoint":
		return each(g.Coordinates, 1, position)
	case "LineString":
		return line(g.Coordinates)
	case "MultiLineString":
		return each(g.Coordinates, 1, line)
	case "Polygon":
		return polygon(g.Coordinates)
	case "MultiPolygon":
		return each(g.Coordinates, 1, polygon)
	case "GeometryCollection":
		if len(g.Geometries) == 0 || slices.Contains(g.Geometries, nil) {
			return errors.New("geometries must be a list of geometries")
		}
		for _, part := range g.Geometries {
			if err := part.check(); err != nil {
				return err
			}
		}
		return nil
	default:
		return fmt.Errorf("type %.40q is not a GeoJSON geometry type, such as Point, LineString or Polygon", g.Type)
	}
}

func each(v any, least int, check func(any) error) error {
	list, _ := v.([]any)
	if len(list) < least {
		return fmt.Errorf("coordinates lack a list of %d or more where the type needs one", least)
	}
	for _, item := range list {
		if err := check(item); err != nil {
			return err
		}
	}
	return nil
}

func number(v any) error {
	if _, ok := v.(float64); !ok {
		return errors.New("a position must be [longitude, latitude], in numbers")
	}
	return nil
}

func position(v any) error {
	if err := each(v, 2, number); err != nil {
		return err
	}
	p := v.([]any)
	if lon, lat := p[0].(float64), p[1].(float64); lon < -180 || lon > 180 || lat < -90 || lat > 90 {
		return fmt.Errorf("[%v, %v] is not [longitude, latitude] in degrees", lon, lat)
	}
	return nil
}

func line(v any) error { return each(v, 2, position) }

func polygon(v any) error { return each(v, 1, ring) }

func ring(v any) error {
	if err := each(v, 4, position); err != nil {
		return err
	}
	if r := v.([]any); !slices.Equal(r[0].([]any), r[len(r)-1].([]any)) {
		return errors.New("a polygon's ring must end where it starts")
	}
	return nil
}
