package ogc_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
)

const (
	road  = `{"type":"LineString","coordinates":[[10,60],[10.4,60]]}`
	flood = `{"type":"Polygon","coordinates":[[[179,-17],[-179,-17],[-179,-16],[179,-16],[179,-17]]]}`
	depot = `{"type":"GeometryCollection","geometries":[{"type":"Point","coordinates":[5,5]},{"type":"LineString","coordinates":[[6,6],[7,7]]}]}`
)

func shaped(thing, value, location string) client.Observation {
	return client.Observation{Thing: thing, Value: client.Text(value), Location: []byte(location)}
}

func startSite(t *testing.T, stores int) (site, *labtest.Reporter) {
	l := labtest.Start(t, stores, 1, "norvale", "tessaly")
	return site{l, l.Networks["norvale"].URLs[0], l.Networks["norvale"].OperatorToken}, l.Reporter("norvale", "crew", "Roads, North")
}

func (s site) export(t *testing.T, format string, options ...client.ReadOption) (file string, warnings []string) {
	t.Helper()
	var out bytes.Buffer
	warnings, err := s.Operator("norvale").Export(t.Context(), &out, format, options...)
	if err != nil {
		t.Fatal(err)
	}
	return out.String(), warnings
}

func TestShapes(t *testing.T) {
	t.Parallel()
	s, crew := startSite(t, 1)
	crew.Say(shaped("road/1", "closed", road), shaped("zone/1", "flooded", flood), shaped("depot/1", "open", depot),
		shaped("road/1", "closed", `{"type":"Point","coordinates":[0,0,null]}`), shaped("road/2", "closed", `{"type":"Polygon","coordinates":[]}`))
	for url, want := range map[string][]string{
		"shapes/items":                            {"GeometryCollection", "LineString", "MultiPolygon"},
		"shapes/items?bbox=10.3,59.9,10.35,60.1":  {"LineString"},
		"shapes/items?bbox=-179.5,-17,-179.4,-16": {"MultiPolygon"},
		"shapes/items?bbox=20,-20,170,0":          nil,
		"markers/items":                           {"Point", "Point", "Point"},
		"lines/items":                             {"MultiLineString", "MultiLineString"},
		"areas/items":                             {"MultiPolygon"},
	} {
		var got []string
		for _, f := range s.read(t, s.url+"/ogc/collections/"+url).Features {
			var g struct{ Type string }
			_ = json.Unmarshal(f.Geometry, &g) // an empty type shows the failure
			got = append(got, g.Type)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s has %q, want %q", url, got, want)
		}
	}
	for _, route := range []string{"/v1/thing?thing=road/1", "/v1/fact?thing=road/1&attribute=status", "/v1/export?format=geojson"} {
		if _, _, body := s.Get(s.url+route, s.token); !bytes.Contains(body, []byte(`"geometry":`+road)) {
			t.Errorf("%s lacks the road's line: %s", route, body)
		}
	}
	// The road runs through three tiles at zoom 11, and its middle is in only one.
	for x, want := range map[int]int{1079: 0, 1080: 1, 1081: 1, 1083: 1, 1084: 0} {
		var tile answer.Tile
		_, _, body := s.Get(fmt.Sprintf("%s/v1/tile?z=11&x=%d&y=594", s.url, x), s.token)
		if err := json.Unmarshal(body, &tile); err != nil || len(tile.Things) != want || want == 1 && int((tile.Things[0].Position.Lon+180)/360*2048) != x {
			t.Errorf("tile %d has %s", x, body)
		}
	}

	labtest.Need(t, "ogrinfo", "--version")
	for _, format := range []string{"csv", "geojson"} {
		path := filepath.Join(t.TempDir(), "picture."+format)
		file, _ := s.export(t, format)
		if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
			t.Fatal(err)
		}
		out, err := exec.CommandContext(t.Context(), "ogrinfo", "-ro", "-al", "-q", path, "-spat", "10.3", "59.9", "10.35", "60.1").CombinedOutput()
		if err != nil || !bytes.Contains(out, []byte("LINESTRING (10")) || bytes.Contains(out, []byte("zone/1")) {
			t.Errorf("GDAL reads the %s as (%v):\n%s", format, err, out)
		}
	}
}

func TestPagesOfLongShapesEndEarlyAndMissNothing(t *testing.T) {
	t.Parallel()
	s, crew := startSite(t, 5)
	long := `{"type":"LineString","coordinates":[` + strings.Repeat("[1,2],[2,1],", 10_000) + `[3,3]]}`
	var want, got []string
	for i := range 40 {
		want = append(want, fmt.Sprintf("road/%02d", i))
		crew.Say(shaped(want[i], "open", long))
	}
	pages := 0
	for next := s.url + "/ogc/collections/shapes/items?limit=10000"; next != ""; pages++ {
		page := s.read(t, next)
		got, next = append(got, page.things()...), page.link("next")
	}
	if !slices.Equal(got, want) || pages != 2 {
		t.Errorf("%d pages had %q", pages, got)
	}
}

func TestAFilterThatNothingPassesSaysSo(t *testing.T) {
	t.Parallel()
	s, crew := startSite(t, 1)
	crew.Say(shaped("road/1", "closed", road), shaped("bridge/1", "open", ""))
	for _, c := range []struct {
		name, list string
		rows       int
		warning    string
	}{
		{"kind", "road, Bridge", 2, ""},
		{"kind", "roads", 0, `kind: no thing is of the kind "roads"`},
		{"kind", "road,bridges", 1, `kind: no thing is of the kind "bridges"`},
		{"kind", ",", 0, `kind: no thing is of the kind ","`},
		{"thing", "road/1,道/1", 1, `thing: no thing is named "\u9053/1"`},
		{"attribute", "state", 0, `attribute: no fact has the attribute "state"`},
		{"value", "closed,clsoed", 1, `value: no fact has the value "clsoed"`},
		{"authority", "Roads, North", 2, ""},
		{"authority", "Police", 0, `authority: no input is from the authority "Police"`},
		{"status", "contested, hearsay", 0, ""},
		{"text", "tunnel", 0, `text: no thing's name has "tunnel"`},
		{"bbox", "59,9,61,11", 0, "bbox: no thing is in this box; longitude comes before latitude"},
	} {
		file, warnings := s.export(t, "csv", client.Param(c.name, c.list))
		page, err := s.Operator("norvale").Facts(t.Context(), client.Param(c.name, c.list))
		if err != nil || strings.Count(file, "\n") != 1+c.rows || len(page.Facts) != c.rows ||
			strings.Join(warnings, "|") != c.warning || !slices.Equal(page.Warnings, warnings) {
			t.Errorf("%s=%s: warned %q, listed %+v (%v), exported:\n%s", c.name, c.list, warnings, page, err, file)
		}
	}
	if page := s.read(t, s.url+"/ogc/collections/facts/items?kind=road,bridges"); len(page.Features) != 1 || len(page.Warnings) != 1 {
		t.Errorf("the layer has %+v", page)
	}
	if status, _, body := s.Get(s.url+"/v1/facts?kind="+strings.Repeat("a,", 101), s.token); status != http.StatusBadRequest {
		t.Errorf("too long a list: %d %s", status, body)
	}
}

func TestAnExportIsFitForAPartnerAndSaysWhatItLacks(t *testing.T) {
	t.Parallel()
	s, crew := startSite(t, 1)
	secret := func(o client.Observation) client.Observation {
		o.HomeOnly = true
		return o
	}
	crew.Say(shaped("bridge/secret", "open", ""), shaped("road/1", "closed", road))
	s.Reporter("norvale", "secret-agent", "Secret Service").Say(
		secret(shaped("bridge/secret", "closed", "")), secret(shaped("shelter/secret", "open", "")),
		secret(shaped("road/1", "closed", `{"type":"Point","coordinates":[77.7777,7]}`)))
	for _, format := range []string{"csv", "geojson"} {
		file, warnings := s.export(t, format, client.Shareable())
		if strings.Contains(file, "ecret") || strings.Contains(file, "77.7777") || !strings.Contains(file, "10.4") || len(warnings) != 2 ||
			!strings.Contains(warnings[0], "2 of 3 facts, 1 of them hazards") || !strings.Contains(warnings[1], "1 of 3 facts") {
			t.Errorf("warned %q, exported:\n%s", warnings, file)
		}
		if file, warnings = s.export(t, format, client.WithHomeOnly()); !strings.Contains(file, "77.7777") || strings.Count(file, "true") < 3 || len(warnings) > 0 {
			t.Errorf("with home-only data: warned %q, exported:\n%s", warnings, file)
		}
	}
	if _, _, body := s.Get(s.url+"/v1/observations?shareable=true", s.token); bytes.Count(body, []byte("\n")) != 2 || bytes.Contains(body, []byte("agent")) {
		t.Errorf("the shareable observations are %s", body)
	}
}

// GDAL hands a filter on a column to any parameter that the definition lists under its name.
func TestAFilterChangesNoFeature(t *testing.T) {
	t.Parallel()
	s, crew := startSite(t, 1)
	crew.Say(at("road/1", 10, 60), at("road/2", 11, 60), client.Observation{Thing: "road/2", Attribute: "water_depth_cm", Value: client.Number(120, 0)})
	for filter, want := range map[string]string{"value=open": "road/1", "attribute=status&allow_stale=true": "road/1", "value=120": "road/2"} {
		if page := s.read(t, s.url+"/ogc/collections/things/items?"+filter); !slices.Equal(page.things(), []string{want}) || page.NumberMatched != 1 {
			t.Errorf("%s gives %q", filter, page.things())
		}
	}
	if _, _, definition := s.Get(s.url+"/ogc/api", s.token); bytes.Contains(definition, []byte(`"stale"`)) {
		t.Error("a parameter has the name of the column stale, and another meaning")
	}
}
