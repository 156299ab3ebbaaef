package crs_test

import (
	"encoding/json"
	"testing"

	"example.org/entente/internal/format/crs"
	"example.org/entente/internal/model/geometry"
)

func FuzzAnySpellingIsConvertedOrRefused(f *testing.F) {
	f.Add("SRID=3857;MULTIPOLYGON Z (((0 0 1,9 0 1,9 9 1,0 0 1)))")
	f.Add("GEOMETRYCOLLECTION (POINT (1 2),LINESTRING EMPTY)")
	f.Add(`{"x":"500000","y":5000000,"spatialReference":{"wkid":32632}}`)
	f.Add(`{"paths":[[[1,2,null],[3,4]]],"rings":[[[0,0],[0,1],[1,1],[0,0]]]}`)
	f.Add(`{"type":"LineString","coordinates":[["1","2"],[3,4]],"crs":{"properties":{"name":"EPSG:27700"}}}`)
	f.Fuzz(func(t *testing.T, text string) {
		g, system, err := crs.Read(text)
		if err != nil || g.Convert(crs.Named(system)) != nil {
			return
		}
		if spelt, err := json.Marshal(g); err == nil {
			if place := geometry.PlaceOf(string(spelt)); place.Shape != "" && place.Shape.Geometry() == nil {
				t.Errorf("%s is taken, and cannot be read back", spelt)
			}
		}
	})
}
