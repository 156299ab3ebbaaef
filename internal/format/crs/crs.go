// Package crs converts a file's coordinates from the reference system that it names to WGS 84.
package crs

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"sync"

	"github.com/tidwall/gjson"
	"github.com/wroge/wgs84"
)

// A System is the coordinate system that a file's places are in. The zero System is WGS 84.
type System struct {
	Name      string
	transform wgs84.Func // nil if the system is not known
}

// alikeWGS84 matches GeoJSON's own system, and those of degrees on datums that lie
// within about two metres of it: NAD83 and its revisions, ETRS89, RGF93, SWEREF99,
// GDA94 and 2020, NZGD2000, JGD2000 and 2011, SIRGAS 2000 and CGCS2000.
var (
	alikeWGS84 = regexp.MustCompile(`(?i)(^|\D)(CRS:?8[34]h?|WGS ?84|4326|4979|4269|4617|6318|4258|4171|4619|4283|7844|4167|4612|6668|4674|4490)$`)
	epsgCode   = regexp.MustCompile(`(?i)^(?:.*(?:epsg|esri).*\D|epsg\D|esri\D)?(\d{4,6})$`)
)

var systems = sync.OnceValue(func() *wgs84.Repository {
	all := wgs84.EPSG()
	all.Add(102100, wgs84.WebMercator()) // as ArcGIS numbers it
	for zone := 1; zone <= 23; zone++ {
		all.Add(26900+zone, wgs84.UTM(float64(zone), true)) // on NAD83
	}
	return all
})

// Named returns the system of a name, however a file spells that.
func Named(name string) System {
	if name == "" || alikeWGS84.MatchString(name) {
		return System{}
	}
	c := System{Name: name}
	if m := epsgCode.FindStringSubmatch(name); m != nil {
		const geocentric, californiaAlbers = 4978, 6414 // the one needs heights; the library gives no number for the other
		code, _ := strconv.Atoi(m[1])
		if c.Name = "EPSG:" + m[1]; code != geocentric && code != californiaAlbers && systems().Code(code) != nil {
			c.transform = inverse(systems().Code(code))
		}
	}
	return c
}

// Convertible reports whether this program knows the system.
func (c System) Convertible() bool { return c.Name == "" || c.transform != nil }

// inverse returns the conversion from a system to WGS 84.
func inverse(system wgs84.CoordinateReferenceSystem) wgs84.Func {
	if grid, is := system.(wgs84.ProjectedReferenceSystem); is && grid.Projection != nil {
		grid.Projection = checked{grid.Projection}
		system = grid
	}
	return wgs84.From(system)
}

// checked is a projection whose inverse is proved by the way back. The library's own is tens of metres out far from a transverse
// Mercator's meridian, while that to the grid is right. Here no longitude has yet been wrapped at 180°.
type checked struct{ wgs84.Projection }

// ToLonLat returns NaN if it finds no place that lies within a metre of a position.
func (p checked) ToLonLat(east, north float64, s wgs84.Spheroid) (lon, lat float64) {
	const tries, nudgeMetres = 4, 0.001 // the library divides by the distance from some grids' origins
	x, y, missed := east+nudgeMetres, north, 0.0
	for range tries {
		lon, lat = p.Projection.ToLonLat(x, y, s)
		backX, backY := p.FromLonLat(lon, lat, s)
		x, y, missed = x+east-backX, y+north-backY, math.Hypot(east-backX, north-backY)
		if missed < 10*nudgeMetres {
			break
		}
	}
	if missed < 1 {
		return lon, lat
	}
	return math.NaN(), math.NaN()
}

// Degrees returns a position's longitude and latitude. 0, 0 stays as it is: it is no place in any system.
func (c System) Degrees(x, y float64) (lon, lat float64, err error) {
	if c.Name == "" || x == 0 && y == 0 {
		return x, y, nil
	}
	if c.transform == nil {
		return 0, 0, fmt.Errorf("the coordinates are in %.80s, which this program cannot convert: save the file in WGS 84, as ogr2ogr -t_srs EPSG:4326 does", c.Name)
	}
	lon, lat, _ = c.transform(x, y, 0)
	if !(math.Abs(lon) <= 180 && math.Abs(lat) <= 90) {
		return 0, 0, fmt.Errorf("%v, %v is no place in %s", x, y, c.Name)
	}
	return math.Round(lon*1e6) / 1e6, math.Round(lat*1e6) / 1e6, nil
}

// convert rewrites a geometry's coordinates, however deeply they are nested.
func (c System) convert(coordinates any) (err error) {
	list, _ := coordinates.([]any)
	if len(list) >= 2 {
		x, hasX := list[0].(float64)
		if y, hasY := list[1].(float64); hasX && hasY {
			list[0], list[1], err = c.Degrees(x, y)
			return err
		}
	}
	for i := 0; i < len(list) && err == nil; i++ {
		err = c.convert(list[i])
	}
	return err
}

// NameIn returns the coordinate system that a JSON object names, as GeoJSON of 2008,
// JSON-FG or ArcGIS does, or "".
func NameIn(object []byte) string {
	for _, v := range gjson.GetManyBytes(object,
		"crs.properties.name", "crs.properties.code", "crs.properties.href", "spatialReference.latestWkid", "spatialReference.wkid", "spatialReference.wkt", "crs",
	) {
		if v.String() != "" {
			return v.String()
		}
	}
	return ""
}

// A Geometry is a GeoJSON geometry in any system.
type Geometry struct {
	Type        string     `json:"type"`
	Coordinates any        `json:"coordinates,omitzero"`
	Geometries  []Geometry `json:"geometries,omitzero"`
}

// Convert rewrites its coordinates from a system to WGS 84.
func (s *Geometry) Convert(system System) error {
	err := system.convert(s.Coordinates)
	for i := 0; i < len(s.Geometries) && err == nil; i++ {
		err = s.Geometries[i].Convert(system)
	}
	return err
}
