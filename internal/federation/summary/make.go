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
	err := eachThing(logs, scope, m.Wants, func(records []record.Record, base, earlier int) {
		var ask format.Ask
		i, asked := slices.BinarySearchFunc(scope.Asks, records[0].Thing, func(a format.Ask, thing string) int { return strings.Compare(a.Thing, thing) })
		if asked {
			ask = scope.Asks[i]
		}
		switch before, touched := base+earlier, len(records) > base+earlier; {
		case earlier > 0 && (touched || asked):
			m.Change(records[:before], records, ask)
		case touched:
			m.Add(records, ask)
		}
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

// A cursor is a place in some records that are in order of thing.
type cursor struct {
	list int // of the scope's three
	run  []record.Record
	next func() ([]record.Record, bool)
}

// eachThing yields the records of each wanted thing in a scope, in order of name: so many
// of Base, so many of Earlier, and then those of New.
func eachThing(logs picture.Logs, scope *Scope, wanted func(thing string) bool, yield func(records []record.Record, base, earlier int)) error {
	var cursors []*cursor
	var unreadable error
	for list, spans := range [][]frontier.Span{scope.Base, scope.Earlier, scope.New} {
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
	var records []record.Record
	for len(cursors) > 0 {
		thing := slices.MinFunc(cursors, func(a, b *cursor) int { return strings.Compare(a.run[0].Thing, b.run[0].Thing) }).run[0].Thing
		var counts [3]int
		take := wanted(thing)
		records = records[:0]
		cursors = slices.DeleteFunc(cursors, func(c *cursor) bool {
			if c.run[0].Thing == thing {
				if take {
					records, counts[c.list] = append(records, c.run...), counts[c.list]+len(c.run)
				}
				c.run, _ = c.next()
			}
			return c.run == nil
		})
		if take {
			yield(records, counts[0], counts[1])
		}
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
