package query

import (
	"fmt"
	"math"
	"slices"

	"entente/internal/picture"
	"entente/internal/rpc"
	"entente/internal/verdict"
)

// A Filter chooses facts. A fact must pass every field that is set.
type Filter struct {
	Text      string   // occurs in the thing's name, in any letter case
	Kind      string   // the part of the thing's name before its first slash
	Attribute string   // the fact's attribute
	Value     string   // the verdict's value: a string, or a number or boolean as JSON writes it
	Authority string   // the authority of any input
	Statuses  []string // any of settled, contested, hearsay and unknown
	// BBox is west, south, east and north in degrees, and holds the thing's position.
	// Things without a position never pass. West is above east across the antimeridian.
	BBox []float64
}

var statuses = []verdict.Status{verdict.Settled, verdict.Contested, verdict.Hearsay, verdict.Unknown}

func (f Filter) check() (picture.Filter, error) {
	out := picture.Filter{Text: f.Text, Kind: f.Kind, Attribute: f.Attribute, Value: f.Value, Authority: f.Authority}
	for _, name := range f.Statuses {
		i := slices.IndexFunc(statuses, func(s verdict.Status) bool { return s.String() == name })
		if i < 0 {
			return out, fmt.Errorf("%w: status: %.40q is not one of %v", rpc.ErrRefused, name, statuses)
		}
		if !slices.Contains(out.Statuses, statuses[i]) {
			out.Statuses = append(out.Statuses, statuses[i])
		}
	}
	if b := f.BBox; len(b) > 0 {
		if len(b) != 4 || slices.ContainsFunc(b, math.IsNaN) || b[1] > b[3] {
			return out, fmt.Errorf("%w: bbox: want west,south,east,north in degrees, with south no higher than north", rpc.ErrRefused)
		}
		out.Box = &picture.Box{West: b[0], South: b[1], East: b[2], North: b[3]}
	}
	return out, nil
}
