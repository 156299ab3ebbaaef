package picture

import (
	"cmp"
	"iter"
	"slices"

	"example.org/entente/internal/storage/run"
)

// A thingWalk goes through the claims of one thing after another.
type thingWalk struct {
	*snapshot
	read      *Partition
	workspace *workspace
	at        Labels // the snapshot's watermark and version
	admits    bool   // a place may become busy

	thing    string
	place    rankedChoice // once its facts have been gone through
	unplaced error
	sum      uint64 // of the labels of the keys that have been gone through
}

// eachThing visits some things, which are in order, until visit wants no more. It visits one again only if that failed.
func (p *Partition) eachThing(things []string, visit func(*thingWalk) (more bool, _ error)) {
	p.note(p.attempt(func() error {
		return p.walkThings(things, func(w *thingWalk) (bool, error) {
			more, err := visit(w)
			if err == nil {
				things = things[1:]
			}
			return more, err
		})
	}))
}

// walkThings is eachThing, but ends at any failure.
func (p *Partition) walkThings(things []string, visit func(*thingWalk) (more bool, _ error)) (err error) {
	const few = 16
	cursor, among := (*run.Run).Sweep, (*run.Table).Rows
	if len(things) == 0 {
		return nil
	} else if len(things) < few {
		cursor = (*run.Run).Lookup
	}
	if len(things) == 1 {
		among = func(t *run.Table) iter.Seq[*run.Row] { return t.RowsOf(things[0]) }
	}
	w := thingWalk{read: p, workspace: takeWorkspace()}
	defer workspaces.GiveBack(w.workspace)
	w.snapshot, w.at, err = p.versioned(cursor, func() []run.Row {
		return p.recentWhere(among, func(row *run.Row) bool {
			if row.Key.Thing < things[0] || row.Key.Thing > things[len(things)-1] {
				return false
			}
			_, asked := slices.BinarySearch(things, row.Key.Thing)
			return asked
		})
	})
	if err != nil {
		return err
	}
	defer w.close()
	defer w.closeCursors()
	err = w.lead(run.Key{Thing: things[0]}, everyLayer)
	for more := true; err == nil && more && len(things) > 0; things = things[1:] {
		w.thing, w.place, w.unplaced = things[0], rankedChoice{}, nil
		more, err = visit(&w)
	}
	return err
}

// closeCursors is for a reader that has seen to their errors.
func (s *snapshot) closeCursors() { _ = s.cursors.Close() }

// keys yields that of the thing's place, and of each of its facts.
func (w *thingWalk) keys(yield func(run.Key) bool) {
	w.sum = 0
	w.leading.Seek(run.Key{Thing: w.thing})
	for len(w.recent) > 0 && w.recent[0].Key.Thing < w.thing { // of a thing that was passed over
		w.recent = w.recent[1:]
	}
	for key, ok := w.next(); ok && key.Thing == w.thing && yield(key); key, ok = w.next() {
		w.sum += w.label(key)
		w.pass(key)
	}
}

// facts yields the key of each of the thing's facts.
func (w *thingWalk) facts(yield func(run.Key) bool) {
	for key := range w.keys {
		if !key.Fact {
			call := summons{key: key, policy: w.read.Policy(), admit: w.admits}
			w.place, w.unplaced = w.read.busy(w.snapshot, call).choose(w.workspace, w.snapshot, call)
		}
		if w.unplaced != nil || key.Fact && !yield(key) {
			return
		}
	}
}

func (w *thingWalk) failure() error { return cmp.Or(w.unplaced, w.err()) }
