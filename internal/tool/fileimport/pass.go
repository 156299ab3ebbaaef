package fileimport

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// A pass compares one share with the feed.
type pass struct {
	*comparison
	recollection
	share   share
	take    func(context.Context, *Report) error // is given each report
	summary Summary

	unmarked map[string]bool // the feed's things that the file knows only by a row number
}

func compareKeys(a, b answer.Key) int {
	return cmp.Or(strings.Compare(a.Thing, b.Thing), strings.Compare(a.Attribute, b.Attribute))
}

func (r *Report) key() answer.Key { return answer.Key{Thing: r.Thing, Attribute: r.Attribute} }

// run takes the facts that the file has rows on out of the recollection.
func (p *pass) run(ctx context.Context, statements []*statement) error {
	for rows := range runs(statements, sameFact) {
		key := answer.Key{Thing: rows[0].Thing, Attribute: rows[0].Attribute}
		h := cmp.Or(p.facts[key], new(answer.Listed))
		delete(p.facts, key)
		if err := p.fact(ctx, rows, h); err != nil {
			return err
		}
	}
	if !p.mapping.Snapshot {
		return nil
	}
	for _, key := range slices.SortedFunc(maps.Keys(p.facts), compareKeys) {
		r, err := p.missing(p.facts[key])
		if err == nil {
			err = p.report(ctx, r, p.facts[key])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fact reports the rows on one fact, oldest first. Only the source's own dated rows
// are history worth keeping. Of any others, the newest is all that the feed says.
func (p *pass) fact(ctx context.Context, rows []*statement, h *answer.Listed) error {
	var newest int
	undated := rows[0].ObservedAt.IsZero()
	if edited := slices.IndexFunc(rows, func(s *statement) bool { return s.Repeats == nil }); p.Own && edited >= 0 {
		newest = edited
	} else if p.Own {
		newest = p.rowToRepeat(rows)
	} else {
		newest = p.unreadOr(p.newestOf(rows), rows, h)
	}
	isLog := !undated && !p.Own && p.series == "" && !p.mapping.Snapshot
	var rivals []*statement
	for i, s := range rows {
		r := Report{Outcome: Older}
		switch {
		case i == newest:
			continue
		case sameMoment(s, rows[newest]):
			r.Outcome = Unchanged
		case !p.Own && p.mayBeNewest(s, rows):
			if r.Outcome = Rivalled; valueOf(s) == valueOf(rows[newest]) {
				r.Outcome = Unchanged
			} else {
				rivals = append(rivals, s)
			}
		case isLog && (len(h.Standing) == 0 || p.decide(Report{Observation: *s}, h).isNewSighting()):
			r = p.row(s, h)
			r.more = nil // the newest row would end its doubts
		}
		if err := p.report(ctx, r, h); err != nil {
			return err
		}
	}
	s := rows[newest]
	if !p.Own {
		return p.report(ctx, p.row(s, h, rivals...), h)
	} else if s.Repeats == nil {
		return p.report(ctx, p.edit(s, h), h)
	}
	if err := p.report(ctx, p.putBack(s, h), h); err != nil {
		return err
	}
	return p.report(ctx, p.repeat(s, h), h)
}

// mayBeNewest reports whether no other of a fact's rows is known to follow one. Nothing orders a row that
// has no time, nor the rows of two ids to which a crosswalk gives one name.
func (p *pass) mayBeNewest(s *statement, rows []*statement) bool {
	if s.ObservedAt.IsZero() {
		return true
	}
	for _, later := range slices.Backward(rows) {
		if !bytes.Equal(later.Cites, s.Cites) || p.outlasts(s, later) {
			continue
		} else if p.mapping.Follows(later.ObservedAt, s.ObservedAt) {
			return false
		} else if !later.ObservedAt.After(s.ObservedAt) || p.mapping.MayBeDate(s.ObservedAt) {
			break
		}
	}
	return true
}

// newestOf returns the most cautious of the rows that may be a fact's newest: of equals, one with no time, or else the last.
// A limit goes before a blank.
func (p *pass) newestOf(rows []*statement) int {
	newest, rule := len(rows)-1, p.ruleOf(rows[0])
	if rows[0].ObservedAt.IsZero() {
		newest = 0 // it is as of the file itself
	}
	for i, s := range slices.Backward(rows) {
		held := valueOf(rows[newest])
		if i != newest && p.mayBeNewest(s, rows) && rule.Lifts(held, valueOf(s)) && (!s.Withdrawn || !rule.Lifts(valueOf(s), held)) {
			newest = i
		}
	}
	return newest
}

func valueOf(s *statement) record.Value {
	if s.Withdrawn {
		return record.Value{Kind: record.Withdrawn}
	}
	return s.Value
}

// report counts an outcome, and passes on what is to be sent. If it is a report, that is from then on what the feed says.
func (p *pass) report(ctx context.Context, r Report, h *answer.Listed) error {
	if p.summary.count(&r); r.isListing() {
		told := answer.Listing{Value: r.Value, Seq: r.Seq, ObservedAt: r.ObservedAt, HomeOnly: r.HomeOnly, List: p.list}
		told.List.Mine, h.Seen = true, latest(h.Seen, told.ObservedAt)
		h.Standing, h.Doubts = []answer.Listing{told}, nil
	} else if len(r.more) == 0 {
		return nil
	}
	return p.take(ctx, &r)
}
