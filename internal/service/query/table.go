package query

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A TableRequest asks for a page of the things of one kind, each with all its facts.
type TableRequest struct {
	Where
	Thing      string // if given, exactly this one
	Text, Area string // as in a Filter
	BBox       []float64
	Cursor     string
	Limit      int
	Stale      bool
}

// Where chooses things by all their facts together.
type Where struct {
	Kind   string            // folded
	Values map[string]string // by folded attribute: its value, in any letter case
	Hazard *bool             // some fact is one
	Clear  *bool             // as in Reader.Things
}

// A Table is a page of things, in byte order. A thing with no place is in every box and area.
type Table struct {
	Rows     []answer.Row
	Total    int64 // as the first page counted
	Next     string
	Warnings []string // as of Reader.Facts
	answer.Freshness
}

// A tableMark is a cursor's content.
type tableMark struct {
	After string
	Total int64
}

const tableCursor = 16

// Table lists things as Facts lists facts.
func (r *Reader) Table(ctx context.Context, req TableRequest) (table Table, err error) {
	ask := tableAsk{Where: req.Where}
	if ask.Filter, err = r.compile(ctx, Filter{Text: req.Text, Area: req.Area, BBox: req.BBox}, req.Stale); err != nil {
		return table, err
	}
	ask.Filter.Kind, ask.Filter.Whole, ask.Filter.Unplaced, ask.Filter.Key.Thing = req.Kind, true, picture.AllUnplaced, req.Thing
	if ask.Limit, err = pageSize(req.Limit, DefaultLimit); err != nil {
		return table, err
	}
	mark, err := decodeCursor[tableMark](tableCursor, req.Cursor)
	if err != nil {
		return table, err
	} else if mark != nil {
		ask.Filter.From = mark.After + "\x00"
	}
	var parts []record.Partition
	if req.Thing != "" {
		parts, ask.Filter.From = append(parts, record.PartitionOf(req.Thing)), ""
	}
	part, fresh, err := tableQuery.ask(ctx, r, parts, req.Stale, ask)
	if table = (Table{Rows: part.Rows, Total: part.Total, Freshness: fresh}); mark != nil {
		table.Total = mark.Total
	}
	if part.End != "" {
		table.Next = encodeCursor(tableCursor, tableMark{part.End, table.Total})
	}
	if err == nil && mark == nil && req.Thing == "" {
		table.Warnings, err = r.warnOf(ctx, ask.doubted(len(table.Rows) > 0), req.Stale)
	}
	return table, err
}

type tableAsk struct {
	Where  Where
	Filter picture.Filter
	Limit  int
}

func (ask tableAsk) atlases() []*geometry.Atlas { return []*geometry.Atlas{ask.Filter.Area} }
func (ask tableAsk) spreads() bool              { return ask.Filter.Key.Thing == "" }

// doubted is doubtedTerms. A thing with no place is found in any box.
func (ask tableAsk) doubted(found bool) []term {
	if found {
		return termsOf(picture.Filter{Box: ask.Filter.Box})
	}
	terms := termsOf(picture.Filter{Text: ask.Filter.Text, Box: ask.Filter.Box})
	for _, attribute := range slices.Sorted(maps.Keys(ask.Where.Values)) {
		value := ask.Where.Values[attribute]
		terms = append(terms, term{picture.Filter{Attribute: attribute, Value: value, Whole: true}, attribute, fmt.Sprintf("%+.100q: no fact has the value %+.100q", attribute, value)})
	}
	return terms
}

type tablePart struct {
	Rows  []answer.Row
	End   string // the last of Rows, if more follow
	Total int64
}

var tableQuery = newSurvey("table",
	func(ask tableAsk, shards iter.Seq[store.Shard]) (tablePart, error) {
		page, total := ask.newPage(), int64(0)
		for shard := range shards {
			shard.Picture.Read(func(v picture.View) {
				things, count := ask.choose(v, page.Bound())
				total += count
				ask.fill(v, things, page)
			})
		}
		return ask.partOf(page, "", total), nil
	},
	func(ask tableAsk, parts []tablePart) tablePart {
		page, end, total := ask.newPage(), "", int64(0)
		for _, part := range parts {
			if total += part.Total; part.End != "" && (end == "" || part.End < end) {
				end = part.End
			}
			for i := range part.Rows {
				page.Add(&part.Rows[i])
			}
		}
		return ask.partOf(page, end, total)
	})

// choose returns the first things of a view that pass and come before a bound. For a first page it counts all that pass.
func (ask tableAsk) choose(v picture.View, bound **answer.Row) (things []string, total int64) {
	type cell struct{ equal, hazard bool } // of the spelling that a row shows
	w, cells, hazard := ask.Where, map[string]cell{}, false
	for row := range v.ThingsAfter(ask.Filter, func(fact picture.Row) {
		attribute := record.FoldName(fact.Key().Attribute)
		if want, tested := w.Values[attribute]; tested {
			if shown, filled := cells[attribute]; !filled || fact.Hazard() && !shown.hazard {
				cells[strings.Clone(attribute)] = cell{spells(want, fact.Value()), fact.Hazard()}
			}
		}
		hazard = hazard || fact.Hazard()
	}) {
		thing, equal := row.Key().Thing, 0
		for _, shown := range cells {
			if shown.equal {
				equal++
			}
		}
		clear(cells)
		passes := equal == len(w.Values) && (w.Kind != "" || record.Fold(record.KindOf(thing)) == "") &&
			(w.Hazard == nil || *w.Hazard == hazard) && (w.Clear == nil || *w.Clear == row.Clear())
		if hazard = false; !passes {
			continue
		}
		if total++; len(things) <= ask.Limit && (bound == nil || thing < (*bound).Thing) {
			things = append(things, strings.Clone(thing))
		} else if ask.Filter.From != "" {
			break
		}
	}
	return things, total
}

func spells(text string, v record.Value) bool {
	if v.Kind == record.Text {
		return strings.EqualFold(text, v.Text)
	}
	return picture.ValueOf(text) == v
}

// fill adds some of a view's things to a page. It is a second pass, since a summary costs far more than a test.
func (ask tableAsk) fill(v picture.View, things []string, page *topn.Set[*answer.Row]) {
	if len(things) == 0 {
		return
	}
	var facts []answer.Summary
	ask.Filter.From = things[0]
	for row := range v.ThingsAfter(ask.Filter, func(fact picture.Row) {
		if fact.Key().Thing == things[0] && len(facts) <= answer.MostFactsInRow {
			facts = append(facts, fact.Summary())
		}
	}) {
		if row.Key().Thing != things[0] {
			continue
		}
		whole := &answer.Row{Summary: row.Summary(), Facts: facts}
		whole.Geometry = row.Place().Shape
		page.Add(whole)
		if things, facts = things[1:], nil; len(things) == 0 {
			return
		}
	}
}

// rowSize counts every fact, however short, since a page's limit is only on its things.
func rowSize(r *answer.Row) int {
	const factBytes = 512
	size := summarySize(&r.Summary) + factBytes*len(r.Facts)
	for i := range r.Facts {
		size += summarySize(&r.Facts[i])
	}
	return size
}

func (ask tableAsk) newPage() *topn.Set[*answer.Row] {
	return topn.New(ask.Limit+1, func(a, b *answer.Row) int { return strings.Compare(a.Thing, b.Thing) }).Within(maxPageBytes, rowSize)
}

// partOf cuts rows to a page. If end is not empty, rows after it may be missing.
func (ask tableAsk) partOf(page *topn.Set[*answer.Row], end string, total int64) tablePart {
	part, size := tablePart{End: end, Total: total}, 0
	for i, r := range page.Sorted() {
		if i == ask.Limit || size >= maxPageBytes || end != "" && r.Thing > end {
			part.End = part.Rows[i-1].Thing
			break
		}
		part.Rows, size = append(part.Rows, *r), size+rowSize(r)
	}
	return part
}
