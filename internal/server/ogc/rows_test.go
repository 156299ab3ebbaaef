package ogc_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func fact(thing, attribute string, value client.Value) client.Observation {
	return client.Observation{Thing: thing, Attribute: attribute, Value: value}
}

func TestEachKindHasALayer(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	s := site{l, l.Networks["norvale"].URLs[0] + "/ogc", l.Networks["norvale"].OperatorToken}
	crew := l.Reporter("norvale", "crew-7", "Red Cross")
	secret := fact("shelter/2", "limit", client.Bool(true))
	secret.HomeOnly = true
	crew.Say(at("shelter/1", 10, 60), fact("shelter/1", "name", client.Text("Ash School, north")), fact("shelter/1", "free_beds", client.Number(40, 0)),
		at("shelter/2", 20, 60), fact("shelter/2", "free_beds", client.Number(0, 0)), secret,
		fact("shelter/3", "status", client.Text("open")), fact("shelter/3", "free_beds", client.Text("a few")), at("lines/1", 1, 1))
	l.Reporter("tessaly", "patrol", "Police").Say(fact("shelter/3", "status", client.Text("closed")))

	// The model of the roads: each one's status and depth.
	type road struct {
		thing, status string
		depth         int64
	}
	var roads []road
	var reports []client.Observation
	for i, random := 0, rand.New(rand.NewPCG(7, 7)); i < 600; i++ {
		r := road{fmt.Sprintf("road/%03d", i), []string{"open", "closed"}[random.IntN(2)], 20 * random.Int64N(3)}
		roads, reports = append(roads, r), append(reports, fact(r.thing, "status", client.Text(r.status)), fact(r.thing, "water_depth_cm", client.Number(r.depth, 0)))
	}
	crew.Say(reports...)
	l.Settle()
	shelters := s.url + "/collections/shelter/items"

	t.Run("a row has all of a thing's facts", func(t *testing.T) {
		rows := s.read(t, shelters).Features
		for i, want := range []map[string]any{
			{"name": "Ash School, north", "status": "open", "free_beds": 40.0, "free_beds_by": "Red Cross (norvale)", "clear": true, "hazard": false, "doubts": "", "home_only": false},
			{"name": nil, "status": "open", "clear": false, "hazard": true, "hazards": "free_beds: 0", "limit_": true, "home_only": true},
			{"status": "closed", "status_by": "Police (tessaly)", "status_doubt": "contested", "free_beds": nil, "other_facts": "free_beds: a few, by Red Cross (norvale)", "clear": false},
		} {
			for name, value := range want {
				if got, has := rows[i].Properties[name]; !has || got != value {
					t.Errorf("%s is not %v in %v", name, value, rows[i].Properties)
				}
			}
		}
	})
	t.Run("filters", func(t *testing.T) {
		for address, want := range map[string][]string{
			shelters + "?status=OPEN&free_beds=0":                      {"shelter/2"},
			shelters + "?name=" + url.QueryEscape("Ash School, north"): {"shelter/1"},
			shelters + "?name=north":                                   nil,
			shelters + "?text=north":                                   {"shelter/1"},
			shelters + "?bbox=9,59,11,61":                              {"shelter/1", "shelter/3"},
			shelters + "?limit_=1":                                     {"shelter/2"},
			shelters + "?thing=road/001":                               nil,
			s.url + "/collections/kind-lines/items":                    {"lines/1"},
		} {
			if got := s.read(t, address).things(); !slices.Equal(got, want) {
				t.Errorf("%s has %q, want %q", address, got, want)
			}
		}
		for _, query := range []string{"?beds=3", "?hazard=maybe", "?value=open", "?cursor=x"} {
			if status, _, body := s.Get(shelters+query, s.token); status != http.StatusBadRequest {
				t.Errorf("%s: %d %s", query, status, body)
			}
		}
	})
	t.Run("pages hold what the model does", func(t *testing.T) {
		for query, passes := range map[string]func(road) bool{
			"limit=170":                              func(road) bool { return true },
			"limit=45&hazard=true":                   func(r road) bool { return r.status == "closed" || r.depth >= 30 },
			"limit=45&clear=true":                    func(r road) bool { return r.status == "open" && r.depth < 30 },
			"limit=9&status=open&water_depth_cm=4e1": func(r road) bool { return r.status == "open" && r.depth == 40 },
		} {
			var got, want []string
			for _, r := range roads {
				if passes(r) {
					want = append(want, fmt.Sprint(r.thing, r.status, r.depth))
				}
			}
			for next := s.url + "/collections/road/items?" + query; next != ""; {
				page := s.read(t, next)
				if next = page.link("next"); page.NumberMatched != len(want) {
					t.Fatalf("%s matches %d, want %d", query, page.NumberMatched, len(want))
				}
				for _, f := range page.Features {
					got = append(got, fmt.Sprint(f.Properties["thing"], f.Properties["status"], f.Properties["water_depth_cm"]))
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s has %q, want %q", query, got, want)
			}
		}
	})
	t.Run("a web map on another site, behind a proxy", func(t *testing.T) {
		for _, method := range []string{http.MethodOptions, http.MethodGet} {
			req, _ := http.NewRequestWithContext(t.Context(), method, shelters+"?limit=1", nil) // the address is good
			req.Header = http.Header{"Origin": {"https://map.example"}, "X-Forwarded-Host": {"gis.example"}, "X-Forwarded-Proto": {"https"}, "X-Forwarded-Prefix": {"/entente/"}}
			if method == http.MethodGet {
				req.Header.Set("Authorization", "Bearer "+s.token)
			}
			resp, err := http.DefaultClient.Do(req)
			if err != nil {
				t.Fatal(err)
			}
			defer resp.Body.Close()
			var page document
			_ = json.NewDecoder(resp.Body).Decode(&page) // a preflight has no body
			if h := resp.Header; h.Get("Access-Control-Allow-Origin") != "https://map.example" || h.Get("Access-Control-Allow-Credentials") != "" ||
				method == http.MethodGet && !strings.HasPrefix(page.link("next"), "https://gis.example/entente/ogc/collections/shelter/items?") {
				t.Errorf("%s: %v, with the links %v", method, h, page.Links)
			}
		}
	})
	t.Run("GDAL", func(t *testing.T) {
		labtest.Need(t, "ogrinfo", "--version")
		for where, wants := range map[string][]string{
			"thing = 'shelter/1'":               {"thing=shelter%2F1", "free_beds (Real) = 40", "name (String) = Ash School, north", "limit_: Integer(Boolean)"},
			"status = 'open' AND free_beds = 0": {"status=open", "thing (String) = shelter/2"},
		} {
			out, err := exec.CommandContext(t.Context(), "ogrinfo", "-ro", "--debug", "on", "-oo", "USERPWD=gis:"+s.token, "OAPIF:"+s.url, "shelter", "-where", where).CombinedOutput()
			if err != nil || strings.Count(string(out), "OGRFeature(") != 1 || slices.ContainsFunc(wants, func(want string) bool { return !strings.Contains(string(out), want) }) {
				t.Errorf("%s: %v, want %q in:\n%s", where, err, wants, out)
			}
		}
	})
}
