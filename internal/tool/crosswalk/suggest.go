package crosswalk

import (
	"cmp"
	"context"
	"encoding/csv"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
)

// A Thing is what Suggest knows of one id.
type Thing struct {
	ID, Name string
	At       answer.Point
	Shape    geometry.Shape // if it is more than a point
	Networks []string       // those whose reports lead its facts
}

// Things reads those that have a place and no agreed link, of one kind or for "" of all. A suggestion
// is meant to be shared, so it reads only what another network may be shown.
func Things(ctx context.Context, c *client.Client, kind string) (things []Thing, _ error) {
	for cursor := ""; ; {
		page, err := c.Facts(ctx, client.Param("kind", kind), client.Param("shareable", "true"), client.Limit(10_000), client.Cursor(cursor))
		if err != nil {
			return nil, err
		}
		for _, f := range page.Facts {
			if f.Position == nil || f.SameAs != nil {
				continue
			}
			if len(things) == 0 || things[len(things)-1].ID != f.Thing {
				things = append(things, Thing{ID: f.Thing, At: *f.Position})
			}
			t := &things[len(things)-1]
			if f.Network != "" && !slices.Contains(t.Networks, f.Network) {
				t.Networks = append(t.Networks, f.Network)
			}
			if f.Attribute == "name" {
				t.Name = f.Value.Text
			}
		}
		if cursor = page.Next; cursor == "" {
			return things, addShapes(ctx, c, kind, things)
		}
	}
}

// isNew is whether a phone made up the id, for a thing that its crew found on no list.
func (t *Thing) isNew() bool { return strings.HasPrefix(t.ID, record.KindOf(t.ID)+"/new-") }

// A Suggestion is two ids that may be one thing, or a part and its whole.
type Suggestion struct {
	A, B     *Thing
	Part     bool // A is a part of B
	Metres   float64
	likeness float64 // of their names, from 0 to 1; 0 if either has none
}

const (
	earthMetres   = 6_371_000
	leastLikeness = 0.5
	// mostNear bounds the things that one is compared with. Among more, as at an address that stands for "unknown", a place says nothing.
	mostNear = 512
)

// A cell is a cube of space, so that neither pole nor the antimeridian is a special case.
type cell struct {
	kind string
	at   [3]int64
}

func inSpace(p answer.Point) [3]float64 {
	lon, lat := p.Lon*math.Pi/180, p.Lat*math.Pi/180
	return [3]float64{earthMetres * math.Cos(lat) * math.Cos(lon), earthMetres * math.Cos(lat) * math.Sin(lon), earthMetres * math.Sin(lat)}
}

// Suggest pairs things of one kind that different networks report, within some metres of each other.
// Their names, if both have one, must be alike. Each must be the other's best match: by name, and then by being under half as far as the next.
// A new thing is instead paired with the nearest of any network and name, since each crew names what it finds in its own way.
// It also suggests parts, and does not take a part for its whole.
func Suggest(things []Thing, within float64) (all []Suggestion) {
	cells, places, homes := map[cell][]int{}, make([][3]float64, len(things)), make([]cell, len(things))
	for i, t := range things {
		places[i], homes[i].kind = inSpace(t.At), record.KindOf(t.ID)
		for axis, x := range places[i] {
			homes[i].at[axis] = int64(math.Floor(x / within))
		}
		cells[homes[i]] = append(cells[homes[i]], i)
	}
	best := make(map[*Thing]Suggestion, len(things))
	for i := range things {
		var matches []Suggestion
		for _, k := range homes[i].near(cells) {
			a, b := places[i], places[k]
			s := Suggestion{A: &things[i], B: &things[k], Metres: math.Hypot(math.Hypot(a[0]-b[0], a[1]-b[1]), a[2]-b[2])}
			if s.Metres <= within && i != k && s.fits() {
				matches = append(matches, s)
			}
		}
		slices.SortFunc(matches, func(a, b Suggestion) int {
			return cmp.Or(cmp.Compare(b.likeness, a.likeness), cmp.Compare(a.Metres, b.Metres))
		})
		if len(matches) == 1 || len(matches) > 1 && things[i].isNew() || len(matches) > 1 && (matches[0].likeness > matches[1].likeness || 2*matches[0].Metres < matches[1].Metres) {
			best[&things[i]] = matches[0]
		}
	}
	parts := suggestParts(things, within)
	for _, s := range parts {
		if best[s.A].B == s.B {
			delete(best, s.A)
		}
	}
	for i := range things {
		if s, matched := best[&things[i]]; matched && (s.A.isNew() || best[s.B].B == s.A && s.A.ID < s.B.ID) {
			all = append(all, s)
		}
	}
	return append(all, parts...)
}

// near returns the things of a cell and of its 26 neighbours, or none if they are too many.
func (c cell) near(cells map[cell][]int) (near []int) {
	for n := range int64(27) {
		some := cells[cell{c.kind, [3]int64{c.at[0] + n%3 - 1, c.at[1] + n/3%3 - 1, c.at[2] + n/9 - 1}}]
		if len(near)+len(some) > mostNear {
			return nil
		}
		near = append(near, some...)
	}
	return near
}

func (s *Suggestion) shareANetwork() bool {
	return slices.ContainsFunc(s.A.Networks, func(network string) bool { return slices.Contains(s.B.Networks, network) })
}

// fits also finds the likeness.
func (s *Suggestion) fits() bool {
	if s.B.isNew() {
		return s.A.isNew() && s.B.ID < s.A.ID // in one direction only, so that any number of them form a tree
	}
	if s.A.isNew() {
		return true
	}
	if s.shareANetwork() {
		return false
	}
	if s.A.Name == "" || s.B.Name == "" {
		return true
	}
	a, b, shared := bigrams(s.A.Name), bigrams(s.B.Name), 0
	for pair := range a {
		if b[pair] {
			shared++
		}
	}
	s.likeness = 2 * float64(shared) / float64(len(a)+len(b)) // Dice's coefficient
	return s.likeness >= leastLikeness
}

func bigrams(name string) map[[2]rune]bool {
	all, before := map[[2]rune]bool{}, ' '
	for _, r := range strings.TrimSpace(record.Fold(name)) + " " {
		all[[2]rune{before, r}], before = true, r
	}
	return all
}

// Write writes suggestions as a CSV file that Read takes. It has a column for wholes only if it needs one.
func Write(w io.Writer, all []Suggestion) error {
	rows := [][]string{{thingColumn, otherColumn, "metres", "name", "other_name", wholeColumn}}
	for _, s := range all {
		text := tabular.Guard
		other, whole := text(s.B.ID), ""
		if s.Part {
			other, whole = whole, other
		}
		rows = append(rows, []string{text(s.A.ID), other, strconv.FormatFloat(s.Metres, 'f', 0, 64), text(s.A.Name), text(s.B.Name), whole})
	}
	if !slices.ContainsFunc(all, func(s Suggestion) bool { return s.Part }) {
		for i, row := range rows {
			rows[i] = row[:len(row)-1]
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}
