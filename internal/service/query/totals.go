package query

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/totals"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/areas"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// maxGroups bounds an answer, since any prefix is a kind.
const maxGroups = 50_000

// A TotalsRequest asks for counts of things. Its lists have commas between.
type TotalsRequest struct {
	Kind  string // as in Filter
	Area  string // likewise; things with no place are then a group of their own
	Sum   string // an attribute
	Where string // a list of attribute:value
	By    string // a list of area and kind
	Quiet bool   // nobody typed the question, so it needs no warnings, which can take a scan for each of its words
	Stale bool
}

type totalsAsk struct {
	totals.Question
	Filter         picture.Filter
	Areas          *geometry.Atlas // or nil if places make no difference
	Within         bool            // things that are in none of them are left out
	ByArea, ByKind bool
	// SummedKinds keeps only the kinds of which some thing has the attribute to sum, so that an open road is no shelter with unknown beds.
	SummedKinds bool
	// Named are the only kinds that are told apart, by their folded names, or nil for all.
	Named map[string]bool
}

func (ask totalsAsk) atlases() []*geometry.Atlas { return []*geometry.Atlas{ask.Areas} }

// A groupKey names a group. Its Place is the number of an area, or one of those below.
type groupKey struct {
	_     struct{} `cbor:",toarray"`
	Place int
	Kind  string
}

const (
	anyPlace = iota + 1<<30
	outsideAreas
	noPlace
	everywhere // each thing once
)

type totalsPart struct {
	Summed   map[string]bool // kinds
	Groups   map[groupKey]*totals.Group
	HomeOnly bool
}

// ShowsHomeOnly implements store.Discreet.
func (p totalsPart) ShowsHomeOnly() bool { return p.HomeOnly }

func newTotalsPart() totalsPart {
	return totalsPart{Summed: map[string]bool{}, Groups: map[groupKey]*totals.Group{}}
}

func (p totalsPart) group(key groupKey) *totals.Group {
	g := p.Groups[key]
	if g == nil {
		if g, key.Kind = new(totals.Group), strings.Clone(key.Kind); len(p.Groups) <= maxGroups {
			p.Groups[key] = g
		}
	}
	return g
}

func (p totalsPart) overflowed() bool { return max(len(p.Groups), len(p.Summed)) > maxGroups }

// Totals counts things, and sums one attribute. It keeps apart whatever cannot be relied on: see package totals.
func (r *Reader) Totals(ctx context.Context, req TotalsRequest) (t answer.Totals, err error) {
	ask := totalsAsk{Within: req.Area != "", SummedKinds: req.Sum != "" && req.Kind == ""}
	if ask.Question, err = totals.NewQuestion(req.Sum, picture.Items(req.Where)); err != nil {
		return t, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	for _, by := range picture.Items(strings.ToLower(req.By)) {
		if ask.ByArea, ask.ByKind = ask.ByArea || by == "area", ask.ByKind || by == "kind"; by != "area" && by != "kind" {
			return t, fmt.Errorf("%w: by: %.40q is neither area nor kind", rpc.ErrRefused, by)
		}
	}
	if ask.Filter, err = r.compile(ctx, Filter{Kind: req.Kind}, req.Stale); err != nil {
		return t, err
	}
	var chosen areas.Selection
	if ask.Within || ask.ByArea {
		if chosen, err = r.Areas.Select(ctx, req.Area, req.Stale); err != nil {
			return t, err
		}
	}
	ask.Areas = chosen.Atlas
	whole, fresh, err := totalsQuery.ask(ctx, r, nil, req.Stale, ask)
	if err == nil && whole.overflowed() {
		if ask.Named, err = r.commonKinds(ctx, whole.Summed); err == nil {
			whole, fresh, err = totalsQuery.ask(ctx, r, nil, req.Stale, ask)
		}
	}
	if err != nil {
		return t, err
	} else if whole.overflowed() {
		return t, fmt.Errorf("%w: by: that makes over %d groups; give a kind or an area", rpc.ErrRefused, maxGroups)
	}
	t = ask.present(whole, chosen.Names)
	t.Freshness = fresh
	if req.Quiet {
		return t, nil
	}
	doubted := picture.Filter{Kind: req.Kind, Attribute: strings.Join(ask.Attributes(), ",")}
	if t.All.Settled.Things == 0 {
		doubted.Value = strings.Join(ask.Values(), ",")
	}
	t.Warnings, err = r.warnings(ctx, doubted, false, req.Stale)
	return t, err
}

// commonKinds returns the kinds of the census and, if they are few, those that have something to sum.
func (r *Reader) commonKinds(ctx context.Context, summed map[string]bool) (map[string]bool, error) {
	kinds, err := r.Kinds(ctx)
	named := map[string]bool{"": true}
	for name := range kinds {
		named[name] = true
	}
	if len(summed) <= censusKinds {
		for name := range summed {
			named[record.Fold(name)] = true
		}
	}
	return named, err
}

// kindOf returns the kind of a thing's group.
func (ask *totalsAsk) kindOf(thing string) string {
	switch kind := record.KindOf(thing); {
	case !ask.ByKind && !ask.SummedKinds:
		return ""
	case ask.Named == nil:
		return kind
	case ask.Named[record.Fold(kind)]:
		return record.Fold(kind)
	}
	return answer.OtherKinds
}

func (ask *totalsAsk) present(counted totalsPart, names []string) answer.Totals {
	whole, all := newTotalsPart(), new(totals.Group)
	for key, g := range counted.Groups {
		switch {
		case ask.SummedKinds && !counted.Summed[key.Kind]:
		case key.Place == everywhere:
			all.Add(g)
		case ask.ByKind:
			whole.group(key).Add(g)
		case ask.Areas != nil:
			whole.group(groupKey{Place: key.Place}).Add(g)
		}
	}
	t := answer.Totals{All: shownGroup(all), Groups: []answer.Group{}, HomeOnly: counted.HomeOnly}
	for area := 0; area < len(names) && ask.ByArea && !ask.ByKind; area++ {
		whole.group(groupKey{Place: area}) // an area with nothing is news too
	}
	for _, key := range slices.SortedFunc(maps.Keys(whole.Groups), func(a, b groupKey) int { return cmp.Or(a.Place-b.Place, strings.Compare(a.Kind, b.Kind)) }) {
		g := shownGroup(whole.Groups[key])
		switch g.Kind = key.Kind; key.Place {
		case anyPlace:
		case outsideAreas:
			g.Place = answer.PlaceOutside
		case noPlace:
			g.Place = answer.PlaceUnplaced
		default:
			g.Area = names[key.Place]
		}
		t.Groups = append(t.Groups, g)
	}
	return t
}

func shownGroup(g *totals.Group) answer.Group {
	shown := func(class totals.Class) answer.Tally {
		return answer.Tally{Things: g[class].Things, Hazards: g[class].Hazards, Sum: g[class].Sum(), Unsummed: g[class].Unsummed}
	}
	return answer.Group{Settled: shown(totals.Settled), Contested: shown(totals.Contested), Overdue: shown(totals.Overdue), Unknown: shown(totals.Unknown)}
}

// placesOf returns the places of the groups that a thing is in, or none if it is left out. It reuses room.
func (ask *totalsAsk) placesOf(place geometry.Place, room []int) []int {
	if ask.Areas == nil {
		return append(room[:0], anyPlace)
	}
	switch found := ask.Areas.Find(place, room); {
	case !place.Known():
		return append(found, noPlace)
	case len(found) == 0 && !ask.Within:
		return append(found, outsideAreas)
	case len(found) > 0 && !ask.ByArea:
		return append(found[:0], anyPlace)
	default:
		return found
	}
}

func (ask *totalsAsk) classOf(row picture.Row, coverage *sameas.Coverage) totals.Class {
	switch {
	case row.Rank() > 0 || !coverage.Settles(row.Key().Attribute):
		return totals.Contested
	case row.Status() != verdict.Settled || row.MayLackReports():
		return totals.Unknown
	case row.Overdue():
		return totals.Overdue
	}
	return totals.Settled
}

// count adds one partition's things to a part.
func (ask *totalsAsk) count(v picture.View, policy *verdict.Policy, part *totalsPart) {
	thing := totals.NewThing(ask.Question, policy.Rule)
	var place geometry.Place
	var places []int
	homeOnly := false
	end := func() {
		kind := ask.kindOf(thing.Name())
		if thing.HasSummed() && !part.Summed[kind] && len(part.Summed) <= maxGroups {
			part.Summed[strings.Clone(kind)] = true
		}
		if !thing.Counts() {
			return
		}
		if places = ask.placesOf(place, places); len(places) > 0 && (!ask.Within || place.Known()) {
			places = append(places, everywhere)
		}
		for _, at := range places {
			part.HomeOnly = part.HomeOnly || homeOnly
			part.group(groupKey{Place: at, Kind: kind}).Count(thing)
		}
	}
	asked := ask.Attributes()
	for row := range v.Facts(ask.Filter) {
		coverage := row.Coverage()
		if row.Secondary() || !coverage.Counts(asked) {
			part.HomeOnly = part.HomeOnly || coverage != nil && coverage.HomeOnly
			continue
		}
		key, value := row.Key(), row.Value()
		if coverage != nil && !coverage.Owns(key.Attribute, len(ask.Terms) > 0 && ask.Terms[0].Summed && ask.Terms[0].Attribute == record.Fold(key.Attribute)) {
			value = record.Value{Kind: record.Withdrawn}
		}
		if key.Thing != thing.Name() {
			end()
			thing.Begin(key.Thing)
			place, homeOnly = row.Place(), false
		}
		if thing.Add(totals.Fact{Attribute: key.Attribute, Value: value, Hazard: row.Hazard(), Class: ask.classOf(row, coverage)}) {
			homeOnly = homeOnly || !row.Shared()
		}
	}
	end()
}

var totalsQuery = newSurvey("totals",
	func(ask totalsAsk, shards iter.Seq[store.Shard]) (totalsPart, error) {
		part := newTotalsPart()
		for shard := range shards {
			shard.Picture.Read(func(v picture.View) { ask.count(v, shard.Picture.Policy(), &part) })
		}
		return part, nil
	},
	func(_ totalsAsk, parts []totalsPart) totalsPart {
		whole := newTotalsPart()
		for _, p := range parts {
			maps.Copy(whole.Summed, p.Summed)
			for key, g := range p.Groups {
				whole.group(key).Add(g)
			}
			whole.HomeOnly = whole.HomeOnly || p.HomeOnly
		}
		return whole
	})
