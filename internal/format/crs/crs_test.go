package crs

import (
	"fmt"
	"testing"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geo"
)

// The coordinates in each system are gdaltransform's.
func TestGridsAreConvertedAtTheirEdgesToo(t *testing.T) {
	for _, c := range []struct {
		system string
		x, y   float64
		want   orb.Point
	}{
		{"EPSG:27700", 650370.32, 312234.32, orb.Point{1.7, 52.65}},
		{"EPSG:27700", 77552.14, 869514.86, orb.Point{-7.4, 57.6}},
		{"EPSG:27700", 135227.48, 23213.11, orb.Point{-5.7, 50.05}},
		{"EPSG:31287", 673500.67, 462075.04, orb.Point{17, 48}},
		{"EPSG:31287", 117907.74, 384618.82, orb.Point{9.6, 47.3}},
		{"EPSG:31284", 253965.76, 5207680.90, orb.Point{11.7, 47}},
		{"EPSG:31259", 807301.15, 318220.72, orb.Point{17.1, 48}},
		{"EPSG:31467", 3392533.77, 5541485.13, orb.Point{7.5, 50}},
		{"EPSG:32617", 215416.01, 3322450.51, orb.Point{-83.95, 30}},
		{"EPSG:25832", 293018.64, 5653967.52, orb.Point{6.05, 51}},
		{"EPSG:2154", 1066318.22, 6878267.98, orb.Point{8, 48.9}},
		{"EPSG:3035", 5152827.25, 4188383.61, orb.Point{25, 60}},
		{"EPSG:32760", 830457.24, 8139984.07, orb.Point{-179.9, -16.8}},
		{"EPSG:32701", 115391.77, 8183403.31, orb.Point{179.4, -16.4}},
		{"EPSG:32601", 242650.77, 5700805.96, orb.Point{179.3, 51.4}},
		{"EPSG:32660", 771847.16, 5690412.43, orb.Point{-179.1, 51.3}},
		{"EPSG:3035", 4321000.00, 3210000.00, orb.Point{10, 52}},
		{"EPSG:3857", -9183857.99, 3186080.23, orb.Point{-82.5, 27.5}},
	} {
		lon, lat, err := Named(c.system).Degrees(c.x, c.y)
		if off := geo.Distance(orb.Point{lon, lat}, c.want); err != nil || off > 1.5 {
			t.Errorf("%v in %s is %.1f m off (%v)", c.want, c.system, off, err)
		}
	}
}

func TestAPositionThatItsGridLacksIsRefused(t *testing.T) {
	if lon, lat, err := Named("EPSG:32632").Degrees(32_500_000, 5_600_000); err == nil { // its easting begins with its zone
		t.Errorf("it is placed at %v, %v", lon, lat)
	}
}

func TestHeightsAndMeasuresAreReadHoweverTheyAreMarked(t *testing.T) {
	for text, want := range map[string]string{
		"SRID=4326;POINT(10 50 12)": "[10 50]", "POINT(10 50 12 3)": "[10 50]", "PointZ (10 50 12)": "[10 50]", "POINT(+10 +5e1)": "[10 50]",
		"LINESTRINGM(10 50 0,11 51 3)": "[[10 50] [11 51]]", "MULTILINESTRING((10 50 1,-11 51 2))": "[[[10 50] [-11 51]]]",
		"LINESTRING(10 50 11 51,12 52)": "<nil>", "POINT(10)": "<nil>",
	} {
		if g, _, err := Read(text); fmt.Sprint(g.Coordinates) != want || (err != nil) != (want == "<nil>") {
			t.Errorf("%s gives %v, %v", text, g.Coordinates, err)
		}
	}
}
