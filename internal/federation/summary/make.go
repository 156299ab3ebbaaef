package summary

import (
	"errors"
	"iter"
	"slices"
	"strings"

	"entente/internal/block"
	format "entente/internal/format/summary"
	"entente/internal/frontier"
	"entente/internal/record"
	"entente/internal/storage/picture"
	"entente/internal/verdict"
)

var (
	errNotHeld = errors.New("not all of the cut is held")
	errUneven  = errors.New("a block reaches across an edge of the cut")
)

// bodies makes the body of a tier, and any other that comes of the same work.
func bodies(logs picture.Logs, policy *verdict.Policy, scope *Scope, tiers Tiers) (map[Tiers][]byte, error) {
	made, together := []Tiers{tiers}, tiers
	if tiers == Hazards || tiers == Rest {
		made, together = []Tiers{Hazards, Rest}, Hazards|Rest
	}
	m := picture.NewMaker(policy, together)
	var records []record.Record
	err := eachThing(logs, scope, func(thing string, runs *lists) {
		var ask format.Ask
		i, asked := slices.BinarySearchFunc(scope.Asks, thing, func(a format.Ask, thing string) int { return strings.Compare(a.Thing, thing) })
		if asked {
			ask = scope.Asks[i]
		}
		hasRow, touched := len(runs[inEarlier]) > 0, len(runs[inNew]) > 0
		if !m.Wants(thing) || !touched && (!hasRow || !asked) {
			return
		}
		records = records[:0]
		before := 0
		for list := range runs {
			if list == inNew && hasRow {
				before = len(records)
			}
			for _, run := range runs[list] {
				records = append(records, run...)
			}
		}
		m.Change(records[:before], records[before:], ask)
	})
	if err != nil {
		return nil, err
	}
	out := map[Tiers][]byte{}
	for _, tier := range made {
		if out[tier], err = m.Body(tier); err != nil {
			return nil, err
		}
	}
	return out, nil
}

// lists is one thing's records in each of a scope's lists, as they lie in their blocks.
type lists [3][][]record.Record

const (
	inBase = iota
	inEarlier
	inNew
)

// A cursor is a place in some records that are in order of thing.
type cursor struct {
	list int // of the scope's three
	run  []record.Record
	next func() ([]record.Record, bool)
}

// eachThing yields the records of each thing in a scope, in order of name.
func eachThing(logs picture.Logs, scope *Scope, yield func(thing string, runs *lists)) error {
	var cursors []*cursor
	var unreadable error
	for list, spans := range [][]frontier.Span{inBase: scope.Base, inEarlier: scope.Earlier, inNew: scope.New} {
		sources, err := sourcesOf(logs, spans)
		if err != nil {
			return err
		}
		for _, things := range sources {
			next, stop := iter.Pull(func(each func([]record.Record) bool) {
				if err := things(each); err != nil {
					unreadable = err
				}
			})
			defer stop()
			if run, ok := next(); ok {
				cursors = append(cursors, &cursor{list, run, next})
			}
		}
	}
	var runs lists
	for len(cursors) > 0 {
		thing := slices.MinFunc(cursors, func(a, b *cursor) int { return strings.Compare(a.run[0].Thing, b.run[0].Thing) }).run[0].Thing
		runs = lists{runs[0][:0], runs[1][:0], runs[2][:0]}
		for _, c := range cursors {
			if c.run[0].Thing == thing {
				runs[c.list] = append(runs[c.list], c.run)
			}
		}
		yield(thing, &runs)
		cursors = slices.DeleteFunc(cursors, func(c *cursor) bool {
			if c.run[0].Thing == thing {
				c.run, _ = c.next()
			}
			return c.run == nil
		})
	}
	return unreadable
}

// sourcesOf returns exactly the records of some spans: each large block still packed, and then all the others.
func sourcesOf(logs picture.Logs, spans []frontier.Span) (sources []picture.Things, err error) {
	const largeBlock = 4096
	var small block.Set
	for _, span := range spans {
		got := frontier.Ranges{}
		err := logs.Replay(span, func(part frontier.Span, things picture.Things) error {
			if got = got.Plus(part.Range); !span.Range.Contains(part.Range) {
				return errUneven
			}
			if part.Len() >= largeBlock {
				sources = append(sources, things)
				return nil
			}
			return things(func(run []record.Record) bool { small.Records = append(small.Records, run...); return true })
		})
		if err != nil {
			return nil, err
		}
		if len(got.Lacks(span.Range)) > 0 {
			return nil, errNotHeld
		}
	}
	slices.SortFunc(small.Records, func(a, b record.Record) int { return strings.Compare(a.Thing, b.Thing) })
	return append(sources, func(each func([]record.Record) bool) error { small.Each(each); return nil }), nil
}
