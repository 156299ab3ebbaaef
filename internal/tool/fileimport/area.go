package fileimport

import (
	"bytes"
	"fmt"
	"math"

	"github.com/paulmach/orb"
	"github.com/tidwall/gjson"

	"example.org/entente/internal/tool/fileimport/mapping"
)

// farDegrees is how far outside the bulk of a file's points one must lie to be a stray.
// Nearer than that, a list that spans the equator or a meridian looks like a lost sign.
const farDegrees = 15

// An area counts a file's points by whole degrees, to find those that lie far from the rest.
type area struct {
	cells  [361][181]uint32
	lons   [361]int
	lats   [181]int
	points int

	bulk   orb.Bound
	strays bool // some cell is far from the bulk
}

func cellOf(p orb.Point) (x, y int) { return int(p.Lon() + 180), int(p.Lat() + 90) }

func (a *area) add(p orb.Point) {
	x, y := cellOf(p)
	a.cells[x][y]++
	a.lons[x]++
	a.lats[y]++
	a.points++
}

// settle finds the bulk, once all points have been added.
func (a *area) settle() {
	const least = 3 // of two points, neither is the stray
	if a.points < least {
		return
	}
	a.bulk.Min[0], a.bulk.Max[0] = a.fences(a.lons[:], -180)
	a.bulk.Min[1], a.bulk.Max[1] = a.fences(a.lats[:], -90)
	for x := range a.cells {
		for y, n := range a.cells[x] {
			a.strays = a.strays || n > 0 && a.far(orb.Point{float64(x - 180), float64(y - 90)})
		}
	}
}

// fences returns Tukey's fences of a histogram: its quartiles, widened by 1.5 times the gap between them.
func (a *area) fences(counts []int, origin float64) (low, high float64) {
	nth := func(n int) (degree float64) {
		for degree = origin; n >= counts[int(degree-origin)]; degree++ {
			n -= counts[int(degree-origin)]
		}
		return degree
	}
	quarter := max(1, a.points/4)
	low, high = nth(quarter), nth(a.points-1-quarter)+1
	return low - 1.5*(high-low), high + 1.5*(high-low)
}

func (a *area) far(p orb.Point) bool {
	centre := a.bulk.Center()
	return math.Abs(math.Remainder(math.Floor(p.Lon())-centre.Lon(), 360)) > a.bulk.Max.Lon()-centre.Lon()+farDegrees ||
		math.Abs(math.Floor(p.Lat())-centre.Lat()) > a.bulk.Max.Lat()-centre.Lat()+farDegrees
}

// among reports whether some point of the bulk is in p's cell or beside it.
func (a *area) among(p orb.Point) bool {
	if math.Abs(p.Lat()) > 90 || a.far(p) {
		return false
	}
	x, y := cellOf(p)
	for _, column := range a.cells[max(x-1, 0):min(x+2, len(a.cells))] {
		for _, n := range column[max(y-1, 0):min(y+2, len(column))] {
			if n > 0 {
				return true
			}
		}
	}
	return false
}

// mend returns a location as it is to be reported, and why if it is a stray. One that
// a change of sign or a swap puts among the others, in only one way, is put there.
func (a *area) mend(location []byte) ([]byte, error) {
	if !a.strays || !bytes.HasPrefix(location, []byte(`{"type":"Point"`)) {
		return location, nil
	}
	lon, lat := gjson.GetBytes(location, "coordinates.0").Num, gjson.GetBytes(location, "coordinates.1").Num
	if !a.far(orb.Point{lon, lat}) {
		return location, nil
	}
	var fits []orb.Point
	for _, p := range []orb.Point{{-lon, lat}, {lon, -lat}, {-lon, -lat}, {lat, lon}} {
		if a.among(p) {
			fits = append(fits, p)
		}
	}
	stray := fmt.Sprintf("longitude %v, latitude %v is far from the other rows", lon, lat)
	if len(fits) != 1 {
		return location, fmt.Errorf("%s; it is reported there, so check it", stray)
	}
	return mapping.Point(fits[0]), fmt.Errorf("%s; it is taken to mean %v, %v, which is among them", stray, fits[0].Lon(), fits[0].Lat())
}
