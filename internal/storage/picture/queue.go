package picture

import (
	"cmp"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// Few facts are in the queue, and each page of it counts them all. So a verdict run has an index, which is another run. That has
// its escalated rows, with their things' places and memos, and an empty row for each fact that it takes out of the queue.
// Together, the indexes of a verdict set show each escalated fact just as its verdict runs do.

// Hold adds a holder of the run and its index.
func (r *verdictRun) Hold() {
	if r.Run.Hold(); r.queue != nil {
		r.queue.Hold()
	}
}

// Release takes one away.
func (r *verdictRun) Release() {
	if r.Run.Release(); r.queue != nil {
		r.queue.Release()
	}
}

func queueCursorsOf(verdictRuns []*verdictRun) (cursors run.Cursors) {
	for _, r := range verdictRuns {
		if r.queue != nil {
			cursors = append(cursors, r.queue.Scan())
		}
	}
	return cursors
}

// finishVerdictRun makes one of all that a writer has, to follow some others.
func (p *partition) finishVerdictRun(w *run.Writer, older []*verdictRun, e extent) (*verdictRun, error) {
	r := &verdictRun{Run: w.Finish(p.picture.dir), extent: e}
	x := indexer{Writer: w, rows: r.Scan(), queued: queueCursorsOf(older), older: older}
	err := x.index(r.Scan())
	if !w.Empty() {
		r.queue = w.Finish(p.picture.dir)
	}
	if err != nil {
		r.Release()
		return nil, err
	}
	if p.spill(r.Run); r.queue != nil {
		p.spill(r.queue)
	}
	return r, nil
}

// An indexer writes the index of a verdict run.
type indexer struct {
	*run.Writer
	rows          *run.Cursor
	older         []*verdictRun
	queued        run.Cursors // of their indexes
	places, memos run.Cursors // of those runs, once they are needed
	row           row
}

// index has another cursor of the run go ahead, and find the things that have a fact in the queue, or may have had.
func (x *indexer) index(scout *run.Cursor) error {
	for scout.Seek(run.Key{}); scout.Valid; {
		thing, escalated := scout.Key.Thing, false
		for ; scout.Valid && scout.Key.Thing == thing; scout.Next() {
			escalated = escalated || scout.Key.Fact && scout.Size() > 0 && has(scout, isEscalated)
			scout.Overlook(isEscalated)
		}
		if indexed := x.hasIndexed(thing); escalated || indexed {
			x.indexThing(thing, !indexed)
		}
	}
	return cmp.Or(run.Cursors{scout, x.rows}.Err(), x.queued.Err(), x.places.Err(), x.memos.Err())
}

// hasIndexed reports whether an older index has a thing. If so, it and those after it have kept up with the thing's place and memo.
func (x *indexer) hasIndexed(thing string) bool {
	for _, c := range x.queued {
		if c.Seek(run.Key{Thing: thing}); c.Valid && c.Key.Thing == thing {
			return true
		}
	}
	return false
}

// indexThing writes what the run says of a thing. If that is new to the indexes, the older runs give any place or memo that it lacks.
func (x *indexer) indexThing(thing string, isNew bool) {
	if isNew && x.places == nil {
		x.places, x.memos = cursorsOf(x.older), memoCursorsOf(x.older, true)
	}
	c, place, memo := x.rows, run.Key{Thing: thing}, memoKey(thing)
	if !c.Seek(place) && isNew {
		x.copy(x.places.Find(place))
	}
	for ; c.Valid && c.Key.Thing == thing && c.Key.Compare(memo) < 0; c.Next() {
		x.take(c)
	}
	if !c.At(memo) && isNew {
		x.copy(x.memos.Find(memo))
	}
	for ; c.Valid && c.Key.Thing == thing; c.Next() {
		x.take(c)
	}
}

func (x *indexer) take(c *run.Cursor) {
	if !c.Key.Fact || c.Key.Attribute == record.LinkPrefix || c.Size() > 0 && has(c, isEscalated) {
		x.copy(c)
	} else if unlessEmpty(x.queued.Find(c.Key)) != nil {
		x.End(c.Key, 0)
	}
}

func (x *indexer) copy(c *run.Cursor) {
	if c != nil {
		copyEntry(x.Writer, c, &x.row)
	}
}

// recallMemo has memoOf give that of a thing from the cursors of some indexes, which spares it a page of each verdict run.
func (v *view) recallMemo(queued run.Cursors, thing string) error {
	if m := &v.memos; len(queued) > 0 && m.thing != thing {
		*m = memos{thing: thing}
		if c := queued.Find(memoKey(thing)); c != nil {
			m.found = memoAt(c)
		}
	}
	return queued.Err()
}
