package fileimport

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// maxProblems is how many wrong rows are described. The rest are only counted.
const maxProblems = 100

// A Problem is what is wrong with a row.
type Problem struct {
	Row   int    `json:"row"`
	Error string `json:"error"`
}

// A rowSet has a bit for each row.
type rowSet []uint64

func (s rowSet) has(row int) bool { return row/64 < len(s) && s[row/64]>>(row%64)&1 != 0 }

func (s *rowSet) add(row int) {
	*s = append(*s, make([]uint64, max(0, row/64+1-len(*s)))...)
	(*s)[row/64] |= 1 << (row % 64)
}

// Problems are the rows of a file that are wrong in one way.
type Problems struct {
	First []Problem // by row

	mu    sync.Mutex
	wrong rowSet
	count int
}

// Count returns how many rows are wrong.
func (p *Problems) Count() int { return p.count }

func (p *Problems) has(row int) bool { return p.wrong.has(row) }

func (p *Problems) add(row int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.has(row) {
		return
	}
	p.wrong.add(row)
	p.count++
	if at, _ := slices.BinarySearchFunc(p.First, row, func(p Problem, row int) int { return p.Row - row }); at < maxProblems {
		p.First = slices.Insert(p.First, at, Problem{row, err.Error()})
		p.First = p.First[:min(len(p.First), maxProblems)]
	}
}

// workers is how many shares are in memory at once.
const workers = 6

// eachShare works on each share, on up to n goroutines.
func (f *File) eachShare(ctx context.Context, n int, work func(context.Context, share) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(n)
	for _, sh := range f.spool.shares() {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return work(ctx, sh)
		})
	}
	return group.Wait()
}

// load returns a share's statements as they are to be reported: without wrong rows, and with strays mended.
func (f *File) load(sh share) ([]*statement, error) {
	statements, err := f.spool.load(sh)
	for _, s := range statements {
		if f.Strays.has(int(s.Seq)) {
			s.Location, _ = f.area.mend(s.Location) // check has listed it
		}
	}
	return slices.DeleteFunc(statements, func(s *statement) bool { return f.Problems.has(int(s.Seq)) }), err
}

// lists reports whether any of the sorted statements is about a thing.
func lists(statements []*statement, thing string) bool {
	_, found := slices.BinarySearchFunc(statements, thing, func(s *statement, thing string) int { return strings.Compare(s.Thing, thing) })
	return found
}

// runs yields the stretches of sorted statements that belong together.
func runs(statements []*statement, together func(a, b *statement) bool) iter.Seq[[]*statement] {
	return func(yield func([]*statement) bool) {
		for rest := statements; len(rest) > 0; {
			n := 1
			for n < len(rest) && together(rest[0], rest[n]) {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

func sameThing(a, b *statement) bool { return a.Thing == b.Thing }

func sameFact(a, b *statement) bool { return sameThing(a, b) && a.Attribute == b.Attribute }

func sameMoment(a, b *statement) bool { return sameFact(a, b) && a.ObservedAt.Equal(b.ObservedAt) }

// check finds strays, what a store would refuse, and rows that contradict each other.
// Letting the last of those win would make the result depend on how the file is sorted.
func (f *File) check(ctx context.Context) error {
	var things atomic.Int64
	err := f.eachShare(ctx, workers, func(_ context.Context, sh share) error {
		statements, err := f.spool.load(sh)
		if err != nil {
			return err
		}
		var n int64
		for range runs(statements, sameThing) {
			n++
		}
		things.Add(n)
		for run := range runs(statements, sameMoment) {
			// Repeats are other people's words, which may differ.
			first := run[max(0, slices.IndexFunc(run, func(s *statement) bool { return s.Repeats == nil }))]
			rival := slices.IndexFunc(run, func(s *statement) bool {
				return s.Repeats == nil && (s.Value != first.Value || s.Withdrawn != first.Withdrawn || s.Note != first.Note ||
					!s.Until.Equal(first.Until) || !bytes.Equal(s.Location, first.Location))
			})
			for i, s := range run {
				if _, stray := f.area.mend(s.Location); stray != nil {
					f.Strays.add(int(s.Seq), stray)
				}
				if err := s.Check(); err != nil {
					f.Problems.add(int(s.Seq), err)
				} else if rival >= 0 && s.Repeats == nil {
					other := first
					if i < rival {
						other = run[rival]
					}
					f.Problems.add(int(s.Seq), fmt.Errorf(
						"row %d is also %.80q, at the same time, with another %s, end, place or note: if they are two things, add a column to id",
						other.Seq, s.Thing, s.Attribute))
				} else {
					continue
				}
				f.misread.Store(s.Thing, true)
			}
		}
		return nil
	})
	f.things = int(things.Load())
	return err
}
