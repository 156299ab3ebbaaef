package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"entente/internal/importer/cell"
	"entente/internal/importer/table"
	"entente/internal/settings"
)

// A place is the columns that may say where a thing is. The first that a row fills counts.
type place struct {
	geometry, longitude, latitude, box int
	packed                             string // the hemispheres of unsigned, packed coordinates
	lenient                            bool   // a wrong location is left out, and does not make its row wrong
}

func (m *Mapping) readPlace(s settings.Setting) {
	if s.Present() {
		s.Table("geometry", "longitude", "latitude", "bbox", "packed", "wrong")
	}
	m.place = place{
		m.column(s.Get("geometry"), false), m.column(s.Get("longitude"), false), m.column(s.Get("latitude"), false),
		m.column(s.Get("bbox"), true), choice(s.Get("packed"), "NE", "NW", "SE", "SW"),
		choice(s.Get("wrong"), "refuse", "omit") == "omit",
	}
	if (m.place.longitude == none) != (m.place.latitude == none) {
		s.Fail("needs both longitude and latitude, or neither")
	}
}

// locate returns a row's GeoJSON geometry, spelt in one way, or nil.
func (m *Mapping) locate(cells []table.Cell) ([]byte, error) {
	p := m.place
	if g := at(cells, p.geometry); g.Text != "" {
		return geometry(g.Text)
	}
	lon, lat := at(cells, p.longitude), at(cells, p.latitude)
	if lon.Text != "" || lat.Text != "" {
		read := cell.Degrees
		if p.packed != "" {
			read = cell.PackedDegrees
		}
		x, err := read(cmp.Or(lon.Number, lon.Text), 180)
		if err != nil {
			return nil, m.inColumn(p.longitude, err)
		}
		y, err := read(cmp.Or(lat.Number, lat.Text), 90)
		if err != nil {
			return nil, m.inColumn(p.latitude, err)
		}
		if strings.HasSuffix(p.packed, "W") {
			x = -x
		}
		if strings.HasPrefix(p.packed, "S") {
			y = -y
		}
		// Databases write 0, 0 for a place that they do not know.
		if x != 0 || y != 0 {
			return point(x, y), nil
		}
	}
	if box := at(cells, p.box); box.Text != "" {
		location, err := centre(box.Text)
		if err != nil {
			return nil, m.inColumn(p.box, err)
		}
		return location, nil
	}
	return nil, nil
}

// centre returns the middle of a box as RFC 7946, section 5, spells it: heights may
// follow each latitude, and west is above east across the antimeridian.
func centre(box string) ([]byte, error) {
	var b []float64
	err := json.Unmarshal([]byte("["+box+"]"), &b)
	if len(b) == 6 {
		b = []float64{b[0], b[1], b[3], b[4]}
	}
	// A box round most of the globe is one with its sides swapped.
	if err != nil || len(b) != 4 || b[1] > b[3] || b[0] > b[2] && b[0]-b[2] < 180 {
		return nil, fmt.Errorf("%.60q is not west, south, east, north", box)
	}
	lon := (b[0] + b[2]) / 2
	if b[0] > b[2] {
		lon -= math.Copysign(180, lon)
	}
	return point(lon, (b[1]+b[3])/2), nil
}

func at(cells []table.Cell, column int) table.Cell {
	if column == none {
		return table.Cell{}
	}
	return cells[column]
}

func point(lon, lat float64) []byte {
	b := append(make([]byte, 0, 64), `{"type":"Point","coordinates":[`...)
	b = append(strconv.AppendFloat(b, lon, 'f', -1, 64), ',')
	return append(strconv.AppendFloat(b, lat, 'f', -1, 64), "]}"...)
}

type shape struct {
	Type        string  `json:"type"`
	Coordinates any     `json:"coordinates,omitzero"`
	Geometries  []shape `json:"geometries,omitzero"`
}

// geometry respells a geometry, so that other spacing or another order of keys is no change.
func geometry(text string) ([]byte, error) {
	var s shape
	if json.Unmarshal([]byte(text), &s) != nil {
		return nil, errors.New("location: it is not a GeoJSON geometry")
	}
	return json.Marshal(s, json.Deterministic(true))
}
