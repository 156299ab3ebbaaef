package geometry

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"
)

// star returns a ragged ring whose points are from one to two radii from its middle.
func star(rng *rand.Rand, middle orb.Point, radius float64, points int) (r orb.Ring) {
	for i := range points {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(points))
		far := radius * (1 + rng.Float64())
		r = append(r, orb.Point{middle[0] + far*cos, middle[1] + far*sin})
	}
	return append(r, r[0])
}

func atlasOf(areas ...orb.MultiPolygon) *Atlas {
	var regions []Region
	for _, polygons := range areas {
		regions = append(regions, NewRegion(polygons))
	}
	a := new(Atlas)
	a.Index(regions)
	return a
}

func TestAnAtlasFindsWhatTestingEveryEdgeWould(t *testing.T) {
	t.Parallel()
	found := 0
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 1))
		anywhere := func() orb.Point { return orb.Point{5 + 10*rng.Float64(), 50 + 10*rng.Float64()} }
		areas := make([]orb.MultiPolygon, rng.IntN(20))
		for i := range areas {
			for range 1 + rng.IntN(3) {
				middle, radius := anywhere(), 2*rng.Float64()
				areas[i] = append(areas[i], orb.Polygon{star(rng, middle, radius, 8+rng.IntN(400)), star(rng, middle, radius/3, 9)})
			}
		}
		atlas := atlasOf(areas...)
		for range 300 {
			p, want := anywhere(), []int(nil)
			for i, polygons := range areas {
				if planar.MultiPolygonContains(polygons, p) {
					want, found = append(want, i), found+1
				}
			}
			if got := atlas.Find(Place{Point: p}, nil); !slices.Equal(slices.Sorted(slices.Values(got)), want) {
				t.Fatalf("seed %d: %v is in %v, want %v", seed, p, got, want)
			}
		}
	}
	if found < 1000 {
		t.Errorf("only %d points were in any area", found)
	}
}

func TestAPlaceIsInEveryAreaThatItTouches(t *testing.T) {
	t.Parallel()
	area := func(rings string) orb.MultiPolygon {
		return PolygonsOf(PlaceOf(`{"type":"Polygon","coordinates":[` + rings + `]}`).Shape.Geometry())
	}
	atlas := atlasOf(area("[[1,1],[5,1],[5,5],[1,5],[1,1]],[[2,2],[4,2],[4,4],[2,4],[2,2]]"), area("[[5,1],[9,1],[9,5],[5,5],[5,1]]"),
		area("[[179,1],[-179,1],[-179,5],[179,5],[179,1]]"))
	for shape, want := range map[string][]int{
		`"Point","coordinates":[5,3]`:                                       {0, 1},
		`"Point","coordinates":[5,5]`:                                       {0, 1},
		`"Point","coordinates":[7,5]`:                                       {1},
		`"Point","coordinates":[3,3]`:                                       nil,
		`"Point","coordinates":[-179.5,3]`:                                  {2},
		`"Point","coordinates":[100,3]`:                                     nil,
		`"MultiPoint","coordinates":[[20,3],[21,3],[8,3]]`:                  {1},
		`"LineString","coordinates":[[0,3],[40,3]]`:                         {0, 1},
		`"LineString","coordinates":[[10,1],[12,1]]`:                        nil,
		`"LineString","coordinates":[[2.5,3],[3.5,3]]`:                      nil,
		`"LineString","coordinates":[[8,7],[11,4]]`:                         nil,
		`"Polygon","coordinates":[[[-9,-9],[60,-9],[60,9],[-9,9],[-9,-9]]]`: {0, 1},
	} {
		if got := atlas.Find(PlaceOf(`{"type":`+shape+`}`), nil); !slices.Equal(slices.Sorted(slices.Values(got)), want) {
			t.Errorf("%s is in %v, want %v", shape, got, want)
		}
	}
}

// BenchmarkFind looks points up among 72 areas of 8,000 points each.
func BenchmarkFind(b *testing.B) {
	var areas []orb.MultiPolygon
	for n := range 72 {
		var ring orb.Ring
		for i := range 8000 {
			sin, cos := math.Sincos(2 * math.Pi * float64(i) / 8000)
			far := 0.55 + 0.02*math.Sin(float64(i)/20)
			ring = append(ring, orb.Point{float64(n%12) + 1.5 + far*cos, float64(n/12) + 1.5 + far*sin})
		}
		areas = append(areas, orb.MultiPolygon{{append(ring, ring[0])}})
	}
	atlas, rng, room := atlasOf(areas...), rand.New(rand.NewPCG(1, 1)), []int(nil)
	for b.Loop() {
		room = atlas.Find(Place{Point: orb.Point{1 + 12*rng.Float64(), 1 + 6*rng.Float64()}}, room)
	}
}
