package ogc_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/knownissue"
)

// A layer's first features are all that QGIS and ArcGIS learn from. They drop each feature of another type
// of geometry, and ArcGIS drops each column that is a boolean, or null in all of the first five.
func TestAProgramThatLearnsFromTheFirstFeaturesLosesNoWarning(t *testing.T) {
	t.Parallel()
	s, crew := startSite(t, 1)
	places, r := []string{"", depot, road, flood, `{"type":"Point","coordinates":[10,60]}`}, rand.New(rand.NewPCG(1, 1))
	var said []client.Observation
	for i := range 120 {
		o := client.Observation{Thing: fmt.Sprintf("%s/%d", []string{"road", "bridge", "zone", "line"}[r.IntN(4)], i), Value: client.Text([]string{"open", "open", "closed"}[r.IntN(3)])}
		if place := places[r.IntN(len(places))]; place != "" {
			o.Location = []byte(place)
		}
		said = append(said, o)
	}
	crew.Say(said...)
	for _, layer := range s.read(t, s.url+"/ogc/collections").Collections {
		types := map[string]bool{}
		for _, f := range s.read(t, layer.link("items")+"?limit=1000").Features {
			var shape struct{ Type string }
			if err := json.Unmarshal(f.Geometry, &shape); err != nil {
				t.Fatal(err)
			}
			types[shape.Type] = true
			safety := f.Properties["safety"]
			if _, is := safety.(string); !is || (safety == "hazard") != f.Properties["hazard"] || (safety == "clear") != f.Properties["clear"] {
				t.Errorf("%s has %v", layer.ID, f.Properties)
			}
			for name, value := range f.Properties {
				if value == nil && (strings.Contains(name, "doubt") || name == "hazards" || name == "reasons") {
					t.Errorf("%s has a null in %s", layer.ID, name)
				}
			}
		}
		if layer.ID != "shapes" && (len(types) > 1 || types[""]) {
			t.Errorf("%s has the geometries %v", layer.ID, types)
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
	first := s.read(t, s.url+"/ogc/collections/facts/items").Features
	typed := slices.ContainsFunc(first, func(f document) bool { return f.Properties["number"] != nil })
	knownissue.Shows(t, "qgis-types-number-as-text", len(first) > 0 && !typed, "some of the first %d features have a number: %t", len(first), typed)
}
