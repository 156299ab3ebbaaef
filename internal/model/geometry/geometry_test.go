package geometry

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkt"
	"github.com/paulmach/orb/geojson"
	"github.com/paulmach/orb/planar"
)

func of(kind, coordinates string) string {
	return fmt.Sprintf(`{"type":%q,"coordinates":%s}`, kind, coordinates)
}

func TestWhatIsRead(t *testing.T) {
	for text, want := range map[string]string{
		of("Point", "[10,60,null]"):       "POINT(10 60)",
		of("Point", "[0,60]"):             "POINT(0 60)",
		of("Point", "[0,0,12]"):           "",
		of("Point", "[]"):                 "",
		of("Point", "[null,null]"):        "",
		of("Polygon", "[[]]"):             "",
		of("LineString", "null"):          "",
		of("LineString", "[[0,0],[0,0]]"): "",
		`{}`:                              "",
		`{"type":"GeometryCollection","geometries":[null]}`:                  "",
		of("MultiPoint", "[[0,0],[1,2]]"):                                    "MULTIPOINT((1 2))",
		of("MultiLineString", "[[],[[0,0],[1,2,3]]]"):                        "MULTILINESTRING((0 0,1 2))",
		of("LineString", "[[179,0],[-179,2]]"):                               "MULTILINESTRING((179 0,180 1),(-180 1,-179 2))",
		of("LineString", "[[179,1],[-180,2]]"):                               "LINESTRING(179 1,180 2)",
		of("LineString", "[[179,1],[180,1],[-180,1],[-179,1]]"):              "MULTILINESTRING((179 1,180 1),(-180 1,-179 1))",
		of("Polygon", "[[[-180,80],[180,80],[180,90],[-180,90],[-180,80]]]"): "POLYGON((-180 80,180 80,180 90,-180 90,-180 80))",
		`{"type":"GeometryCollection","geometries":[{"type":"GeometryCollection","geometries":[` + of("Point", "[1,2]") + `]}]}`: "GEOMETRYCOLLECTION(POINT(1 2))",

		of("Point", "[60,100]"):                      "[60, 100] is not",
		of("Point", "[1,null]"):                      "a position must be",
		of("LineString", "[[1,2]]"):                  "coordinates lack",
		of("LineString", "7"):                        "coordinates lack",
		of("Polygon", "[[[1,1],[2,1],[2,2],[1,2]]]"): "a polygon's ring",
		of("Circle", "[1,2]"):                        `type "Circle"`,
	} {
		got := ""
		if g, err := Parse(text); err != nil {
			got = err.Error()
		} else if g != nil {
			got = wkt.MarshalString(g)
		}
		if !strings.HasPrefix(got, want) || want == "" && (got != "" || PlaceOf(text).Known()) {
			t.Errorf("%s is read as %q, want %q", text, got, want)
		}
	}
}

func TestThePointOfAShapeLiesOnItsMainPart(t *testing.T) {
	const island, mainland = "[[[1,1],[1.1,1],[1.1,1.1],[1,1]]]", "[[[10,10],[14,10],[14,14],[10,14],[10,10]]]"
	for text, want := range map[string]orb.Point{
		of("MultiPolygon", "["+mainland+","+island+","+island+"]"):                                             {12, 12},
		of("Polygon", "[[[10,10],[20,10],[20,20],[10,20],[10,10]],[[11,11],[16,11],[16,19],[11,19],[11,11]]]"): {18, 15},
		of("Polygon", "[[[178,1],[-179,1],[-179,3],[178,3],[178,1]]]"):                                         {179, 2},
		of("LineString", "[[10,5],[10.1,5],[10.2,5],[14,5]]"):                                                  {12, 5},
		of("MultiLineString", "[[[1,1],[5,1]],[[7,7],[7,7.1]]]"):                                               {3, 1},
		of("MultiPoint", "[[4,4],[1,1],[9,9]]"):                                                                {4, 4},
	} {
		if got := PlaceOf(text).Point; got != want {
			t.Errorf("%s stands at %v, want %v", text, got, want)
		}
	}
}

func box(t *testing.T, edges [4]float64) Box {
	t.Helper()
	b, err := NewBox(edges[0], edges[1], edges[2], edges[3])
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestAPlaceIsInEveryBoxThatItTouchesAndNoOther(t *testing.T) {
	type boxes [][4]float64
	for text, c := range map[string]struct{ in, out boxes }{
		of("Point", "[10.123456789,60]"): {boxes{{10.123456789, 60, 10.123456789, 60}, {-1000, -1000, 1000, 1000}, {369, 59, 371, 61}}, boxes{{11, 59, 10, 61}}},
		of("Point", "[180,5]"):           {boxes{{-180, 0, -170, 10}, {170, 0, 190, 10}}, boxes{{-179, 0, 179, 10}}},
		of("Point", "[20,90]"):           {boxes{{-50, 89, -40, 90}}, boxes{{0, 80, 40, 89.9}}},
		of("LineString", "[[10,10],[20,20]]"): {
			boxes{{11, 11, 12, 12}, {20, 20, 21, 21}, {12, 0, 12, 50}}, boxes{{10, 15, 14, 20}, {20.1, 20, 21, 21}}},
		of("LineString", "[[179,-17],[-179,-17]]"): {
			boxes{{179.2, -18, 179.4, -16}, {-179.4, -18, -179.2, -16}, {179.9, -18, -179.9, -16}}, boxes{{-170, -18, 170, -16}}},
		of("MultiPoint", "[[1,1],[5,5]]"): {boxes{{4, 4, 6, 6}, {0, 0, 2, 2}}, boxes{{2, 2, 4, 4}}},
		of("Polygon", "[[[10,10],[20,10],[20,20],[10,20],[10,10]],[[12,12],[18,12],[18,18],[12,18],[12,12]]]"): {
			boxes{{19, 19, 19.5, 19.5}, {0, 0, 30, 30}, {13, 13, 18, 14}}, boxes{{13, 13, 17, 17}}},
		// A hollow area, open to the west, across the antimeridian.
		of("Polygon", "[[[178,0],[-178,0],[-178,6],[178,6],[178,4],[-179,4],[-179,2],[178,2],[178,0]]]"): {
			boxes{{179, 0.5, 179.5, 1}, {-178.6, 3, -178.5, 3.1}}, boxes{{179.5, 2.5, -179.5, 3.5}, {0, 0, 10, 10}}},
		of("Polygon", "[[[170,0],[-170,0],[-170,9],[170,9],[170,0]],[[-175,2],[175,2],[175,7],[-175,7],[-175,2]]]"): {
			boxes{{171, 3, 172, 4}, {-172, 3, -171, 4}}, boxes{{176, 3, 177, 4}, {-177, 3, -176, 4}}},
		of("Polygon", "[[[30,-80],[150,-80],[-90,-80],[30,-80]]]"): {
			boxes{{29, -86, 31, -85}, {-170, -86, -169, -85}, {179, -82, -179, -81}}, boxes{{-180, -79, 180, 90}}},
		`{"type":"GeometryCollection","geometries":[` + of("Point", "[1,1]") + "," + of("LineString", "[[5,5],[9,5]]") + "]}": {
			boxes{{0, 0, 2, 2}, {5.5, 4, 6, 6}}, boxes{{2, 2, 4, 4}}},
	} {
		for want, all := range map[bool]boxes{true: c.in, false: c.out} {
			for _, edges := range all {
				if box(t, edges).Touches(PlaceOf(text)) != want {
					t.Errorf("%s in %v: want %v", text, edges, want)
				}
			}
		}
	}
}

func TestABoxOffTheGlobeIsRefused(t *testing.T) {
	for _, e := range [][4]float64{{590000, 6640000, 600000, 6650000}, {10, 100, 20, 110}, {0, 2, 1, 1}, {math.NaN(), 0, 1, 1}, {0, 0, math.Inf(1), 1}} {
		if _, err := NewBox(e[0], e[1], e[2], e[3]); err == nil {
			t.Errorf("%v is taken", e)
		}
	}
}

// Turning the globe changes nothing, so an area that is laid over the antimeridian
// touches the boxes that it touches elsewhere.
func TestTheAntimeridianIsLikeAnyOther(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var star orb.Ring
		for i, n := 0, 4+rng.IntN(12); i < n; i++ {
			sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(n))
			radius := 0.2 + 5*rng.Float64()
			star = append(star, orb.Point{21 + radius*cos, 40 + radius*sin})
		}
		star = append(star, star[0])
		turned := shifted(star, 160)
		for i := range turned {
			turned[i][0] = math.Remainder(turned[i][0], turn)
		}
		for _, pair := range [][2]orb.Geometry{{orb.Polygon{star}, orb.Polygon{turned}}, {orb.LineString(star), orb.LineString(turned)}} {
			here, there := placeOf(t, pair[0]), placeOf(t, pair[1])
			if area, ok := there.Shape.Geometry().(orb.MultiPolygon); ok && !planar.MultiPolygonContains(area, there.Point) {
				t.Fatalf("%v stands outside itself, at %v", area, there.Point)
			}
			for range 20 {
				west, south, size := 15+12*rng.Float64(), 34+12*rng.Float64(), 2*rng.Float64()
				want := box(t, [4]float64{west, south, west + size, south + size}).Touches(here)
				if edges := [4]float64{west + 160, south, west + 160 + size, south + size}; box(t, edges).Touches(there) != want {
					t.Fatalf("%v in %v: want %v", pair[1], edges, want)
				}
			}
		}
	}
}

func placeOf(t *testing.T, g orb.Geometry) Place {
	t.Helper()
	text, err := json.Marshal(geojson.NewGeometry(g))
	if err != nil {
		t.Fatal(err)
	}
	return PlaceOf(string(text))
}

func FuzzAnyTextIsSomewhereOrNowhere(f *testing.F) {
	f.Add(of("Polygon", "[[[30,-80],[150,-80],[-90,-80],[30,-80]],[[179,-85],[-179,-85],[180,-86],[179,-85]]]"))
	f.Add(of("MultiLineString", "[[[180,1],[-180,1],[180,2]],[[5,5],[5,5]]]"))
	f.Add(of("Point", "[NaN,1]"))
	f.Fuzz(func(t *testing.T, text string) {
		p := PlaceOf(text)
		if !(math.Abs(p.Point.Lon()) <= 180 && math.Abs(p.Point.Lat()) <= 90) {
			t.Fatalf("it stands at %v", p.Point)
		}
		p.Within(orb.Bound{Min: orb.Point{170, -87}, Max: orb.Point{180, 0}})
		if _, err := json.Marshal(p.Shape); err != nil {
			t.Fatal(err)
		}
	})
}
