package crs

import (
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
		{"EPSG:3857", -9183857.99, 3186080.23, orb.Point{-82.5, 27.5}},
	} {
		lon, lat, err := Named(c.system).Degrees(c.x, c.y)
		if off := geo.Distance(orb.Point{lon, lat}, c.want); err != nil || off > 1.5 {
			t.Errorf("%v in %s is %.1f m off (%v)", c.want, c.system, off, err)
		}
	}
}
