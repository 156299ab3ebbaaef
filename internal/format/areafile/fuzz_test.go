package areafile

import (
	"testing"

	"example.org/entente/internal/model/geometry"
)

func FuzzAFileThatIsReadCanBeSearched(f *testing.F) {
	f.Add(collection(featureWith(`"name":"Kent"`, square), featureWith(`"name":7`, `{"type":"MultiPolygon","coordinates":[[[[179,1],[-179,1],[-179,2],[179,1]]]]}`)))
	f.Add(`{"spatialReference":{"wkid":3857},"features":[{"attributes":{"NAME":"Kent"},"geometry":{"rings":[[[0,0],[0,9e4],[9e4,9e4],[0,0]],[[1,9],[9,90],[1,90],[1,9]]]}}]}`)
	f.Add(`{"crs":{"properties":{"name":"EPSG:32632"}},"type":"Feature","properties":{"name":"a"},"geometry":{"type":"Polygon","coordinates":[[[5e5,5e6],[6e5,5e6],[6e5,6e6],[5e5,5e6]]]}}`)
	f.Fuzz(func(t *testing.T, file string) {
		areas, _, err := Read([]byte(file), Options{})
		for i := 0; err == nil && i < len(areas); i++ {
			var atlas geometry.Atlas
			atlas.Index([]geometry.Region{geometry.NewRegion(areas[i].Polygons)})
			if found := atlas.Find(geometry.PlaceOf(square), nil); len(found) > 1 {
				t.Errorf("one area is found %d times", len(found))
			}
		}
	})
}
