package ledger

import (
	"errors"
	"iter"
	"slices"
	"strings"

	"entente/internal/block"
	"entente/internal/record"
)

// Things yields some records a thing at a time, in canonical order, in a buffer that may be reused.
type Things = func(yield func(records []record.Record) bool) error

func thingsOf(s block.Set) Things {
	return func(yield func([]record.Record) bool) error { s.Each(yield); return nil }
}

// sorted returns the things of some records, which it reorders.
func sorted(records []*record.Record) Things {
	return func(yield func([]record.Record) bool) error {
		slices.SortFunc(records, record.Compare)
		var run []record.Record
		for i, r := range records {
			if run = append(run, *r); i+1 < len(records) && records[i+1].Thing == r.Thing {
				continue
			}
			if !yield(run) {
				break
			}
			run = run[:0]
		}
		return nil
	}
}

// A feed is a source that is being merged.
type feed struct {
	run  []record.Record
	next func() ([]record.Record, bool)
}

// merged returns the things of several sources together.
func merged(sources []Things) Things {
	if len(sources) == 1 {
		return sources[0]
	}
	return func(yield func([]record.Record) bool) (err error) {
		var waiting []feed // in order of their next things
		advance := func(f feed) {
			if f.run, _ = f.next(); f.run != nil {
				at, _ := slices.BinarySearchFunc(waiting, f, func(a, b feed) int { return strings.Compare(a.run[0].Thing, b.run[0].Thing) })
				waiting = slices.Insert(waiting, at, f)
			}
		}
		for _, source := range sources {
			next, stop := iter.Pull(func(yield func([]record.Record) bool) {
				if why := source(yield); why != nil {
					err = errors.Join(err, why)
				}
			})
			defer stop()
			advance(feed{next: next})
		}
		var meeting []feed
		var together []record.Record
		for len(waiting) > 0 && err == nil {
			n := 1
			for n < len(waiting) && waiting[n].run[0].Thing == waiting[0].run[0].Thing {
				n++
			}
			meeting, waiting = append(meeting[:0], waiting[:n]...), slices.Delete(waiting, 0, n)
			run := meeting[0].run
			if n > 1 {
				together = interleave(together[:0], meeting)
				run = together
			}
			if !yield(run) {
				break
			}
			for _, f := range meeting {
				advance(f)
			}
		}
		return err
	}
}

// interleave appends the feeds' runs in canonical order, and uses them up.
func interleave(dst []record.Record, feeds []feed) []record.Record {
	slices.SortFunc(feeds, func(a, b feed) int { return record.Compare(&a.run[0], &b.run[0]) })
	for len(feeds) > 1 {
		least, n := feeds[0].run, 1
		for n < len(least) && record.Compare(&least[n], &feeds[1].run[0]) <= 0 {
			n++
		}
		if dst, feeds[0].run = append(dst, least[:n]...), least[n:]; n == len(least) {
			feeds = feeds[1:]
			continue
		}
		for i := 0; i+1 < len(feeds) && (i == 0 || record.Compare(&feeds[i].run[0], &feeds[i+1].run[0]) > 0); i++ {
			feeds[i], feeds[i+1] = feeds[i+1], feeds[i]
		}
	}
	return append(dst, feeds[0].run...)
}
