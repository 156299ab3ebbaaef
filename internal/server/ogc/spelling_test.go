package ogc_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestEveryRouteFindsAHazardHoweverItIsSpelt(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	api := l.Networks["norvale"].URLs[0]
	s := site{l, api + "/ogc", l.Networks["norvale"].OperatorToken}
	crew, closed := l.Reporter("norvale", "crew-7", "Red Cross"), client.Text("closed")
	crew.Say(at("road/1", 10, 60), fact("road/E6 km 12+300", "status", closed), fact("road/A 1", "status", closed))
	twins := []client.Observation{
		fact("road/1", "power", client.Text("down")), fact("road/2", "Power", client.Text("down")),
		fact("road/3", "STATUS", client.Text("open")), fact("road/3", "status", closed),
	}
	for i := range twins {
		twins[i].Seq = uint64(i + 1)
	}
	if _, err := crew.Report(t.Context(), &client.Batch{Header: client.Header{Boot: "exact", Exact: true}, Observations: twins}); err != nil {
		t.Fatal(err)
	}
	l.Settle()
	roads := s.url + "/collections/road/items"

	t.Run("a layer's filters", func(t *testing.T) {
		for address, want := range map[string][]string{
			roads + "?thing=road/E6%20km%2012+300":                         {"road/E6 km 12+300"},
			s.url + "/collections/facts/items?thing=road/E6%20km%2012+300": {"road/E6 km 12+300"},
			roads + "?thing=road/A+1":                                      {"road/A 1"},
			roads + "?power=down":                                          {"road/1", "road/2"},
			roads + "?status=open":                                         {"road/1"},
		} {
			if page := s.read(t, address); !slices.Equal(page.things(), want) || len(page.Warnings) > 0 {
				t.Errorf("%s has %q and the warnings %q, want %q", address, page.things(), page.Warnings, want)
			}
		}
	})
	t.Run("spellings share a column", func(t *testing.T) {
		for thing, want := range map[string]map[string]any{"road/2": {"power": "down"}, "road/3": {"status": "closed", "other_facts": "STATUS: open, by Red Cross (norvale)"}} {
			got := s.read(t, roads+"?thing="+thing).Features[0].Properties
			for column, value := range want {
				if got[column] != value {
					t.Errorf("%s is not %v in %v", column, value, got)
				}
			}
		}
	})
	t.Run("a filter that nothing passes", func(t *testing.T) {
		for query, want := range map[string]string{"status=closed,flooded": "closed,flooded", "status=clsed": "clsed", "text=raod": "raod", "bbox=59,9,61,11": "bbox"} {
			if got := s.read(t, roads+"?"+query).Warnings; len(got) != 1 || !strings.Contains(got[0], want) {
				t.Errorf("%s has the warnings %q", query, got)
			}
		}
	})
	t.Run("evidence", func(t *testing.T) {
		for _, route := range []string{"/v1/evidence", "/v1/prov"} {
			for thing, want := range map[string]int{"Road/1": http.StatusOK, "road/a%201": http.StatusNotFound} {
				if status, _, body := s.Get(api+route+"?thing="+thing, s.token); status != want || status != http.StatusOK && !strings.Contains(string(body), "road/A 1") {
					t.Errorf("%s of %s: %d %.300q", route, thing, status, body)
				}
			}
		}
	})
	t.Run("an export of the past", func(t *testing.T) {
		now, err := s.Operator("norvale").Time(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Second)
		if _, warnings := s.export(t, "csv", client.KnownAt(now.Latest), client.Param("kind", "road,brigde")); !slices.ContainsFunc(warnings, func(w string) bool { return strings.Contains(w, "brigde") }) {
			t.Errorf("the warnings are %q", warnings)
		}
	})
}
