package query

import (
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
)

// maxItems is the most that one list of a Filter may have.
const maxItems = 100

// A Filter chooses facts. A fact must pass every field that is set. All but Text
// and BBox are lists with commas between, as picture.Items reads them.
type Filter struct {
	Text      string // occurs in the thing's name, in any letter case
	Thing     string // the thing's whole name, in its own letter case
	Kind      string // the part of the thing's name before its first slash
	Attribute string // the fact's attribute
	Value     string // the verdict's value: a string, or a number or boolean as JSON writes it
	Authority string // the authority of any input
	Status    string // settled, contested, hearsay or unknown
	// BBox is west, south, east and north in degrees, and touches the thing's shape.
	// West is above east across the antimeridian. A thing with no place may be in any box, so
	// its facts pass unless they are known to be harmless.
	BBox []float64
}

var statuses = []verdict.Status{verdict.Settled, verdict.Contested, verdict.Hearsay, verdict.Unknown}

// A field is one list of a filter.
type field struct {
	name, lack string // lack says that nothing has an item
	of         func(*picture.Filter) *string
}

var fields = []field{
	{"thing", "no thing is named", func(f *picture.Filter) *string { return &f.Thing }},
	{"kind", "no thing is of the kind", func(f *picture.Filter) *string { return &f.Kind }},
	{"attribute", "no fact has the attribute", func(f *picture.Filter) *string { return &f.Attribute }},
	{"value", "no fact has the value", func(f *picture.Filter) *string { return &f.Value }},
	{"authority", "no input is from the authority", func(f *picture.Filter) *string { return &f.Authority }},
}

func (f Filter) check() (out picture.Filter, err error) {
	out = picture.Filter{Text: f.Text, Thing: f.Thing, Kind: f.Kind, Attribute: f.Attribute, Value: f.Value, Authority: f.Authority, Unplaced: picture.WaryUnplaced}
	for _, field := range fields {
		if len(picture.Items(*field.of(&out))) > maxItems {
			return out, fmt.Errorf("%w: %s: a list may have %d items", rpc.ErrRefused, field.name, maxItems)
		}
	}
	for _, name := range picture.Items(f.Status) {
		i := slices.IndexFunc(statuses, func(s verdict.Status) bool { return strings.EqualFold(s.String(), name) })
		if i < 0 {
			return out, fmt.Errorf("%w: status: %.40q is not one of %v; what a fact says, such as closed, is its value", rpc.ErrRefused, name, statuses)
		}
		if !slices.Contains(out.Statuses, statuses[i]) {
			out.Statuses = append(out.Statuses, statuses[i])
		}
	}
	if b := f.BBox; len(b) == 4 {
		if out.Box, err = geometry.NewBox(b[0], b[1], b[2], b[3]); err != nil {
			return out, fmt.Errorf("%w: bbox: %w", rpc.ErrRefused, err)
		}
	} else if len(b) > 0 {
		return out, fmt.Errorf("%w: bbox: want four numbers: west,south,east,north", rpc.ErrRefused)
	}
	return out, nil
}
