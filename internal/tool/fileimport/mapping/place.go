package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/paulmach/orb"

	"example.org/entente/internal/format/crs"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/tomlfile"
	"example.org/entente/internal/tool/fileimport/cell"
	"example.org/entente/internal/tool/fileimport/table"
)

// A place is the columns that may say where a thing is. The first that a row fills counts.
type place struct {
	geometry, longitude, latitude, box int
	packed                             string     // the hemispheres of unsigned, packed coordinates
	lenient                            bool       // a wrong location is left out, and does not make its row wrong
	shapes, pairs                      crs.System // of geometries and boxes; of longitude and latitude
}

func (m *Mapping) readPlace(s tomlfile.Setting) {
	if s.Present() {
		s.Table("geometry", "longitude", "latitude", "bbox", "packed", "wrong", "crs")
	}
	sparse := func(name string) int { return m.sparseColumn(s.Get(name)) }
	system := crs.Named(optional(s.Get("crs")))
	m.place = place{
		sparse("geometry"), sparse("longitude"), sparse("latitude"), m.column(s.Get("bbox"), true),
		choice(s.Get("packed"), "NE", "NW", "SE", "SW"), choice(s.Get("wrong"), "refuse", "omit") == "omit", system, system,
	}
	if (m.place.longitude == none) != (m.place.latitude == none) {
		s.Fail("needs both longitude and latitude, or neither")
	}
	if !system.Convertible() {
		s.Get("crs").Want(`a coordinate system that this program can convert, such as "EPSG:3857" or "EPSG:32617"`)
	}
}

// Reproject returns the mapping for a file that names its coordinate system, which is m
// itself if that changes nothing. The name covers geometries, and no other properties.
func (m *Mapping) Reproject(name string) *Mapping {
	system := crs.Named(name)
	if name == "" || system.Name == m.place.shapes.Name {
		return m
	}
	other := *m
	other.place.shapes = system
	if x := m.place.longitude; x != none && strings.HasPrefix(strings.ToLower(m.Shape[x].Name), "geometry.") {
		other.place.pairs = system
	}
	return &other
}

// locate returns a row's GeoJSON geometry, spelt in one way, or nil. Databases write 0, 0
// for a place that they do not know, so that is none.
func (m *Mapping) locate(r *Reading, cells []table.Cell) ([]byte, error) {
	p := &m.place
	if g := at(cells, p.geometry); g.Text != "" {
		if location, err := p.shape(r, g.Text); location != nil || err != nil {
			return location, err
		}
	}
	var err error
	if lon, lat := at(cells, p.longitude), at(cells, p.latitude); lon.Text != "" || lat.Text != "" {
		if r.Point, err = m.pair(lon, lat); err != nil {
			return nil, err
		}
	}
	if box := at(cells, p.box); box.Text != "" && r.Point == (orb.Point{}) {
		if r.Point, err = centre(box.Text, p.shapes); err != nil {
			return nil, m.inColumn(p.box, err)
		}
	}
	if r.Pointed = r.Point != (orb.Point{}); !r.Pointed {
		return nil, nil
	}
	return Point(r.Point), nil
}

func (m *Mapping) pair(lon, lat table.Cell) (at orb.Point, err error) {
	p := &m.place
	if lon.Text == "NaN" && lat.Text == "NaN" { // as ArcGIS writes no place
		return at, nil
	}
	for axis, c := range [2]table.Cell{lon, lat} {
		switch text := cmp.Or(c.Number, c.Text); {
		case p.packed != "":
			if at[axis], err = cell.PackedDegrees(text, axis); strings.ContainsRune(p.packed, rune("WS"[axis])) {
				at[axis] = -at[axis]
			}
		case p.pairs.Name != "":
			at[axis], err = cell.Coordinate(text)
		default:
			at[axis], err = cell.Degrees(text, axis)
		}
		if err != nil {
			return at, m.inColumn([2]int{p.longitude, p.latitude}[axis], err)
		}
	}
	at[0], at[1], err = p.pairs.Degrees(at[0], at[1])
	return at, err
}

// centre returns the middle of a box as RFC 7946, section 5, spells it: heights may
// follow each latitude, and west is above east across the antimeridian.
func centre(box string, system crs.System) (orb.Point, error) {
	var b []float64
	err := json.Unmarshal([]byte("["+box+"]"), &b)
	if len(b) == 6 {
		b = []float64{b[0], b[1], b[3], b[4]}
	}
	for i := 0; i < len(b) && len(b) == 4 && err == nil; i += 2 {
		if b[i], b[i+1], err = system.Degrees(b[i], b[i+1]); err != nil {
			return orb.Point{}, err
		}
	}
	// A box round most of the globe is one with its sides swapped.
	if err != nil || len(b) != 4 || b[1] > b[3] || b[0] > b[2] && b[0]-b[2] < 180 || max(-b[0], b[0], -b[2], b[2], -2*b[1], 2*b[3]) > 180 {
		return orb.Point{}, fmt.Errorf("%.60q is not west, south, east, north", box)
	}
	lon := (b[0] + b[2]) / 2
	if b[0] > b[2] {
		lon -= math.Copysign(180, lon)
	}
	return orb.Point{lon, (b[1] + b[3]) / 2}, nil
}

func at(cells []table.Cell, column int) table.Cell {
	if column == none {
		return table.Cell{}
	}
	return cells[column]
}

// Point spells a point as GeoJSON.
func Point(p orb.Point) []byte {
	b := append(make([]byte, 0, 64), `{"type":"Point","coordinates":[`...)
	b = append(strconv.AppendFloat(b, p.Lon(), 'f', -1, 64), ',')
	return append(strconv.AppendFloat(b, p.Lat(), 'f', -1, 64), "]}"...)
}

// strays reports whether a line or a ring has a vertex at 0, 0, which stands for no fix, and another that is far from it.
func strays(g orb.Geometry) bool {
	switch g := g.(type) {
	case orb.LineString:
		return slices.Contains(g, orb.Point{}) && slices.ContainsFunc(g, func(p orb.Point) bool { return math.Hypot(p[0], p[1]) > 1 })
	case orb.MultiLineString:
		return anyStrays(g)
	case orb.Ring:
		return strays(orb.LineString(g))
	case orb.Polygon:
		return anyStrays(g)
	case orb.MultiPolygon:
		return anyStrays(g)
	case orb.Collection:
		return anyStrays(g)
	}
	return false
}

func anyStrays[Part orb.Geometry](parts []Part) bool {
	return slices.ContainsFunc(parts, func(part Part) bool { return strays(part) })
}

// shape respells a geometry, so that other spacing or another order of keys is no change.
// It returns nil for one that is empty.
func (p *place) shape(r *Reading, text string) ([]byte, error) {
	s, named, err := crs.Read(text)
	if err != nil {
		return nil, fmt.Errorf("location: %w", err)
	}
	system := p.shapes
	if named != "" {
		system = crs.Named(named)
	}
	if system.Name != "" {
		if err := s.Convert(system); err != nil {
			return nil, fmt.Errorf("location: %w", err)
		}
	}
	location, _ := json.Marshal(s, json.Deterministic(true)) // it was read from JSON
	g, err := geometry.Parse(string(location))
	if err != nil {
		return nil, fmt.Errorf("location: %w", err)
	}
	if strays(g) {
		return nil, errors.New("location: one of its vertices is 0, 0, which is no place: remove that vertex")
	}
	if r.Point, r.Pointed = g.(orb.Point); g == nil {
		return nil, nil
	}
	return location, nil
}
