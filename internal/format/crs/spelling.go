package crs

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"
	"github.com/peterstace/simplefeatures/geom"
)

var errSpelling = errors.New("it is not a GeoJSON geometry, an ArcGIS one or WKT")

// Read reads a geometry as GeoJSON, ArcGIS's JSON or WKT spells it, and returns the name of
// its system if it gives one. One that says that there is no place has no Type.
func Read(text string) (g Geometry, system string, err error) {
	if !strings.HasPrefix(text, "{") {
		return readWKT(text)
	}
	var o struct {
		Geometry `json:",inline"`
		arcGIS   `json:",inline"`
	}
	if json.Unmarshal([]byte(text), &o) != nil {
		return g, "", errSpelling
	}
	if strings.Contains(text, `"crs"`) || strings.Contains(text, `"spatialReference"`) {
		system = NameIn([]byte(text))
	}
	if g = o.Geometry; g.Type == "" && text != "{}" {
		g, err = o.geometry()
	}
	g.unquote()
	return g, system, err
}

// unquote turns coordinates that are written as text into numbers.
func (s *Geometry) unquote() {
	s.Coordinates = unquoted(s.Coordinates)
	for i := range s.Geometries {
		s.Geometries[i].unquote()
	}
}

func unquoted(coordinates any) any {
	switch c := coordinates.(type) {
	case string:
		if n, err := strconv.ParseFloat(strings.TrimSpace(c), 64); err == nil && !math.IsNaN(n) && !math.IsInf(n, 0) {
			return n
		}
	case []any:
		for i := range c {
			c[i] = unquoted(c[i])
		}
	}
	return coordinates
}

// srid begins PostGIS's extended WKT.
var srid = regexp.MustCompile(`(?i)^SRID=(\d+);`)

func readWKT(text string) (g Geometry, system string, _ error) {
	if m := srid.FindStringSubmatch(text); m != nil {
		text, system = text[len(m[0]):], strings.TrimLeft(m[1], "0") // 0 is no system
	}
	const deepest = 8 // each level copies those within it
	if strings.Count(strings.ToUpper(text), "COLLECTION") > deepest {
		return g, "", fmt.Errorf("it has over %d collections", deepest)
	}
	parsed, err := geom.UnmarshalWKT(text, geom.NoValidate{})
	if err != nil {
		parsed, err = geom.UnmarshalWKT(flatWKT(text), geom.NoValidate{})
	}
	if err != nil {
		return g, "", fmt.Errorf("%w: %.100s", errSpelling, err.Error())
	}
	spelt, err := parsed.MarshalJSON()
	if err == nil {
		err = json.Unmarshal(spelt, &g)
	}
	return g, system, err
}

var (
	dimensions = regexp.MustCompile(`(?i)(POINT|LINESTRING|POLYGON|COLLECTION)\s*(?:ZM|Z|M)\b`)
	position   = regexp.MustCompile(`[-+.\d][-+.\deE\s]*`)
)

// flatWKT drops heights and measures, which PostGIS and others mark in ways of their own.
// It does so only if all positions have as many, since a comma may be missing.
func flatWKT(text string) string {
	numbers := len(strings.Fields(position.FindString(text)))
	even := 2 <= numbers && numbers <= 4
	flat := position.ReplaceAllStringFunc(dimensions.ReplaceAllString(text, "$1"), func(p string) string {
		all := strings.Fields(p)
		if even = even && len(all) == numbers; !even {
			return p
		}
		return strings.TrimPrefix(all[0], "+") + " " + strings.TrimPrefix(all[1], "+")
	})
	if !even {
		return text
	}
	return flat
}

// arcGIS is a geometry of ArcGIS's REST API.
type arcGIS struct {
	X      jsontext.Value `json:"x"`
	Y      jsontext.Value `json:"y"`
	Points [][]any        `json:"points"`
	Paths  [][][]any      `json:"paths"`
	Rings  [][][]any      `json:"rings"`
}

func (a arcGIS) geometry() (g Geometry, err error) {
	switch {
	case string(a.X) == "null" || string(a.X) == `"NaN"`: // its two ways to write no place
	case a.X != nil && a.Y != nil:
		g.Type = "Point"
		err = json.Unmarshal(fmt.Appendf(nil, "[%s,%s]", a.X, a.Y), &g.Coordinates)
	case a.Points != nil:
		g = Geometry{Type: "MultiPoint", Coordinates: flat(a.Points)}
	case a.Paths != nil:
		var lines []any
		for _, path := range a.Paths {
			lines = append(lines, flat(path))
		}
		g = oneOrMany("LineString", lines)
	case a.Rings != nil:
		var areas []any
		areas, err = polygons(a.Rings)
		g = oneOrMany("Polygon", areas)
	default:
		err = errSpelling
	}
	return g, err
}

func oneOrMany(kind string, parts []any) Geometry {
	switch len(parts) {
	case 0:
		return Geometry{}
	case 1:
		return Geometry{Type: kind, Coordinates: parts[0]}
	}
	return Geometry{Type: "Multi" + kind, Coordinates: parts}
}

// flat drops heights and measures, which may be null.
func flat(positions [][]any) []any {
	out := make([]any, len(positions))
	for i, p := range positions {
		out[i] = unquoted(p[:min(len(p), 2)])
	}
	return out
}

// polygons groups ArcGIS's rings, which come in any order. A hole runs anticlockwise, and belongs to the smallest
// clockwise ring around it. One that lies in none is taken for an area that was drawn the other way.
func polygons(all [][][]any) ([]any, error) {
	const mostRings = 2000 // each hole is tried against each other ring
	if len(all) > mostRings {
		return nil, fmt.Errorf("it has over %d rings", mostRings)
	}
	type ring struct {
		orb.Ring
		bound orb.Bound
		area  float64 // below zero if it runs clockwise
		parts []any   // its positions, and then those of each hole
	}
	var outer, holes []*ring
	for _, positions := range all {
		r := &ring{parts: []any{flat(positions)}}
		for _, p := range positions {
			var at orb.Point
			for axis := range min(len(p), 2) {
				at[axis], _ = p[axis].(float64) // anything else is refused later
			}
			r.Ring = append(r.Ring, at)
		}
		if r.bound, r.area = r.Bound(), planar.Area(r.Ring); r.area > 0 {
			holes = append(holes, r)
		} else {
			outer = append(outer, r)
		}
	}
	smallestFirst := slices.SortedStableFunc(slices.Values(outer), func(a, b *ring) int { return cmp.Compare(b.area, a.area) })
	for _, hole := range holes {
		around := func(r *ring) bool {
			return -r.area > hole.area && r.bound.Contains(hole.Ring[0]) && planar.RingContains(r.Ring, hole.Ring[0])
		}
		if i := slices.IndexFunc(smallestFirst, around); i >= 0 {
			smallestFirst[i].parts = append(smallestFirst[i].parts, hole.parts...)
		} else {
			outer = append(outer, hole)
		}
	}
	areas := make([]any, len(outer))
	for i, r := range outer {
		areas[i] = r.parts
	}
	return areas, nil
}
