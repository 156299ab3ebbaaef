package query

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"strings"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// Places lists the things that have a text's words, nearest first and then by id. Near is a longitude and a latitude, or nothing.
// It shows them as a partner's store would, with no home-only thing, name or place.
func (r *Reader) Places(ctx context.Context, text string, near []float64, limit int) (out answer.Places, err error) {
	if len(near) > 0 && (len(near) != 2 || !(math.Abs(near[0]) <= 180 && math.Abs(near[1]) <= 90)) {
		return out, fmt.Errorf("%w: near: want longitude,latitude in degrees", rpc.ErrRefused)
	}
	ask := placesAsk{Near: near}
	if ask.Limit, err = pageSize(limit, DefaultLimit); err != nil {
		return out, err
	}
	if ask.Filter, err = r.compile(ctx, Filter{Text: text}, false); err != nil {
		return out, err
	}
	ask.Filter.Shareable = true
	found, _, err := placesQuery.ask(ctx, r, nil, false, ask)
	out.Places = make([]answer.NamedPlace, len(found))
	for i := range found {
		out.Places[i] = found[i].Place
	}
	return out, err
}

type placesAsk struct {
	Filter picture.Filter
	Near   []float64
	Limit  int
}

func (placesAsk) spreads() bool { return true }

type nearby struct {
	Place    answer.NamedPlace
	Distance float64 // its square, in degrees of latitude
}

func nearer(a, b nearby) int {
	if a.Distance != b.Distance {
		return cmp.Compare(a.Distance, b.Distance)
	}
	return strings.Compare(a.Place.Thing, b.Place.Thing)
}

var placesQuery = newSurvey("places",
	func(ask placesAsk, shards iter.Seq[store.Shard]) ([]nearby, error) {
		page := topn.New(ask.Limit, nearer)
		for shard := range shards {
			shard.Picture.Read(func(v picture.View) { ask.scan(v, page) })
		}
		return page.Sorted(), nil
	},
	func(ask placesAsk, parts [][]nearby) []nearby {
		page := topn.New(ask.Limit, nearer)
		for _, part := range parts {
			for _, found := range part {
				page.Add(found)
			}
		}
		return page.Sorted()
	})

func (ask placesAsk) scan(v picture.View, page *topn.Set[nearby]) {
	nameOf, distance, last := v.Names(ask.Filter.Text), ask.ruler(), ""
	for row := range v.Facts(ask.Filter) {
		thing := row.Key().Thing
		if thing == last {
			continue
		}
		place, shareable := sharedPlace(row)
		if !shareable {
			continue
		}
		found := nearby{answer.NamedPlace{Thing: thing}, distance(place)}
		if last = thing; page.Bound() != nil && nearer(found, *page.Bound()) > 0 {
			continue
		}
		if found.Place.Thing = strings.Clone(thing); place.Known() {
			found.Place.Position = &answer.Point{Lon: place.Point[0], Lat: place.Point[1]}
		}
		if name := nameOf(thing); !name.HomeOnly {
			found.Place.Name = name.Text
		}
		page.Add(found)
	}
}

// sharedPlace returns false if the fact has only home-only reports.
func sharedPlace(row picture.Row) (geometry.Place, bool) {
	if !row.HomeOnly() {
		return row.Place(), true
	}
	s, exists, _ := row.WithoutHomeOnly()
	return s.Place(), exists
}

// ruler takes the globe for flat around Near, which is right for what is within a day's drive.
func (ask placesAsk) ruler() func(geometry.Place) float64 {
	if len(ask.Near) != 2 {
		return func(geometry.Place) float64 { return 0 }
	}
	narrowing := math.Cos(ask.Near[1] * math.Pi / 180)
	return func(p geometry.Place) float64 {
		if !p.Known() {
			return math.MaxFloat64
		}
		east, north := math.Abs(p.Point[0]-ask.Near[0]), p.Point[1]-ask.Near[1]
		east = min(east, 360-east) * narrowing
		return east*east + north*north
	}
}
