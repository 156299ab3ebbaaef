package fileimport_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"example.org/entente/client"
	"example.org/entente/internal/tool/fileimport"
)

const roadsMapping = `format = 1
feed = "roads"
issuer = "self"
missing = "unchanged"
note = "remark"
[thing]
id = "id"
[time]
zone = "UTC"
accuracy = "1m"
[[attribute]]
name = "status"
column = "status"
type = "text"
[location]
`

const pairs, shapes = "longitude = 'lon'\nlatitude = 'lat'\n", "geometry = 'geometry'\n"

func roads(t *testing.T, location string) fileimport.Options {
	return fileimport.Options{Mapping: load(t, roadsMapping+location), AsOf: fileimport.Now}
}

func feature(geometry string) string {
	return `"features": [{"properties": {"id": "1", "status": "closed"}, "geometry": ` + geometry + `}]`
}

func named(code string) string {
	return `"crs": {"type": "name", "properties": {"name": "urn:ogc:def:crs:` + code + `"}}`
}

// The projected positions are what gdaltransform gives for the degrees.
func TestCoordinateSystemsAreConverted(t *testing.T) {
	point := func(at string) string { return feature(`{"type": "Point", "coordinates": [` + at + `]}`) }
	for name, c := range map[string]struct {
		location, text string
		lon, lat       float64
	}{
		"GeoJSON's own":  {shapes, "{" + named("OGC:1.3:CRS84") + "," + point("-82.5, 27.5") + "}", -82.5, 27.5},
		"NAD83":          {shapes, "{" + named("EPSG::4269") + "," + point("-82.5, 27.5") + "}", -82.5, 27.5},
		"UTM":            {shapes, "{" + named("EPSG::26917") + "," + point("351831.30, 3042712.52") + "}", -82.5, 27.5},
		"after the rows": {shapes, "{" + point("-9183857.99, 3186080.23") + "," + named("EPSG::3857") + "}", -82.5, 27.5},
		"on a geometry":  {shapes, "{" + feature(`{"type": "Point", `+named("EPSG::2154")+`, "coordinates": [652301.56, 6861302.73]}`) + "}", 2.35, 48.85},
		"ArcGIS": {
			"longitude = 'geometry.x'\nlatitude = 'geometry.y'",
			`{"spatialReference": {"wkid": 102100}, ` + feature(`{"x": -9183857.99, "y": 3186080.23}`) + "}", -82.5, 27.5,
		},
		"degrees beside a projected geometry": {pairs, "{" + named("EPSG::2236") + `, "features": [{"id": 1, "status": "closed", "lon": -82.5, "lat": 27.5}]}`, -82.5, 27.5},
		"stated by the mapping":               {pairs + "crs = 'EPSG:26917'", "id,status,lon,lat\n1,closed,351831.30, 3042712.52\n", -82.5, 27.5},
	} {
		got := said(t, write(t, "list", c.text), roads(t, c.location))
		_, geometry, _ := strings.Cut(got, "Z ")
		at := gjson.Get(geometry, "coordinates")
		if lon, lat := at.Get("0").Num-c.lon, at.Get("1").Num-c.lat; lon*lon+lat*lat > 1e-8 { // about 10 m
			t.Errorf("%s gave %s", name, got)
		}
	}
	tokyo := write(t, "list", "{"+named("EPSG::4301")+","+point("139.7, 35.6")+"}")
	if got := said(t, tokyo, roads(t, shapes)); !strings.Contains(got, "row 1: location: the coordinates are in EPSG:4301") {
		t.Errorf("an unknown system gave %s", got)
	}
}

func TestRowsWithNoPlaceAreStillReported(t *testing.T) {
	for _, c := range [][2]string{
		{shapes, "{" + feature(`{"type": "Point", "coordinates": [0, 0]}`) + "}"},
		{shapes, "{" + feature(`{"type": "LineString", "coordinates": []}`) + "}"},
		{shapes + "wrong = 'omit'", "{" + feature(`{"type": "Point", "coordinates": [500, 27]}`) + "}"},
		{"bbox = 'box'", `[{"id": 1, "status": "closed", "box": [0, 0, 0, 0]}]`},
		{pairs, `[{"id": 1, "status": "closed"}]`},
	} {
		if got := said(t, write(t, "list", c[1]), roads(t, c[0])); got != `1 status="closed" 0001-01-01T00:00:00Z` {
			t.Errorf("%s gave %s", c[1], got)
		}
	}
	if f := open(t, write(t, "list", `[{"id": 1, "status": "closed", "remarks": "ice"}]`), roads(t, pairs)); !slices.Equal(f.Absent, []string{"lon", "lat", "remark"}) {
		t.Errorf("the absent columns are %q", f.Absent)
	}
}

func TestStrayPoints(t *testing.T) {
	for _, c := range []struct {
		lon, lat    float64 // of the other rows
		stray, want string
		listed      bool
	}{
		{-80, 46, "79.82,46.73", "-79.82,46.73", true},
		{174, -41, "174.2,41.1", "174.2,-41.1", true},
		{10, 59, "59.2,10.3", "10.3,59.2", true},
		{-80, 46, "144.7,13.4", "144.7,13.4", true},
		{4, 45, "-4.2,45.1", "-4.2,45.1", false},          // across Greenwich
		{179, -17, "-179.2,-16.9", "-179.2,-16.9", false}, // across the antimeridian
	} {
		text := "id,status,lon,lat\nstray,closed," + c.stray + "\n"
		for i := range 3 {
			text += fmt.Sprintf("%d,open,%v,%v\n", i, c.lon+float64(i)/10, c.lat+float64(i)/10)
		}
		path, o := write(t, "list", text), roads(t, pairs)
		if got, f := said(t, path, o), open(t, path, o); !strings.Contains(got, "["+c.want+"]") || (f.Strays.Count() == 1) != c.listed {
			t.Errorf("%s gave %v and\n%s", c.stray, f.Strays.First, got)
		}
	}
}

func TestAThingThatGoesKeepsItsPlace(t *testing.T) {
	t.Parallel()
	// The first attribute is withdrawn when the thing goes.
	f := newRoom(t).feed(t, outside).with(`note = "note"`, "", `gone = "closed"`, "", `type = "count"`, "type = 'count'\ngone = 0",
		"[time]", "[location]\nlongitude = 'updated'\nlatitude = 'note'\n[time]")
	f.load(f.day, monday, "A,open,40,10.1,60.1", "B,open,9,10.2,60.2")
	f.load(f.day, tuesday, "B,open,9,10.2,60.2")
	f.shows("A,-,0")
	page, err := f.here.Facts(t.Context(), client.Param("bbox", "10,60,10.15,60.15"), client.Param("attribute", "free_beds"))
	if err != nil || len(page.Facts) != 1 {
		t.Errorf("its place has %+v, %v", page, err)
	}
}

func TestEverySpellingOfAPlaceGivesTheSameReport(t *testing.T) {
	const (
		shell, island = `[[10,60],[10,61],[11,61],[11,60],[10,60]]`, `[[12,60],[12,61],[13,61],[12,60]]`
		hole          = `[[10.2,60.2],[10.4,60.2],[10.4,60.4],[10.2,60.2]]`
	)
	report := func(location, geometry string) string {
		got := said(t, write(t, "list.json", "{"+feature(geometry)+"}"), roads(t, location))
		if !strings.Contains(got, `status="closed"`) {
			return "refused: " + got
		}
		_, place, _ := strings.Cut(got, "{")
		return place
	}
	for plain, others := range map[string][]string{
		`null`: {`{"x":"NaN","y":"NaN"}`, `{"x":null}`, `{"paths":[]}`, `{"rings":[]}`, `{"points":[]}`, `"POINT EMPTY"`, `"LINESTRING EMPTY"`},
		`{"type":"Point","coordinates":[10.5,60]}`: {
			`{"type":"Point","coordinates":["10.5"," 60"]}`, `{"x":10.5,"y":60,"m":null}`, `{"x":"10.5","y":"60"}`,
			`"POINT (10.5 60)"`, `"point(10.5 60)"`, `"SRID=4326;POINT(10.5 60)"`, `"POINT M (10.5 60 7)"`,
		},
		`{"type":"Point","coordinates":[351831.3,3042712.52],` + named("EPSG::26917") + `}`: {
			`{"x":351831.3,"y":3042712.52,"spatialReference":{"wkid":26917}}`, `"SRID=26917;POINT(351831.3 3042712.52)"`,
		},
		`{"type":"LineString","coordinates":[[10,60],[10.2,60.2]]}`: {`{"hasM":true,"paths":[[[10,60,null],[10.2,60.2,3]]]}`, `"LINESTRING (10 60, 10.2 60.2)"`},
		`{"type":"MultiPoint","coordinates":[[10,60],[11,60]]}`:     {`{"points":[[10,60],[11,60]]}`, `"MULTIPOINT (10 60, 11 60)"`, `"MULTIPOINT ((10 60), (11 60))"`},
		`{"type":"Polygon","coordinates":[` + hole + `]}`:           {`{"rings":[` + hole + `]}`},

		`{"type":"MultiPolygon","coordinates":[[` + shell + `,` + hole + `],[` + island + `]]}`: {`{"rings":[` + hole + `,` + shell + `,` + island + `]}`},
	} {
		want := report(shapes, plain)
		for _, other := range others {
			if got := report(shapes, other); got != want || (got == "") != (plain == "null") || strings.HasPrefix(got, "refused") {
				t.Errorf("%s gave %q, want %q", other, got, want)
			}
		}
	}
	if got := report("longitude = 'geometry.x'\nlatitude = 'geometry.y'", `{"x":"NaN","y":"NaN"}`); got != "" {
		t.Errorf("no place gave %q", got)
	}
	for _, wrong := range []string{`"POINT (10)"`, `"by the mill"`, `{"x":10}`, `{"curvePaths":[]}`, `{"rings":[[[1]]]}`, `{"rings":[[],` + hole + `,[["a",1]]]}`, `{"type":"Point","coordinates":["NaN","60"]}`} {
		if got := report(shapes, wrong); !strings.Contains(got, "location") {
			t.Errorf("%s gave %q", wrong, got)
		}
	}
}

func TestAHeaderIsFoundBelowALongPreamble(t *testing.T) {
	for _, separator := range []string{",", "\t"} {
		text := strings.Repeat("# These readings are provisional, and may be revised.\n", 3000) + strings.ReplaceAll("id,status,lon,lat\n1,closed,10,60\n", ",", separator)
		if got := said(t, write(t, "list.csv", text), roads(t, pairs)); !strings.Contains(got, `status="closed"`) || strings.Contains(got, "row ") {
			t.Errorf("%q gave %.300s", separator, got)
		}
	}
}
