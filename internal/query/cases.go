package query

import (
	"context"
	"iter"
	"slices"

	"entente/internal/answer"
	"entente/internal/storage/picture"
	"entente/internal/store"
)

// An OpenCase is an escalated fact, in the few bytes that tell whether it is news.
type OpenCase struct {
	_        struct{} `cbor:",toarray"`
	ID       answer.CaseID
	Rank     int
	Withheld bool // it cannot be described without home-only reports
}

// OpenCases returns every escalated fact, in no order. Without homeOnly, each is
// as picture.Row.Shareable gives it.
func (r *Reader) OpenCases(ctx context.Context, homeOnly bool) ([]OpenCase, error) {
	parts, _, err := openCasesQuery.ask(ctx, r, nil, false, homeOnly)
	return slices.Concat(parts...), err
}

// A CasesRequest names facts by their cases.
type CasesRequest struct {
	Open map[answer.CaseID]bool // those that are wanted if they are escalated
	// Closed are wanted in any state. Finding one takes a look at every fact. Without
	// HomeOnly, those that are false are wanted only if no home-only report touches them.
	Closed   map[answer.CaseID]bool
	HomeOnly bool // as in OpenCases
}

// Cases returns the facts of some cases, in no order.
func (r *Reader) Cases(ctx context.Context, req CasesRequest) ([]answer.Summary, answer.Freshness, error) {
	return casesQuery.ask(ctx, r, nil, false, req)
}

func eachRow(shards iter.Seq[store.Shard], rows func(picture.View, picture.Filter) iter.Seq[picture.Row], visit func(picture.Row)) {
	for shard := range shards {
		shard.Picture.Read(func(v picture.View) {
			for row := range rows(v, picture.Filter{}) {
				visit(row)
			}
		})
	}
}

func concat[Req, T any](_ Req, parts [][]T) []T { return slices.Concat(parts...) }

// openCasesQuery answers in chunks, since a message bounds the length of a list.
var openCasesQuery = newSurvey("open-cases",
	func(homeOnly bool, shards iter.Seq[store.Shard]) ([][]OpenCase, error) {
		var open []OpenCase
		eachRow(shards, picture.View.Escalated, func(row picture.Row) {
			c := OpenCase{ID: row.Key().CaseID(), Rank: row.Rank()}
			if !homeOnly && !row.Shared() {
				s, kept := row.Shareable(nil)
				if c.Withheld = !kept; kept {
					c.Rank = s.Rank
				}
			}
			open = append(open, c)
		})
		return slices.Collect(slices.Chunk(open, 1<<20)), nil
	}, concat)

var casesQuery = newSurvey("cases",
	func(req CasesRequest, shards iter.Seq[store.Shard]) (found []answer.Summary, _ error) {
		rows := picture.View.Escalated
		if len(req.Closed) > 0 {
			rows = picture.View.Facts
		}
		eachRow(shards, rows, func(row picture.Row) {
			id := row.Key().CaseID()
			named, closed := req.Closed[id]
			if open := row.Rank() > 0 && req.Open[id]; !open && !closed || !open && !named && !req.HomeOnly && !row.Shared() {
				return
			}
			if s, ok := (listAsk{Shareable: !req.HomeOnly}).summary(row); ok {
				s.Geometry = ""
				found = append(found, s)
			}
		})
		return found, nil
	}, concat)
