package query

import (
	"context"
	"iter"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// An OpenCase is an escalated fact, in the few bytes that tell whether it is news.
type OpenCase struct {
	_        struct{} `cbor:",toarray"`
	ID       answer.CaseID
	Rank     int
	Withheld bool  // it cannot be described without home-only reports
	Aside    Aside // only in a Watch
}

// OpenCases returns every escalated fact, or those of some partitions, in no order. Without homeOnly, each is
// as picture.Row.Shareable gives it.
func (r *Reader) OpenCases(ctx context.Context, homeOnly bool, among ...record.Partition) ([]OpenCase, error) {
	parts, _, err := openCasesQuery.ask(ctx, r, among, false, listAsk{Kind: listOfEscalated, Shareable: !homeOnly})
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
	ask := listAsk{Kind: listOfEscalated, Shareable: !req.HomeOnly}
	if len(req.Closed) > 0 {
		ask.Kind = listOfFacts
	}
	return casesQuery.ask(ctx, r, nil, false, casesAsk{req, ask})
}

type casesAsk struct {
	CasesRequest
	List listAsk
}

func (ask listAsk) eachRow(shards iter.Seq[store.Shard], visit func(row picture.Row, rank int)) {
	for shard := range shards {
		shard.Picture.Read(func(v picture.View) {
			for row, rank := range ask.rows(shard, v) {
				visit(row, rank)
			}
		})
	}
}

func concat[Req, T any](_ Req, parts [][]T) []T { return slices.Concat(parts...) }

// openCasesQuery answers in chunks, since a message bounds the length of a list.
var openCasesQuery = newSurvey("open-cases",
	func(ask listAsk, shards iter.Seq[store.Shard]) ([][]OpenCase, error) {
		var open []OpenCase
		ask.eachRow(shards, func(row picture.Row, rank int) {
			c := OpenCase{ID: row.Key().CaseID(), Rank: rank}
			if ask.Shareable && !row.Shared() {
				s, kept := ask.summary(row)
				if c.Withheld = !kept; kept {
					c.Rank = s.Rank
				}
			}
			open = append(open, c)
		})
		return slices.Collect(slices.Chunk(open, 1<<20)), nil
	}, concat)

var casesQuery = newSurvey("cases",
	func(req casesAsk, shards iter.Seq[store.Shard]) (found []answer.Summary, _ error) {
		req.List.eachRow(shards, func(row picture.Row, _ int) {
			id := row.Key().CaseID()
			named, closed := req.Closed[id]
			if open := req.Open[id] && row.Rank() > 0; !open && !closed || !open && !named && !req.HomeOnly && !row.Shared() {
				return
			}
			if s, ok := req.List.summary(row); ok {
				s.Geometry = ""
				found = append(found, s)
			}
		})
		return found, nil
	}, concat)
