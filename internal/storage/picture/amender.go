package picture

import (
	"cmp"
	"unsafe"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// An amender writes a verdict run over those of a mirror, of the entries that differ. Each entry's label is a hash of all that it shows.
type amender struct {
	*run.Writer
	old, beneath run.Cursors // of the mirror's verdict runs, and of the partition's own
	rollup

	thing  *Amendment
	seed   uint64      // of its rows' news
	before *run.Cursor // at the mirror's next entry of that thing, or nil

	left     geometry.Place // by that thing, if it has moved
	hasMoved bool
}

func (w *amender) amend(a *Amendment) {
	w.old.Seek(run.Key{Thing: a.Thing})
	if w.thing = a; w.look() == nil && a.idle {
		return
	}
	place := cmp.Or(a.place, new(choice))
	w.hasMoved = false
	if key, label := (run.Key{Thing: a.Thing}), place.label(); !isLabelled(w.oldAt(key), label) {
		old := w.oldAt(key)
		if old == nil {
			old = w.beneath.Find(key)
		}
		w.left = detached(choiceAt(unlessEmpty(old)).shown)
		w.hasMoved = w.left != place.shown
		place.write(w.Writer)
		w.End(key, label)
	}
	w.pass(run.Key{Thing: a.Thing})
	w.seed = mix(a.sameAs, place.hash(a.Thing))
	rows := a.rows
	for ; len(rows) > 0 && rows[0].attribute < record.LinkPrefix; rows = rows[1:] {
		w.amendRow(&rows[0])
	}
	w.amendMemo()
	for i := range rows {
		w.amendRow(&rows[i])
	}
	for w.before != nil {
		w.endOld()
	}
}

// label is a hash of both the choice's places.
func (c *choice) label() uint64 {
	return c.hash("shown") + (&choice{c.shared, c.shared}).hash("shared")
}

func isLabelled(c *run.Cursor, label uint64) bool { return c != nil && c.Label == run.Kept(label) }

func (w *amender) look() *run.Cursor {
	if w.before = w.old.FindLeast(); w.before != nil && w.before.Key.Thing != w.thing.Thing {
		w.before = nil
	}
	return w.before
}

// oldAt returns the mirror's entry with a key, or nil. The facts that it had before that key have gone.
func (w *amender) oldAt(key run.Key) *run.Cursor {
	for ; w.before != nil && w.before.Key.Attribute < key.Attribute; w.endOld() {
		continue
	}
	if w.isAt(key) {
		return w.before
	}
	return nil
}

func (w *amender) isAt(key run.Key) bool {
	return w.before != nil && w.before.Key.Attribute == key.Attribute && w.before.Key.Fact == key.Fact
}

func (w *amender) pass(key run.Key) {
	if w.isAt(key) {
		w.old.PassFound()
		w.look()
	}
}

func (w *amender) endOld() {
	w.amendRow(&amendedRow{attribute: w.before.Key.Attribute, outcome: goneRow.outcome})
}

func (w *amender) amendRow(given *amendedRow) {
	key := run.Key{Thing: w.thing.Thing, Attribute: given.attribute, Fact: true}
	defer w.pass(key)
	r, label := row{outcome: given.outcome, authorities: given.authorities}, uint64(0)
	if r.news != 0 {
		r.news = fold(mix(mix(mix(r.told(), w.seed), uint64(r.rank)<<8|uint64(r.marks)), given.reason)) | 1
		label = fold(mix(r.news, given.detail))
	}
	var was row
	old := w.oldAt(key)
	if old != nil {
		was.glance(old)
	}
	r.marks |= mark(r.hash != r.news, hasOwnNews) // its hash stays the verdict's, for Row.InputsDigest
	if r.changed, w.News = was.changed, w.News+r.news-was.news; old == nil || was.news != r.news {
		w.Changes++
		r.changed = w.Changes
	} else if isLabelled(old, label) && w.hides(key, was.changed) {
		return
	}
	if old == nil { // views have shown the partition's own row so far
		if old = unlessEmpty(w.beneath.Find(key)); old != nil {
			was.glance(old)
		}
	}
	if r.follow(&was, old, r.changed); w.hasMoved && old != nil {
		r.leave(w.left, r.changed)
	}
	r.write(w.Writer)
	w.End(key, label)
}

// hides reports whether the partition's own row has not changed since a count. The change feed passes over older verdict runs, and would find it.
func (w *amender) hides(key run.Key, count uint64) bool {
	var own row
	if c := unlessEmpty(w.beneath.Find(key)); c != nil {
		own.glance(c)
	}
	return own.changed <= count
}

// amendMemo keeps the addend in the row's hash, which a glance reads.
func (w *amender) amendMemo() {
	a, key := w.thing, memoKey(w.thing.Thing)
	defer w.pass(key)
	var r, was row
	r.hash, r.value = uint64(a.facts)<<32|uint64(uint32(a.contested)), record.TextValue(unsafe.String(unsafe.SliceData(a.memo), len(a.memo)))
	old, label := w.oldAt(key), xxh3.HashSeed(a.memo, r.hash)
	if isLabelled(old, label) {
		return
	} else if old != nil {
		was.glance(old)
	}
	w.Totals = w.Totals.Plus(Totals{Facts: int64(a.facts - int32(was.hash>>32)), Contested: int64(a.contested - int32(was.hash))})
	r.write(w.Writer)
	w.End(key, label)
}
