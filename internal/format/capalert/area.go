package capalert

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geo"
)

// nowhere is the circle that some senders give in place of none.
const nowhere = "0,0 0"

// areaOf has each shape once, though every language repeats it. A message is for all of its areas, so the shapes of only some are no place.
func areaOf(infos []info) (shapes orb.MultiPolygon, _ error) {
	seen := map[string]bool{}
	var shapeless error
	for _, i := range infos {
		for _, a := range i.Areas {
			shaped := false
			for n, text := range slices.Concat(a.Polygons, a.Circles) {
				if text = line(text); text == "" || text == nowhere {
					continue
				} else if shaped = true; seen[text] {
					continue
				}
				read := polygon
				if n >= len(a.Polygons) {
					read = circle
				}
				ring, err := read(text)
				if err != nil {
					return nil, err
				}
				seen[text], shapes = true, append(shapes, orb.Polygon{ring})
			}
			if !shaped {
				shapeless = cmp.Or(shapeless, fmt.Errorf("its area %.80q has no shape", line(a.Name)))
			}
		}
	}
	if shapes != nil && shapeless != nil {
		return nil, shapeless
	}
	return shapes, nil
}

// point reads latitude first.
func point(text string) (orb.Point, error) {
	first, second, _ := strings.Cut(text, ",")
	lat, err := strconv.ParseFloat(first, 64)
	lon, again := strconv.ParseFloat(second, 64)
	if err != nil || again != nil || !(lat >= -90 && lat <= 90 && lon >= -180 && lon <= 180) {
		return orb.Point{}, fmt.Errorf("%.40q is no latitude and longitude", text)
	}
	return orb.Point{lon, lat}, nil
}

func polygon(text string) (ring orb.Ring, _ error) {
	for pair := range strings.FieldsSeq(text) {
		p, err := point(pair)
		if err != nil {
			return nil, err
		}
		ring = append(ring, p)
	}
	if ring[0] != ring[len(ring)-1] {
		ring = append(ring, ring[0])
	}
	if len(ring) < 4 {
		return nil, errors.New("a polygon has fewer than three corners")
	}
	return ring, nil
}

// circle returns a polygon that contains it. One of no radius gets a metre.
func circle(text string) (ring orb.Ring, _ error) {
	const corners, outward = 32, 1.005
	pair, radius, _ := strings.Cut(text, " ")
	centre, err := point(pair)
	km, again := strconv.ParseFloat(radius, 64)
	if err != nil || again != nil || !(km >= 0 && km <= 5000) {
		return nil, fmt.Errorf("%.60q is no circle", text)
	}
	for corner := range corners {
		p := geo.PointAtBearingAndDistance(centre, -360*float64(corner)/corners, max(1000*km, 1)*outward)
		ring = append(ring, orb.Round(p, 1e6).(orb.Point))
	}
	return append(ring, ring[0]), nil
}
