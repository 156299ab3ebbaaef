package query

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"entente/internal/answer"
	"entente/internal/least"
	"entente/internal/picture"
	"entente/internal/record"
	"entente/internal/rpc"
	"entente/internal/store"
	"entente/internal/verdict"
)

// A ListRequest asks for a page of facts or things.
type ListRequest struct {
	Filter
	Thing      string             // if given, only this thing
	Unplaced   bool               // things without a position pass BBox too
	Partitions []record.Partition // all if empty
	Cursor     string             // the Next of the page before, under the same filter
	Limit      int                // DefaultLimit if zero
	Stale      bool
}

// Facts lists facts in byte order of thing and attribute. A cursor holds the last
// name listed, so a fact that passes the filter throughout is on exactly one
// page, whatever is written meanwhile.
func (r *Reader) Facts(ctx context.Context, req ListRequest) (answer.Page, error) {
	return r.list(ctx, listOfFacts, req)
}

// Things is Facts with one entry for each thing: of its facts that pass the
// filter, the one most in need of attention.
func (r *Reader) Things(ctx context.Context, req ListRequest) (answer.Page, error) {
	return r.list(ctx, listOfThings, req)
}

// Escalated lists the escalated facts, most urgent first and then by name. Every
// contested fact comes before those that are escalated only for an input that
// could not be weighed. A fact whose rank changes between pages may be passed
// over or listed twice; the change feed misses nothing.
func (r *Reader) Escalated(ctx context.Context, req ListRequest) (answer.Page, error) {
	return r.list(ctx, listOfEscalated, req)
}

// Contested is Escalated with only the facts that are contested.
func (r *Reader) Contested(ctx context.Context, req ListRequest) (answer.Page, error) {
	contested := verdict.Contested.String()
	if slices.ContainsFunc(req.Statuses, func(s string) bool { return s != contested }) {
		return answer.Page{}, fmt.Errorf("%w: status: this list has only contested facts, unless escalated=true", rpc.ErrRefused)
	}
	req.Statuses = []string{contested}
	return r.Escalated(ctx, req)
}

type listKind uint8

const (
	listOfFacts listKind = iota
	listOfThings
	listOfEscalated
)

// A position is a place in a list.
type position struct {
	_                struct{} `cbor:",toarray"`
	Rank             int
	Thing, Attribute string
}

// position keeps only what orders this kind of list.
func (k listKind) position(rank int, key answer.Key) position {
	switch k {
	case listOfThings:
		return position{Thing: key.Thing}
	case listOfFacts:
		rank = 0
	}
	return position{Rank: rank, Thing: key.Thing, Attribute: key.Attribute}
}

func (p position) compare(q position) int {
	if p.Rank != q.Rank {
		return cmp.Compare(q.Rank, p.Rank)
	}
	return compareKeys(answer.Key{Thing: p.Thing, Attribute: p.Attribute}, answer.Key{Thing: q.Thing, Attribute: q.Attribute})
}

type listAsk struct {
	Kind   listKind
	Filter picture.Filter
	After  *position
	Limit  int
}

type listPart struct {
	Facts []answer.Summary // the first Limit+1, in order
	Total int64
}

func (r *Reader) list(ctx context.Context, kind listKind, req ListRequest) (page answer.Page, err error) {
	ask, format := listAsk{Kind: kind}, byte(nameCursor)
	if kind == listOfEscalated {
		format = rankCursor
	}
	if ask.Filter, err = req.check(); err != nil {
		return page, err
	}
	if ask.Filter.Thing, ask.Filter.Unplaced = req.Thing, req.Unplaced; req.Thing != "" {
		req.Partitions = []record.Partition{record.PartitionOf(req.Thing)}
	}
	if ask.Limit, err = pageSize(req.Limit, DefaultLimit); err != nil {
		return page, err
	}
	if ask.After, err = decodeCursor[position](format, req.Cursor); err != nil {
		return page, err
	}
	part, fresh, err := listQuery.ask(ctx, r, req.Partitions, req.Stale, ask)
	page = answer.Page{Facts: filled(part.Facts), Total: part.Total, Freshness: fresh}
	if next := ask.cut(&page.Facts); next != nil {
		page.Next = encodeCursor(format, next)
	}
	return page, err
}

// cut trims facts to a page, and returns the page's end if more follow.
func (ask listAsk) cut(facts *[]answer.Summary) *position {
	if len(*facts) <= ask.Limit {
		return nil
	}
	*facts = (*facts)[:ask.Limit]
	last := &(*facts)[ask.Limit-1]
	return new(ask.Kind.position(last.Rank, last.Key))
}

func (ask listAsk) newPage() *least.Set[*answer.Summary] {
	return least.New(ask.Limit+1, func(a, b *answer.Summary) int {
		return ask.Kind.position(a.Rank, a.Key).compare(ask.Kind.position(b.Rank, b.Key))
	})
}

func partOf(page *least.Set[*answer.Summary], total int64) listPart {
	sorted := page.Sorted()
	part := listPart{Facts: make([]answer.Summary, len(sorted)), Total: total}
	for i, s := range sorted {
		part.Facts[i] = *s
	}
	return part
}

var listQuery = newSurvey("list",
	func(ask listAsk, shards iter.Seq[store.Shard]) (listPart, error) {
		page, total := ask.newPage(), int64(0)
		rows := picture.View.Facts
		switch ask.Kind {
		case listOfThings:
			rows = picture.View.Things
		case listOfEscalated:
			rows = picture.View.Escalated
		}
		for shard := range shards {
			shard.Picture.Read(func(v picture.View) {
				for row := range rows(v, ask.Filter) {
					total++
					at := ask.Kind.position(row.Rank(), row.Key())
					if bound := page.Bound(); bound != nil && at.compare(ask.Kind.position((*bound).Rank, (*bound).Key)) > 0 {
						continue
					}
					if ask.After == nil || at.compare(*ask.After) > 0 {
						page.Add(new(row.Summary()))
					}
				}
			})
		}
		return partOf(page, total), nil
	},
	func(ask listAsk, parts []listPart) listPart {
		if len(parts) == 1 {
			return parts[0]
		}
		page, total := ask.newPage(), int64(0)
		for _, part := range parts {
			total += part.Total
			for i := range part.Facts {
				page.Add(&part.Facts[i])
			}
		}
		return partOf(page, total)
	})
