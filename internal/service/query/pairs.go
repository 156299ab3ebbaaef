package query

import (
	"cmp"
	"context"
	"iter"
	"strings"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A PairsRequest asks for a page of the pairs of ids on which a statement stands. A pair must pass every field that is set.
type PairsRequest struct {
	Thing, Kind, State string
	Awaiting           bool // see sameas.Pair.Awaits
	Cursor             string
	Limit              int // DefaultLimit if zero
	Stale              bool
}

const pairCursor = 'p'

// Pairs lists them in order of their ids.
func (r *Reader) Pairs(ctx context.Context, req PairsRequest) (page answer.Pairs, err error) {
	ask := pairsAsk{PairsRequest: req, Home: r.store.Identity.Network}
	if ask.Limit, err = pageSize(req.Limit, DefaultLimit); err != nil {
		return page, err
	}
	if after, err := decodeCursor[[2]string](pairCursor, req.Cursor); err != nil {
		return page, err
	} else if after != nil {
		ask.After = *after
	}
	var parts []record.Partition
	if req.Thing != "" {
		parts = append(parts, record.PartitionOf(req.Thing))
	}
	part, fresh, err := pairsQuery.ask(ctx, r, parts, req.Stale, ask)
	page = answer.Pairs{Pairs: filled(part.Pairs), Total: part.Total, Freshness: fresh}
	if n := len(page.Pairs); int64(n) < page.Total {
		page.Next = encodeCursor(pairCursor, page.Pairs[n-1].Things)
	}
	return page, err
}

type pairsAsk struct {
	PairsRequest
	Home  string
	After [2]string
}

func (ask *pairsAsk) passes(thing string, p sameas.Pair) bool {
	return (p.Listed || ask.Thing != "") && compareIDs([2]string{thing, p.Other}, ask.After) > 0 &&
		(ask.Kind == "" || strings.EqualFold(record.KindOf(thing), ask.Kind)) && (ask.State == "" || p.State.String() == ask.State) &&
		(!ask.Awaiting || p.Awaits(ask.Home))
}

func compareIDs(a, b [2]string) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) }

func (ask *pairsAsk) newPage() *topn.Set[answer.Pair] {
	return topn.New(ask.Limit, func(a, b answer.Pair) int { return compareIDs(a.Things, b.Things) })
}

func pairOf(thing string, p sameas.Pair) answer.Pair {
	return answer.Pair{Things: [2]string{thing, p.Other}, State: p.State.String(), Same: p.Same, Apart: p.Apart, Part: p.Part, Whole: p.Whole, Awaited: p.Awaited}
}

type pairsPart struct {
	Pairs []answer.Pair
	Total int64
}

// ShowsHomeOnly implements store.Discreet. Every statement is shareable.
func (pairsPart) ShowsHomeOnly() bool { return false }

var pairsQuery = newSurvey("pairs",
	func(ask pairsAsk, shards iter.Seq[store.Shard]) (pairsPart, error) {
		page, total := ask.newPage(), int64(0)
		for shard := range shards {
			shard.Picture.Read(func(v picture.View) {
				for thing, p := range v.Pairs(max(ask.Thing, ask.After[0])) {
					if ask.Thing != "" && thing != ask.Thing {
						break
					}
					if ask.passes(thing, p) {
						page.Add(pairOf(thing, p))
						total++
					}
				}
			})
		}
		return pairsPart{page.Sorted(), total}, nil
	},
	func(ask pairsAsk, parts []pairsPart) pairsPart {
		page, total := ask.newPage(), int64(0)
		for _, part := range parts {
			for total += part.Total; len(part.Pairs) > 0; part.Pairs = part.Pairs[1:] {
				page.Add(part.Pairs[0])
			}
		}
		return pairsPart{page.Sorted(), total}
	})
