package ogc_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"example.org/entente/client"
)

// QGIS draws only the type of a layer's first features, and nothing if they have none.
func TestQGISGetsOneTypeOfShapeInEachLayer(t *testing.T) {
	t.Parallel()
	s, crew := startSite(t, 1)
	crew.Say(client.Observation{Thing: "bridge/1", Value: client.Text("closed")}, shaped("depot/1", "open", depot), shaped("road/1", "closed", road), shaped("zone/1", "flooded", flood))
	for layer, want := range map[string][]string{
		"facts": {"Point", "Point", "Point", "Point"}, "things": {"Point", "Point", "Point"}, "lines": {"MultiLineString", "MultiLineString"},
	} {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.url+"/ogc/collections/"+layer+"/items", nil)
		if err != nil {
			t.Fatal(err)
		}
		req.Header = http.Header{"Authorization": {"Bearer " + s.token}, "User-Agent": {"Mozilla/5.0 QGIS/34407/Debian"}}
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		var page struct {
			Features []struct{ Geometry struct{ Type string } }
		}
		err = json.NewDecoder(resp.Body).Decode(&page)
		resp.Body.Close()
		var got []string
		for _, f := range page.Features {
			got = append(got, f.Geometry.Type)
		}
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%s has %q, want %q: %v", layer, got, want, err)
		}
	}
}
