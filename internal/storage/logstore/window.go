package logstore

import (
	"slices"
	"sort"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
)

// usualRecord is a size in bytes. A record of several times that counts as several toward a window's limit.
const usualRecord = 256

// Window yields the next few records of a partition's history: about limit of
// them, a thing at a time, in order, each observation once. It starts after those
// that passed accepts, and covers only thing unless that is empty. It reports
// whether any may be left. One thing can have more records than memory holds,
// so only one block is unpacked at a time.
func (l *Ledger) Window(p record.Partition, thing string, passed func(*record.Record) bool, limit int,
	yield func(run []record.Record) bool,
) (more bool, err error) {
	w := window{passed: passed, limit: limit, stride: max(1, limit/2048)}
	if err := l.fill(&w, p, thing); err != nil {
		return false, err
	}
	var all []record.Record
	for len(w.kept) > 0 {
		first := w.kept[0][0].Thing
		for _, rest := range w.kept {
			first = min(first, rest[0].Thing)
		}
		all = all[:0]
		for i, rest := range w.kept {
			n := 0
			for n < len(rest) && rest[n].Thing == first {
				n++
			}
			all, w.kept[i] = append(all, rest[:n]...), rest[n:]
		}
		w.dropEmpty()
		if !yield(record.Distinct(all)) {
			return true, nil
		}
	}
	return w.last != nil, nil
}

func (l *Ledger) fill(w *window, p record.Partition, thing string) error {
	defer l.readers.enter()()
	var only []string
	if thing != "" {
		only = []string{thing}
	}
	pieces, tail, err := l.Marks(p).readable(lanesOf(thing), only)
	if err != nil {
		return err
	}
	for _, piece := range pieces {
		b, err := l.read(piece)
		if err != nil {
			return err
		}
		if thing == "" {
			err = b.Resume(w.reached, w.take)
		} else {
			err = b.SelectInParts(thing, w.takePart)
		}
		if err != nil {
			return err
		}
		w.keep()
	}
	for _, s := range tail {
		if thing == "" {
			w.take(s.Records)
		} else {
			w.take(about(s, thing))
		}
	}
	// A tail has thousands of tiny sets, so they make one source.
	slices.SortFunc(w.taken, func(a, b record.Record) int { return record.Compare(&a, &b) })
	w.keep()
	return nil
}

// A window gathers the least records of several sorted sources. Every stride-th
// is a sample, and the samples say where the limit falls.
type window struct {
	passed        func(*record.Record) bool
	limit, stride int

	taken   []record.Record // of the present source
	kept    [][]record.Record
	count   int // since the last sample
	samples []sample
	sampled int            // the total of their counts
	last    *record.Record // nothing past it is wanted; nil until the limit is reached
}

// A sample stands for so many usual records.
type sample struct {
	record.Record
	count int
}

// reached reports whether the window starts at or after a thing, by asking about the least record that it could have.
func (w *window) reached(thing string) bool {
	return w.passed(&record.Record{Thing: thing, Teller: record.Nobody})
}

// take adds what is wanted of some sorted records, and reports whether later ones may be.
func (w *window) take(run []record.Record) bool {
	from, to := sort.Search(len(run), func(i int) bool { return !w.passed(&run[i]) }), w.wanted(run)
	w.taken = append(w.taken, run[min(from, to):to]...)
	return to == len(run)
}

// takePart is take for a block that has many records of one thing, which could alone pass the limit.
func (w *window) takePart(run []record.Record) bool {
	goesOn := w.take(run)
	if len(w.taken) > w.limit/8 {
		w.keep()
	}
	return goesOn
}

// wanted counts the sorted records up to last, with every copy and twin of it.
func (w *window) wanted(run []record.Record) int {
	if w.last == nil {
		return len(run)
	}
	return sort.Search(len(run), func(i int) bool {
		r := &run[i]
		return record.Compare(r, w.last) > 0 && (r.Thing != w.last.Thing || !record.SameNumber(r, w.last))
	})
}

// keep ends a source, and lets go of what now lies past the limit.
func (w *window) keep() {
	for i := range w.taken {
		if w.count += max(1, column.Size(&w.taken[i])/usualRecord); w.count >= w.stride {
			w.samples = append(w.samples, sample{w.taken[i], w.count})
			w.sampled, w.count = w.sampled+w.count, 0
		}
	}
	w.kept, w.taken = append(w.kept, slices.Clone(w.taken)), w.taken[:0]
	if w.sampled > w.limit {
		slices.SortFunc(w.samples, func(a, b sample) int { return record.Compare(&a.Record, &b.Record) })
		n := len(w.samples)
		for ; w.sampled > w.limit && n > 1; n-- {
			w.sampled -= w.samples[n-1].count
		}
		w.samples, w.last = w.samples[:n], new(w.samples[n-1].Record)
		for i, records := range w.kept {
			if w.kept[i] = records[:w.wanted(records)]; len(w.kept[i]) < cap(records)/2 {
				w.kept[i] = slices.Clone(w.kept[i])
			}
		}
	}
	w.dropEmpty()
}

func (w *window) dropEmpty() {
	w.kept = slices.DeleteFunc(w.kept, func(records []record.Record) bool { return len(records) == 0 })
}
