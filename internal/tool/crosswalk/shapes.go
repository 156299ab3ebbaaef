package crosswalk

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"math"
	"slices"
	"sort"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"
	"github.com/paulmach/orb/project"

	"example.org/entente/client"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
)

// addShapes gives things their lines and areas, which only an export has.
func addShapes(ctx context.Context, c *client.Client, kind string, things []Thing) error {
	byID := make(map[string]*Thing, len(things))
	for i := range things {
		byID[things[i].ID] = &things[i]
	}
	file, w := io.Pipe()
	defer func() { _ = file.Close() }() // which cannot fail, and ends the export
	go func() {
		_, err := c.Export(ctx, w, "geojson", client.Param("kind", kind), client.Param("shareable", "true"))
		w.CloseWithError(err)
	}()
	d := json.NewDecoder(file)
	_, err := d.Token()
	for err == nil && d.More() {
		var name json.Token
		if name, err = d.Token(); err == nil && name == "features" {
			err = readFeatures(d, byID)
		} else if err == nil {
			err = d.Decode(new(json.RawMessage))
		}
	}
	if err == nil {
		_, err = io.Copy(io.Discard, file) // an export that breaks off says so at its end
	}
	return err
}

func readFeatures(d *json.Decoder, byID map[string]*Thing) error {
	_, err := d.Token()
	for err == nil && d.More() {
		var feature struct {
			Geometry   json.RawMessage
			Properties struct{ Thing string }
		}
		err = d.Decode(&feature)
		if t := byID[feature.Properties.Thing]; t != nil && t.Shape == "" {
			t.Shape = geometry.PlaceOf(string(feature.Geometry)).Shape
		}
	}
	if err == nil {
		_, err = d.Token()
	}
	return err
}

const metresInADegree = earthMetres * math.Pi / 180

// suggestParts finds the things that lie all along or within another network's larger thing of their kind.
// A point may as well be that thing itself, so it must have a like name or none, and not be the only one there.
func suggestParts(things []Thing, within float64) (all []Suggestion) {
	byLongitude := make([]*Thing, len(things))
	for i := range things {
		byLongitude[i] = &things[i]
	}
	slices.SortFunc(byLongitude, func(a, b *Thing) int { return cmp.Or(cmp.Compare(a.At.Lon, b.At.Lon), cmp.Compare(a.ID, b.ID)) })
	for i := range things {
		whole := &things[i]
		if whole.Shape == "" {
			continue
		}
		plane := planeAt(whole.At.Lat)
		around, shape := whole.Shape.Bound().Pad(within/plane.metresEast), plane.of(whole)
		var parts []Suggestion
		from := sort.Search(len(things), func(k int) bool { return byLongitude[k].At.Lon >= around.Left() })
		for _, part := range byLongitude[from:] {
			if part.At.Lon > around.Right() {
				break
			}
			s := Suggestion{A: part, B: whole, Part: true}
			if part == whole || !around.Contains(orb.Point{part.At.Lon, part.At.Lat}) || record.KindOf(part.ID) != record.KindOf(whole.ID) || s.shareANetwork() {
				continue
			}
			own := plane.of(part)
			if s.Metres = farthest(own, shape, within); s.Metres <= within && farthest(shape, own, within) > within && (part.Shape != "" || s.fits()) {
				parts = append(parts, s)
			}
		}
		if len(parts) > 1 || len(parts) == 1 && parts[0].A.Shape != "" {
			all = append(all, parts...)
		}
	}
	return all
}

// A plane has metres for its units, near one latitude.
type plane struct{ metresEast float64 } // in a degree

func planeAt(latitude float64) plane {
	return plane{max(1, metresInADegree*math.Cos(latitude*math.Pi/180))}
}

func (p plane) of(t *Thing) orb.Geometry {
	var g orb.Geometry = orb.Point{t.At.Lon, t.At.Lat}
	if t.Shape != "" {
		g = t.Shape.Geometry()
	}
	return project.Geometry(g, func(at orb.Point) orb.Point { return orb.Point{at.Lon() * p.metresEast, at.Lat() * metresInADegree} })
}

// farthest returns how far the corners of one geometry lie from another, at most. It stops measuring once that is over a limit.
func farthest(from, to orb.Geometry, limit float64) (metres float64) {
	areas := geometry.PolygonsOf(to)
	project.Geometry(from, func(at orb.Point) orb.Point {
		if metres <= limit && !planar.MultiPolygonContains(areas, at) {
			metres = max(metres, planar.DistanceFrom(to, at))
		}
		return at
	})
	return metres
}
