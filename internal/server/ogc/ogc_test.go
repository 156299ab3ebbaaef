package ogc_test

import (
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
	"example.org/entente/internal/testkit/lab/labtest"
)

type document struct {
	ID            string
	Links         []struct{ Href, Rel, Type string }
	Collections   []document
	Features      []document
	NumberMatched int
	Warnings      []string
	Geometry      json.RawMessage
	Properties    map[string]any
	Paths         map[string]any
	ConformsTo    []string
}

func (d document) link(rel string) string {
	for _, l := range d.Links {
		if l.Rel == rel && l.Type != "" {
			return l.Href
		}
	}
	return ""
}

func (d document) things() (names []string) {
	for _, f := range d.Features {
		names = append(names, f.Properties["thing"].(string))
	}
	return slices.Compact(names)
}

type site struct {
	labtest.Lab
	url, token string
}

func (s site) read(t *testing.T, url string) (d document) {
	t.Helper()
	status, contentType, body := s.Get(url, s.token)
	if err := json.Unmarshal(body, &d); err != nil || status != http.StatusOK || strings.Contains(url, "/items") != (contentType == "application/geo+json") {
		t.Fatalf("%s: %d %s: %s", url, status, contentType, body)
	}
	return d
}

func at(thing string, lon, lat float64) client.Observation {
	return client.Observation{Thing: thing, Value: client.Text("open"), Location: fmt.Appendf(nil, `{"type":"Point","coordinates":[%v,%v]}`, lon, lat)}
}

func TestFeatures(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	s := site{l, l.Networks["norvale"].URLs[0] + "/ogc", l.Networks["norvale"].OperatorToken}
	crew := l.Reporter("norvale", "crew-7", "County Roads")
	crew.Say(at("bridge/1", 10, 60), at("bridge/2", 179.5, -17), at("橋/../?#3", -77, 39),
		client.Observation{Thing: "bridge/1", Attribute: "depth", Value: client.Number(3, 0)},
		client.Observation{Thing: "bridge/2", Attribute: "depth", Value: client.Number(25, -1)},
		client.Observation{Thing: "nowhere", Value: client.Bool(true)})
	l.Reporter("tessaly", "patrol", "Police").Say(client.Observation{Thing: "bridge/1", Value: client.Text("closed")})
	l.Settle()
	facts, things := s.url+"/collections/facts/items", s.url+"/collections/things/items"

	t.Run("links lead everywhere", func(t *testing.T) {
		landing := s.read(t, s.url+"/")
		if len(s.read(t, landing.link("conformance")).ConformsTo) != 2 || len(s.read(t, landing.link("service-desc")).Paths) != 8+3 {
			t.Error("the conformance or the definition is incomplete")
		}
		for i, c := range s.read(t, landing.link("data")).Collections {
			page := s.read(t, s.read(t, c.link("self")).link("items"))
			if want := []int{6, 3, 3, 0, 0, 3, 2, 1, 2, 1}[i]; len(page.Features) != want || page.NumberMatched != want || page.link("self") == "" || page.link("next") != "" {
				t.Errorf("%s has %+v", c.ID, page)
			}
			for _, f := range page.Features {
				one := s.read(t, c.link("items")+"/"+f.ID)
				if one.ID != f.ID || one.Properties["attribute"] != f.Properties["attribute"] || one.link("collection") != c.link("self") ||
					!strings.HasPrefix(one.Properties["imports"].(string), "tessaly as of 2") {
					t.Errorf("%+v alone is %+v", f, one)
				}
			}
		}
	})
	t.Run("a layer warns of what it cannot draw", func(t *testing.T) {
		for url, want := range map[string]bool{things: true, things + "?bbox=9,59,11,61": true, things + "?kind=bridge": false, facts + "?bbox=9,59,11,61": false} {
			if got := s.read(t, url).Warnings; strings.Contains(fmt.Sprint(got), "no place") != want {
				t.Errorf("%s warns %q", url, got)
			}
		}
	})
	t.Run("filters", func(t *testing.T) {
		for url, want := range map[string][]string{
			things + "?bbox=9,59,11,61":                       {"bridge/1"},
			things + "?bbox=9,59,0,11,61,100":                 {"bridge/1"},
			things + "?bbox=179,-20,-179,0":                   {"bridge/2"},
			things + "?bbox=0,0,1,1":                          nil,
			facts + "?bbox=9,59,11,61":                        {"bridge/1", "nowhere"},
			facts + "?status=contested&limit=99999999&f=json": {"bridge/1"},
			facts + "?thing=bridge/2,nowhere&value=2.5,true&input_authority=county+roads,x": {"bridge/2", "nowhere"},
			facts + "?thing=bridge/2&datetime=../2020-01-01T00:00:00Z":                      {"bridge/2"},
		} {
			if got := s.read(t, url).things(); !slices.Equal(got, want) {
				t.Errorf("%s has %q, want %q", url, got, want)
			}
		}
	})
	t.Run("refusals", func(t *testing.T) {
		for want, urls := range map[int][]string{
			400: {
				s.url + "?x=1", facts + "?limit=0", facts + "?limit=x", facts + "?bbox=1,2,3", facts + "?bbox=0,5,1,4", facts + "?bbox=0,0,181,1",
				facts + "?datetime=today", facts + "?datetime=../..", facts + "?offset=1", facts + "?cursor=x", facts + "?f=html", facts + "?status=fine",
			},
			404: {s.url + "/collections/x", s.url + "/collections/x/items", facts + "/x", facts + "/eA.eA", facts + "/YnJpZGdlLzE."},
		} {
			for _, url := range urls {
				if status, _, body := s.Get(url, s.token); status != want {
					t.Errorf("%s: %d %s", url, status, body)
				}
			}
		}
		if status, _, _ := s.Get(facts, ""); status != http.StatusUnauthorized {
			t.Errorf("with no token: %d", status)
		}
	})
	t.Run("GDAL", s.gdal)
	t.Run("paging during writes", func(t *testing.T) {
		var want, got []string
		for i := range 30 {
			want = append(want, fmt.Sprintf("road/%02d", i))
			crew.Say(at(want[i], 1, 1))
		}
		for next, n := facts+"?kind=road&limit=4", 0; next != ""; n++ {
			page := s.read(t, next)
			next = page.link("next")
			for _, f := range page.Features {
				got = append(got, f.Properties["thing"].(string))
			}
			crew.Say(at(fmt.Sprint("road/!", n), 1, 1), at(want[n], 2, 2), at(want[29-n], 2, 2))
		}
		if !slices.Equal(got, want) {
			t.Errorf("the pages had %q", got)
		}
	})
}

func (s site) gdal(t *testing.T) {
	labtest.Need(t, "ogrinfo", "--version")
	ogrinfo := func(args []string, features int, wants ...string) {
		t.Helper()
		out, err := exec.CommandContext(t.Context(), "ogrinfo", append([]string{"-ro"}, args...)...).CombinedOutput()
		if n := strings.Count(string(out), "OGRFeature("); err != nil || n != features || strings.Contains(string(out), "ERROR") ||
			slices.ContainsFunc(wants, func(want string) bool { return !strings.Contains(string(out), want) }) {
			t.Errorf("ogrinfo %q: %v, %d features, want %d with %q:\n%s", args[2:], err, n, features, wants, out)
		}
	}
	service := []string{"-oo", "USERPWD=gis:" + s.token, "-oo", "PAGE_SIZE=2", "OAPIF:" + s.url}
	fields := []string{
		"status (String) = contested", "authority (String) = County Roads", "imports (String) = tessaly as of 2",
		"value (String) = closed", "value (String) = 2.5", "橋/../?#3",
	}
	ogrinfo(append(service, "facts"), 6, append(fields, "number (Real) = 2.5", "POINT (179.5 -17")...)
	ogrinfo([]string{"-so", "-oo", "USERPWD=gis:" + s.token, "-oo", "PAGE_SIZE=1", "OAPIF:" + s.url, "things"}, 0, "number: Real", "hazard: Integer(Boolean)")
	ogrinfo(append(service, "things", "-spat", "9", "59", "11", "61"), 1, "bridge/1")
	ogrinfo(append(service, "facts", "-where", "status = 'contested'"), 1, "bridge/1")
	for _, format := range []string{"csv", "geojson"} {
		file, err := os.Create(filepath.Join(t.TempDir(), "picture."+format))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if _, err := s.Operator("norvale").Export(t.Context(), file, format); err != nil {
			t.Fatal(err)
		}
		ogrinfo([]string{"-al", "-q", file.Name()}, 6, append(fields, "boot (String) = b1", "seq (String) = 5")...)
	}
}
