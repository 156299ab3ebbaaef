package query

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.org/entente/internal/base/search"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/areas"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// maxItems is the most that one list of a Filter may have.
const maxItems = 100

// A Filter chooses facts. A fact must pass every field that is set. All but Text,
// BBox and the flags are lists with commas between, as picture.Items reads them.
type Filter struct {
	Text      string // each of its words occurs in the thing's id or name
	Thing     string // the thing's whole name, in its own letter case
	Kind      string // the part of the thing's name before its first slash
	Attribute string // the fact's attribute
	Value     string // the verdict's value: a string, or a number or boolean as JSON writes it
	Authority string // the authority of any input
	Status    string // settled, contested, hearsay or unknown
	Overdue   string // true or false
	// BBox is west, south, east and north in degrees, and touches the thing's shape.
	// West is above east across the antimeridian. A thing with no place may be in any box, so
	// its facts pass unless they are known to be harmless.
	BBox   []float64
	Area   string // some of the network's areas, which pass things as BBox does
	Hazard bool   // the verdict's value is a danger
	// MayBeHazard also passes a value that the treaty does not list, of an attribute that has hazards.
	MayBeHazard bool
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

// compile checks a filter, and finds its areas. Register a query that takes it with withAreas.
func (r *Reader) compile(ctx context.Context, f Filter, stale bool) (out picture.Filter, err error) {
	out = picture.Filter{Text: strings.TrimSpace(f.Text), Hazard: f.Hazard, MayBeHazard: f.MayBeHazard, Thing: f.Thing, Kind: f.Kind, Attribute: f.Attribute, Value: f.Value, Authority: f.Authority, Unplaced: picture.WaryUnplaced}
	if len(search.Split(f.Text)) > search.MaxWords {
		return out, fmt.Errorf("%w: text: may have %d words", rpc.ErrRefused, search.MaxWords)
	}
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
	if f.Overdue != "" {
		overdue, err := strconv.ParseBool(f.Overdue)
		if err != nil {
			return out, fmt.Errorf("%w: overdue: %.40q is neither true nor false", rpc.ErrRefused, f.Overdue)
		}
		out.Overdue = &overdue
	}
	if b := f.BBox; len(b) == 4 {
		if out.Box, err = geometry.NewBox(b[0], b[1], b[2], b[3]); err != nil {
			return out, fmt.Errorf("%w: bbox: %w", rpc.ErrRefused, err)
		}
	} else if len(b) > 0 {
		return out, fmt.Errorf("%w: bbox: want four numbers: west,south,east,north", rpc.ErrRefused)
	}
	if f.Area != "" {
		var chosen areas.Selection
		chosen, err = r.Areas.Select(ctx, f.Area, stale)
		out.Area = chosen.Atlas
	}
	return out, err
}

// withAreas returns a query as it is served to other stores, whose requests have only the ids of areas.
func withAreas[Req interface{ atlases() []*geometry.Atlas }, Part any](r *Reader, s survey[Req, Part]) store.Query[Req, Part] {
	q := s.Query
	q.Run = func(ctx context.Context, shards []store.Shard, req Req) (part Part, _ error) {
		for _, atlas := range req.atlases() {
			if atlas == nil {
				continue
			}
			if err := r.Areas.Index(ctx, atlas); err != nil {
				return part, err
			}
		}
		return s.Run(ctx, shards, req)
	}
	return q
}

func (ask listAsk) atlases() []*geometry.Atlas { return []*geometry.Atlas{ask.Filter.Area} }

func (ask tileAsk) atlases() []*geometry.Atlas { return []*geometry.Atlas{ask.Filter.Area} }
