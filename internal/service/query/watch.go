package query

import (
	"context"
	"iter"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A Watch is the facts that pass a filter, such as the hazards in an area. A webhook tells of those that enter and leave it.
type Watch struct {
	Filter
	HomeOnly bool // as in OpenCases
}

// WatchedRank is the Rank of every OpenCase of a Watch, since none is more urgent than another.
const WatchedRank = 1

func (r *Reader) watchAsk(ctx context.Context, w Watch) (ask listAsk, err error) {
	ask.Filter, err = r.compile(ctx, w.Filter, false)
	ask.Filter.Unplaced, ask.Shareable = picture.AllUnplaced, !w.HomeOnly
	return ask, err
}

// CheckWatch says why a watch cannot be kept.
func (r *Reader) CheckWatch(ctx context.Context, w Watch) error {
	_, err := r.watchAsk(ctx, w)
	return err
}

// Watched is OpenCases for a watch.
func (r *Reader) Watched(ctx context.Context, w Watch) ([]OpenCase, error) {
	ask, err := r.watchAsk(ctx, w)
	if err != nil {
		return nil, err
	}
	parts, _, err := watchedQuery.ask(ctx, r, nil, false, ask)
	return slices.Concat(parts...), err
}

// watchedQuery answers in chunks, since a message bounds the length of a list.
var watchedQuery = newSurvey("watched",
	func(ask listAsk, shards iter.Seq[store.Shard]) ([][]OpenCase, error) {
		var all []OpenCase
		ask.eachRow(shards, func(row picture.Row, _ int) {
			c := OpenCase{ID: row.Key().CaseID(), Rank: WatchedRank}
			if ask.Shareable && !row.Shared() {
				_, kept := ask.summary(row)
				c.Withheld = !kept
			}
			if !row.Secondary() {
				all = append(all, c)
			}
		})
		return slices.Collect(slices.Chunk(all, 1<<20)), nil
	}, concat)

// A WatchedFact is a fact, and whether it is in a watch.
type WatchedFact struct {
	answer.Summary
	Watched bool
}

type watchedFactsAsk struct {
	CasesRequest
	Watch listAsk
}

func (ask watchedFactsAsk) atlases() []*geometry.Atlas { return ask.Watch.atlases() }

// WatchedFacts is Cases for a watch.
func (r *Reader) WatchedFacts(ctx context.Context, w Watch, req CasesRequest) ([]WatchedFact, answer.Freshness, error) {
	ask, err := r.watchAsk(ctx, w)
	if err != nil {
		return nil, answer.Freshness{}, err
	}
	return watchedFactsQuery.ask(ctx, r, nil, false, watchedFactsAsk{req, ask})
}

var watchedFactsQuery = newSurvey("watched-facts",
	func(ask watchedFactsAsk, shards iter.Seq[store.Shard]) (found []WatchedFact, _ error) {
		add := func(row picture.Row, watched bool) {
			if s, ok := ask.Watch.summary(row); ok {
				s.Geometry = ""
				found = append(found, WatchedFact{s, watched})
			}
		}
		for shard := range shards {
			shard.Picture.Read(func(v picture.View) {
				returned := map[answer.CaseID]bool{}
				for row := range v.Facts(ask.Watch.Filter) {
					id := row.Key().CaseID()
					if _, left := ask.Closed[id]; left {
						returned[id] = true
					} else if ask.Open[id] {
						add(row, true)
					}
				}
				if len(ask.Closed) == 0 {
					return
				}
				for row := range v.Facts(picture.Filter{}) {
					id := row.Key().CaseID()
					if named, left := ask.Closed[id]; left && (named || ask.HomeOnly || row.Shared()) {
						add(row, returned[id])
					}
				}
			})
		}
		return found, nil
	}, concat)
