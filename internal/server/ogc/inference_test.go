package ogc_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/knownissue"
)

type qgisFeature struct {
	Geometry   struct{ Type string }
	Properties struct{ Number *float64 }
}

// askAsQGIS returns the first page of a layer.
func (s site) askAsQGIS(t *testing.T, layer string) []qgisFeature {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.url+"/ogc/collections/"+layer+"/items", nil)
	if err != nil {
		t.Fatal(err)
	}
	req.Header = http.Header{"Authorization": {"Bearer " + s.token}, "User-Agent": {"Mozilla/5.0 QGIS/34407/Debian"}}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	var page struct{ Features []qgisFeature }
	if err := json.NewDecoder(resp.Body).Decode(&page); err != nil {
		t.Fatal(err)
	}
	return page.Features
}

// QGIS draws only the type of a layer's first features, and nothing if they have none.
func TestQGISGetsOneTypeOfShapeInEachLayer(t *testing.T) {
	t.Parallel()
	s, crew := startSite(t, 1)
	crew.Say(client.Observation{Thing: "bridge/1", Value: client.Text("closed")}, shaped("depot/1", "open", depot), shaped("road/1", "closed", road), shaped("zone/1", "flooded", flood))
	for layer, want := range map[string][]string{
		"facts": {"Point", "Point", "Point", "Point"}, "things": {"Point", "Point", "Point"}, "lines": {"MultiLineString", "MultiLineString"},
	} {
		var got []string
		for _, f := range s.askAsQGIS(t, layer) {
			got = append(got, f.Geometry.Type)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s has %q, want %q", layer, got, want)
		}
	}
}

// QGIS takes a field for text if none of its first features has a value in it.
func TestQGISFindsANumberAmongTheFirstFacts(t *testing.T) {
	t.Parallel()
	s, crew := startSite(t, 1)
	said := []client.Observation{{Thing: "road/1", Attribute: "water_depth_cm", Value: client.Number(40, 0)}}
	for i := range 100 {
		said = append(said, client.Observation{Thing: fmt.Sprint("bridge/", i), Value: client.Text("closed")})
	}
	crew.Say(said...)
	first := s.askAsQGIS(t, "facts")
	typed := slices.ContainsFunc(first, func(f qgisFeature) bool { return f.Properties.Number != nil })
	knownissue.Shows(t, "qgis-types-number-as-text", len(first) > 0 && !typed, "some of the first %d features have a number: %t", len(first), typed)
}
