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

	thing    string
	place    rankedChoice // once its facts have been gone through
	unplaced error
}

// eachThing visits some things, which are in order, until visit wants no more. It visits one again only if that failed.
func (p *Partition) eachThing(things []string, visit func(*thingWalk) (more bool, _ error)) {
	const few = 16
	cursor, among := (*run.Run).Scan, (*run.Table).Rows
	if len(things) == 0 {
		return
	} else if len(things) < few {
		cursor = (*run.Run).Lookup
	}
	if len(things) == 1 {
		among = func(t *run.Table) iter.Seq[*run.Row] { return t.RowsOf(things[0]) }
	}
	w := thingWalk{read: p, workspace: takeWorkspace()}
	defer workspaces.GiveBack(w.workspace)
	p.note(p.attempt(func() (err error) {
		w.snapshot, err = p.snapshot(cursor, func() []run.Row {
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
		err = w.lead(run.Key{Thing: things[0]}, everyLayer)
		for more := true; err == nil && more && len(things) > 0; {
			w.thing, w.place, w.unplaced = things[0], rankedChoice{}, nil
			if more, err = visit(&w); err == nil {
				things = things[1:]
			}
		}
		return err
	}))
}

// facts yields the key of each of the thing's facts.
func (w *thingWalk) facts(yield func(run.Key) bool) {
	w.leading.Seek(run.Key{Thing: w.thing})
	for len(w.recent) > 0 && w.recent[0].Key.Thing < w.thing { // of a thing that was passed over
		w.recent = w.recent[1:]
	}
	for key, ok := w.next(); ok && key.Thing == w.thing && w.unplaced == nil; key, ok = w.next() {
		if !key.Fact {
			call := summons{key: key, policy: w.read.Policy()}
			w.place, w.unplaced = w.read.busy(w.snapshot, call).choose(w.workspace, w.snapshot, call)
		} else if !yield(key) {
			return
		}
		w.pass(key)
	}
}

func (w *thingWalk) failure() error { return cmp.Or(w.unplaced, w.cursors.Err()) }
