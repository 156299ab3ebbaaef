package query

import (
	"context"
	"iter"
	"slices"

	"entente/internal/answer"
	"entente/internal/picture"
	"entente/internal/store"
)

// An OpenCase is an escalated fact, in the few bytes that tell whether it is news.
type OpenCase struct {
	_    struct{} `cbor:",toarray"`
	ID   answer.CaseID
	Rank int
}

// OpenCases returns every escalated fact, in no order.
func (r *Reader) OpenCases(ctx context.Context) ([]OpenCase, error) {
	parts, _, err := openCasesQuery.ask(ctx, r, nil, false, struct{}{})
	return slices.Concat(parts...), err
}

// Cases returns those of the named cases that are open, in no order.
func (r *Reader) Cases(ctx context.Context, ids map[answer.CaseID]bool) ([]answer.Summary, answer.Freshness, error) {
	return casesQuery.ask(ctx, r, nil, false, ids)
}

func eachEscalated(shards iter.Seq[store.Shard], visit func(picture.Row)) {
	for shard := range shards {
		shard.Picture.Read(func(v picture.View) {
			for row := range v.Escalated(picture.Filter{}) {
				visit(row)
			}
		})
	}
}

func concat[Req, T any](_ Req, parts [][]T) []T { return slices.Concat(parts...) }

// openCasesQuery answers in chunks, since a message bounds the length of a list.
var openCasesQuery = newSurvey("open-cases",
	func(_ struct{}, shards iter.Seq[store.Shard]) ([][]OpenCase, error) {
		var open []OpenCase
		eachEscalated(shards, func(row picture.Row) { open = append(open, OpenCase{ID: row.Key().CaseID(), Rank: row.Rank()}) })
		return slices.Collect(slices.Chunk(open, 1<<20)), nil
	}, concat)

var casesQuery = newSurvey("cases",
	func(ids map[answer.CaseID]bool, shards iter.Seq[store.Shard]) (found []answer.Summary, _ error) {
		if len(ids) > 0 {
			eachEscalated(shards, func(row picture.Row) {
				if ids[row.Key().CaseID()] {
					found = append(found, row.Summary())
				}
			})
		}
		return found, nil
	}, concat)
