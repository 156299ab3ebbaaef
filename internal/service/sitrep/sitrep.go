// Package sitrep makes the situation report: one page of totals, hazards and open decisions, fit to print.
// Its parts are read one after another, and it bears the freshness of the first, which none is older than.
package sitrep

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/storage/picture"
)

const defaultHazards, listedDecisions = 200, 25

// A Request asks for a report. Kind and Area are as in query.Filter.
type Request struct {
	Kind, Area string
	Sum, Where string // one figure, in place of the usual ones
	Limit      int    // hazards to list
	Stale      bool
	Zone       *time.Location // of the times on the page; UTC if nil
}

// A Figure is one sum, by area.
type Figure struct {
	Title, Sum, Where string
	Kind              string // the only one that it is about, if any
	answer.Totals
}

// usual are the figures of a report, as far as the treaty names their attributes and somebody has reported on them.
var usual = []Figure{
	{Title: "Free beds in open shelters", Sum: "free_beds", Where: "status:open", Kind: "shelter"},
	{Title: "Population", Sum: "population"},
	{Title: "Customers without supply", Sum: "customers_out"},
}

// A Report is all that the page shows.
type Report struct {
	Request
	Network, Author string
	Made            *time.Time // on the network's timeline
	Partners        map[string]answer.Partner
	answer.Freshness

	Kinds, Areas answer.Totals
	Figures      []Figure
	Hazards      answer.Page
	Unlisted     answer.Page // values that may be hazards
	Queue        answer.Queue
	HomeOnly     bool
	Warnings     []string

	someConfirmed bool
}

// Read fills in all but a report's Network, Author, Made and Partners.
// It reads again if the network becomes unconfirmed meanwhile, since the figures so far would count as settled.
func Read(ctx context.Context, reader *query.Reader, terms *treaty.Treaty, req Request) (Report, error) {
	const tries = 3
	for range tries {
		if r, err := read(ctx, reader, terms, req); err != nil || !r.Unconfirmed || !r.someConfirmed {
			return r, err
		}
	}
	return Report{}, fmt.Errorf("%w: stores keep leaving and returning while the report is read; ask again", rpc.ErrUnavailable)
}

func read(ctx context.Context, reader *query.Reader, terms *treaty.Treaty, req Request) (r Report, err error) {
	if ctx, err = reader.Together(ctx, req.Stale); err != nil {
		return r, err
	}
	r.Request = req
	count := func(into *answer.Totals, ask query.TotalsRequest) {
		if ask.Kind, ask.Area, ask.Stale = cmp.Or(ask.Kind, req.Kind), req.Area, req.Stale; err == nil {
			*into, err = reader.Totals(ctx, ask)
			r.note(into.Freshness, into.HomeOnly)
		}
	}
	areas, err := reader.Areas.List(ctx, req.Stale)
	count(&r.Kinds, query.TotalsRequest{By: "kind"})
	by := ""
	if len(areas) > 0 {
		by = "area"
		count(&r.Areas, query.TotalsRequest{By: by, Quiet: true})
	}
	for _, f := range req.figures(terms) {
		if count(&f.Totals, query.TotalsRequest{Kind: f.Kind, Sum: f.Sum, Where: f.Where, By: by, Quiet: req.Sum == ""}); f.All.Things() > 0 || slices.ContainsFunc(f.Groups, hasThings) || req.Sum != "" {
			r.Figures = append(r.Figures, f)
		}
	}
	if err != nil {
		return r, err
	}
	if r.Warnings = r.Kinds.Warnings; req.Sum != "" {
		r.Warnings = r.Figures[0].Warnings
	}
	err = r.readLists(ctx, reader)
	return r, err
}

func hasThings(g answer.Group) bool { return g.Things() > 0 }

func (req Request) figures(terms *treaty.Treaty) []Figure {
	if req.Sum != "" {
		return []Figure{{Title: req.Sum, Sum: req.Sum, Where: req.Where}}
	}
	return slices.DeleteFunc(slices.Clone(usual), func(f Figure) bool {
		chosen := f.Kind == "" || req.Kind == "" || slices.ContainsFunc(picture.Items(req.Kind), func(kind string) bool { return record.Fold(kind) == f.Kind })
		return !chosen || terms == nil || terms.Rules[f.Sum] == nil
	})
}

func (r *Report) readLists(ctx context.Context, reader *query.Reader) (err error) {
	list := query.ListRequest{Filter: query.Filter{Kind: r.Kind, Area: r.Area}, Names: true, Limit: listedDecisions, Stale: r.Request.Stale}
	if r.Queue, err = reader.Queue(ctx, query.QueueRequest{ListRequest: list, Show: query.ShowAll}); err != nil {
		return err
	}
	r.note(r.Queue.Freshness, slices.ContainsFunc(r.Queue.Facts, func(e answer.QueueEntry) bool { return e.HomeOnly }))
	unlisted := list
	unlisted.Unlisted, unlisted.Once = true, true
	if r.Unlisted, err = reader.Facts(ctx, unlisted); err != nil {
		return err
	}
	r.note(r.Unlisted.Freshness, slices.ContainsFunc(r.Unlisted.Facts, func(s answer.Summary) bool { return s.HomeOnly }))
	list.Hazard, list.Once, list.Limit = true, true, cmp.Or(r.Limit, defaultHazards)
	if r.Hazards, err = reader.Facts(ctx, list); err == nil && r.Hazards.Next != "" {
		err = r.shareAmongKinds(ctx, reader, list)
	}
	r.note(r.Hazards.Freshness, slices.ContainsFunc(r.Hazards.Facts, func(s answer.Summary) bool { return s.HomeOnly }))
	return err
}

// shareAmongKinds gives each of the commonest kinds its part of a list that is too long, so that no one kind fills it.
func (r *Report) shareAmongKinds(ctx context.Context, reader *query.Reader, list query.ListRequest) error {
	const mostKinds = 8
	hazards := map[string]int64{}
	for _, g := range r.Kinds.Groups {
		hazards[g.Kind] += g.Hazards()
	}
	named := maps.Clone(hazards)
	groupOf := func(thing string) string {
		for _, kind := range []string{record.KindOf(thing), record.Fold(record.KindOf(thing))} {
			if _, has := named[kind]; has {
				return kind
			}
		}
		return answer.OtherKinds
	}
	maps.DeleteFunc(hazards, func(_ string, count int64) bool { return count == 0 })
	kinds := slices.SortedFunc(maps.Keys(hazards), func(a, b string) int { return cmp.Or(cmp.Compare(hazards[b], hazards[a]), cmp.Compare(a, b)) })
	kinds = kinds[:min(len(kinds), mostKinds, list.Limit)]
	first, room := r.Hazards.Facts, list.Limit
	r.Hazards.Facts = nil
	for i, kind := range slices.Backward(kinds) { // what a rare kind does not need goes to the rest
		facts := slices.Clone(first)
		if list.Kind, list.Limit = kind, room/(i+1); kind != "" && kind != answer.OtherKinds { // no filter chooses those
			page, err := reader.Facts(ctx, list)
			if facts = page.Facts; err != nil {
				return err
			}
			r.note(page.Freshness, false)
		}
		facts = slices.DeleteFunc(facts, func(s answer.Summary) bool { return groupOf(s.Thing) != kind })
		facts = facts[:min(len(facts), list.Limit)]
		r.Hazards.Facts, room = append(r.Hazards.Facts, facts...), room-len(facts)
	}
	return nil
}

func (r *Report) note(fresh answer.Freshness, homeOnly bool) {
	if r.PolicyVersion == "" {
		r.Freshness = fresh
	}
	r.Unconfirmed, r.someConfirmed = r.Unconfirmed || fresh.Unconfirmed, r.someConfirmed || !fresh.Unconfirmed
	r.Freshness.Stale, r.HomeOnly = r.Freshness.Stale || fresh.Stale, r.HomeOnly || homeOnly
}
