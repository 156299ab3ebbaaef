package query

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A Watch is the facts that pass a filter, such as the hazards in an area. A webhook tells of those that enter and leave it.
type Watch struct {
	Filter
	HomeOnly bool // as in OpenCases
}

// WatchedRank returns the Rank of an OpenCase of a watch. Among values that may be hazards, one that is ranks a tier higher, so that it is news after one that only may be.
func WatchedRank(mayBeHazard, hazard bool) int {
	if mayBeHazard && hazard {
		return 1001
	}
	return 1
}

// An Aside says why a fact is not in a Watch, though it would be wrong to say that it has ceased to pass. It is zero for one that is.
type Aside uint8

// The reasons.
const (
	AsideLinked  Aside = iota + 1 // it counts under another id
	AsideOutside                  // its thing is in none of the areas, or of none of the kinds
	AsideAtHome                   // it passes only without its home-only reports
)

// A watchAsk finds the facts of a watch wherever they are, and of whatever kind: a webhook may have told of them under another filter.
type watchAsk struct {
	List listAsk
	Area *geometry.Atlas
}

func (ask watchAsk) atlases() []*geometry.Atlas { return []*geometry.Atlas{ask.Area} }

// watchAsk never takes a lost area for a quiet one.
func (r *Reader) watchAsk(ctx context.Context, w Watch) (ask watchAsk, warnings []string, err error) {
	if ask.Area, warnings, err = r.WatchedArea(ctx, w.Area); err != nil {
		return ask, nil, err
	}
	w.Area, ask.List.Shareable = "", !w.HomeOnly
	ask.List.Filter, err = r.compile(ctx, w.Filter, false)
	return ask, warnings, err
}

// WatchedArea returns the areas of a watch, or nil for everywhere, and warns if they are not the network's own any more.
func (r *Reader) WatchedArea(ctx context.Context, names string) (_ *geometry.Atlas, warnings []string, _ error) {
	if names == "" {
		return nil, nil, nil
	}
	chosen, err := r.Areas.Select(ctx, names, false)
	if !errors.Is(err, rpc.ErrRefused) {
		return chosen.Atlas, nil, err
	}
	if chosen, err = r.Areas.Ever.Select(ctx, names, false); errors.Is(err, rpc.ErrRefused) {
		return nil, []string{"An area of this webhook has been lost, so it tells of every area."}, nil
	}
	return chosen.Atlas, []string{"An area of this webhook has been removed or renamed, so it goes by that area's last boundary."}, err
}

// CheckWatch says why a watch cannot be begun, and warns of each part that no fact passes.
func (r *Reader) CheckWatch(ctx context.Context, w Watch) (warnings []string, _ error) {
	const patience = 5 * time.Second
	f, err := r.compile(ctx, w.Filter, false)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if warnings, err = r.warnings(ctx, f, false, false); err != nil {
		warnings = []string{"kind: not every store answered, so its spelling has not been checked"}
	}
	return warnings, nil
}

// rows yields the facts that pass the watch or are aside.
func (ask watchAsk) rows(v picture.View) iter.Seq2[picture.Row, OpenCase] {
	wide := ask.List.Filter
	inside := picture.Filter{Area: ask.Area, Kind: wide.Kind}.OfNames()
	wide.Shareable, wide.Kind = ask.List.Shareable, ""
	return func(yield func(picture.Row, OpenCase) bool) {
		for row := range v.Facts(wide) {
			c, within := OpenCase{ID: row.Key().CaseID(), Rank: WatchedRank(wide.MayBeHazard, row.Hazard())}, inside(row.Key(), row.Place())
			switch {
			case !row.Passes():
				if _, passes, _ := row.WithoutHomeOnly(); !passes {
					continue
				}
				c.Aside, c.Withheld = AsideAtHome, true
			case !within:
				c.Aside = AsideOutside
			case row.Secondary():
				c.Aside = AsideLinked
			}
			if ask.List.Shareable && !row.Shared() && !c.Withheld {
				s, kept := ask.List.summary(row)
				c.Withheld = !kept || inside(s.Key, placeOf(&s)) != within
			}
			if !yield(row, c) {
				return
			}
		}
	}
}

func placeOf(s *answer.Summary) (p geometry.Place) {
	if s.Position != nil {
		p.Point[0], p.Point[1], p.Shape = s.Position.Lon, s.Position.Lat, s.Geometry
	}
	return p
}

// Watched is OpenCases for a watch. It also returns the facts that are aside.
func (r *Reader) Watched(ctx context.Context, w Watch, among ...record.Partition) ([]OpenCase, error) {
	ask, _, err := r.watchAsk(ctx, w)
	if err != nil {
		return nil, err
	}
	parts, _, err := watchedQuery.ask(ctx, r, among, false, ask)
	return slices.Concat(parts...), err
}

// watchedQuery answers in chunks, since a message bounds the length of a list.
var watchedQuery = newSurvey("watched",
	func(ask watchAsk, shards iter.Seq[store.Shard]) ([][]OpenCase, error) {
		var all []OpenCase
		for shard := range shards {
			shard.Picture.Read(func(v picture.View) {
				for _, c := range ask.rows(v) {
					all = append(all, c)
				}
			})
		}
		return slices.Collect(slices.Chunk(all, 1<<20)), nil
	}, concat)

// A WatchedFact is a fact, and how it stands in a watch. Watched has no Rank if it has ceased to pass, and the Summary is zero if it is withheld.
type WatchedFact struct {
	answer.Summary
	Watched OpenCase
}

// WatchedFacts are some facts of a watch.
type WatchedFacts struct {
	Facts    []WatchedFact
	Warnings []string
	answer.Freshness
}

type watchedFactsAsk struct {
	CasesRequest
	Watch watchAsk
}

func (ask watchedFactsAsk) atlases() []*geometry.Atlas { return ask.Watch.atlases() }

// WatchedFacts is Cases for a watch.
func (r *Reader) WatchedFacts(ctx context.Context, w Watch, req CasesRequest) (found WatchedFacts, err error) {
	ask := watchedFactsAsk{CasesRequest: req}
	if ask.Watch, found.Warnings, err = r.watchAsk(ctx, w); err == nil {
		found.Facts, found.Freshness, err = watchedFactsQuery.ask(ctx, r, nil, false, ask)
	}
	return found, err
}

var watchedFactsQuery = newSurvey("watched-facts",
	func(ask watchedFactsAsk, shards iter.Seq[store.Shard]) (found []WatchedFact, _ error) {
		add := func(row picture.Row, c OpenCase) {
			s, ok := ask.Watch.List.summary(row)
			if !ok && c.Rank == 0 && ask.Watch.List.Shareable { // it has ended with its home-only reports and without, if in different ways
				s, ok, _ = row.Shareable()
				// Others may see a harmless value where home has a warning.
				ok = ok && (s.Hazard || s.Status == answer.Unreported.Status || row.Summary().Clear)
				if id := row.Key().CaseID(); !ok && ask.Closed[id] {
					c = OpenCase{ID: id, Withheld: true}
				}
			}
			if ok || c.Withheld {
				if s.Geometry = ""; c.Withheld {
					s = answer.Summary{}
				}
				found = append(found, WatchedFact{s, c})
			}
		}
		for shard := range shards {
			shard.Picture.Read(func(v picture.View) {
				passing := map[answer.CaseID]OpenCase{}
				for row, c := range ask.Watch.rows(v) {
					if _, left := ask.Closed[c.ID]; left {
						passing[c.ID] = c
					} else if ask.Open[c.ID] && c.Aside == 0 && !c.Withheld {
						add(row, c)
					}
				}
				if len(ask.Closed) == 0 {
					return
				}
				for row := range v.Facts(picture.Filter{Gone: true}) {
					id := row.Key().CaseID()
					if named, left := ask.Closed[id]; left && (named || ask.HomeOnly || row.Shared()) {
						add(row, passing[id])
					}
				}
			})
		}
		return found, nil
	}, concat)
