package picture

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// An amender writes a verdict run of the entries in which some Amendments differ from a verdict set.
type amender struct {
	*run.Writer
	from  *verdictSet
	old   run.Cursors // of its runs
	ahead run.Cursor  // of those, at a memo
	memo  run.Copy
	rollup

	guests       guestRuns
	guestWriters [Cargoes]*run.Writer // of the next of those; see guestWriter
	joinable     int                  // the most bytes of them to join

	thing    string
	before   *run.Cursor    // at that thing's next old entry, or nil
	wasAlone bool           // its old rows are those of a refresh pass
	left     geometry.Place // by the thing, if it has moved
	hasMoved bool
	census   censusTaker
	// Whether the thing's rows were secondary, and are to be.
	wasSecondary, isSecondary bool
	spelt                     []byte
}

// Amend gives some things, which are in order, the rows of their groups.
func (p *Partition) Amend(amendments []*Amendment) error {
	return p.amending(p.Generation(), func(w *amender) error {
		for _, a := range amendments {
			was := w.memoOf(a.Thing)
			w.amend(a, was, was.ledger)
		}
		return nil
	})
}

// amending adds what write gives to the verdicts and guests of a generation, in one step.
func (p *partition) amending(generation uint64, write func(*amender) error) (err error) {
	p.open()
	defer p.settling.take()()
	defer func() { p.mend(generation, err) }()
	p.mu.Lock()
	from, guests := p.verdictSet, p.guests.hold()
	hold(from.verdictRuns)
	p.mu.Unlock()
	w := amender{Writer: writers.Take(), from: from, rollup: from.rollup, guests: guests}
	defer writers.GiveBack(w.Writer)
	defer w.closeGuestWriters()
	w.old = sweeps(from.verdictRuns)
	err = write(&w)
	if err = cmp.Or(w.old.Close(), run.Cursors{&w.ahead}.Err(), err); err != nil {
		w.Close()
		release(from.verdictRuns)
		guests.release()
		return err
	}
	d := &verdictSet{slices.Clip(from.verdictRuns), from.edition, w.rollup}
	if !w.Empty() {
		d.Groups.Amended++
	}
	if guests, err = p.withNewGuests(&w); err != nil {
		release(d.verdictRuns)
		return err
	}
	if d, err = p.extended(d, w.Writer); err == nil {
		d, err = p.tidied(d, p.picture.SmallRun)
	}
	if err == nil {
		err = p.install(generation, d, &guests)
	}
	if guests.release(); err == nil {
		release(d.verdictRuns)
	}
	return err
}

// memoOf returns that of a later thing than any that has been amended, or an empty one. It is valid until the next call.
func (w *amender) memoOf(thing string) storedMemo {
	w.old.Seek(run.Key{Thing: thing})
	for _, c := range slices.Backward(w.old) {
		if !c.Valid || c.Key.Thing != thing {
			continue
		} else if w.ahead.Overtake(c); w.ahead.Seek(memoKey(thing)) {
			return storedMemoIn(w.memo.Of(w.ahead.Body()), w.ahead.Label)
		}
	}
	return storedMemo{}
}

// sweeps returns a cursor for each of some runs, which the caller closes.
func sweeps[R interface{ Sweep() *run.Cursor }](runs []R) run.Cursors {
	cursors := make(run.Cursors, len(runs))
	for i, r := range runs {
		cursors[i] = r.Sweep()
	}
	return cursors
}

// amend takes the thing's old memo, and the part of its new one that no reader sees.
func (w *amender) amend(a *Amendment, was storedMemo, kept ledger) {
	w.thing, w.wasAlone = a.Thing, !was.judged
	w.wasSecondary, w.isSecondary = was.isSecondary(), (&storedMemo{shown: asText(a.memo)}).isSecondary()
	w.old.Seek(run.Key{Thing: a.Thing})
	w.look()
	w.amendPlace(&a.place)
	rows := a.rows
	for ; len(rows) > 0 && rows[0].attribute < record.LinkPrefix; rows = rows[1:] {
		w.amendRow(&rows[0])
	}
	w.oldAt(memoKey(a.Thing))
	w.amendMemo(a.Thing, was, storedMemo{judged: true, totals: a.totals, shown: asText(a.memo), ledger: kept})
	w.pass(memoKey(a.Thing))
	for i := range rows {
		w.amendRow(&rows[i])
	}
	for w.before != nil {
		w.endOld()
	}
}

func (w *amender) amendPlace(now *choice) {
	key := run.Key{Thing: w.thing}
	defer w.pass(key)
	was := choiceAt(unlessEmpty(w.oldAt(key)))
	before, after := was.hash(w.thing), now.hash(w.thing)
	if w.tell(before, after); before != after {
		w.left = detached(was.shown)
	}
	if w.hasMoved = before != after; was != *now {
		now.write(w.Writer)
		w.End(key, 0)
	}
}

// tell replaces an entry's part of the news.
func (w *amender) tell(before, after uint64) {
	if w.News += after - before; w.wasAlone {
		before = 0
	}
	w.Groups.News += after - before
}

func isLabelled(c *run.Cursor, label uint64) bool { return c != nil && c.Label == run.Kept(label) }

func (w *amender) look() {
	if w.before = w.old.FindLeast(); w.before != nil && w.before.Key.Thing != w.thing {
		w.before = nil
	}
}

// oldAt returns the old entry with a key, or nil. The facts that the thing had before that key have gone.
func (w *amender) oldAt(key run.Key) *run.Cursor {
	for w.before != nil && w.before.Key.Attribute < key.Attribute {
		w.endOld()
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
	key := run.Key{Thing: w.thing, Attribute: given.attribute, Fact: true}
	defer w.pass(key)
	var was row
	r, old := row{outcome: given.outcome, authorities: given.authorities}, unlessEmpty(w.oldAt(key))
	if old != nil {
		was.glance(old)
	}
	if w.wasAlone {
		w.Totals, w.Spanning = w.Totals.minus(was.totals()), w.Spanning-int64(was.marks&spansEras)/spansEras
	}
	w.census.move(&w.Census, key, classAt(old, w.wasSecondary), classOf(&r, w.isSecondary))
	w.tell(was.told(), r.told())
	if r.changed = was.changed; old == nil || was.told() != r.told() || w.hasMoved {
		w.Changes++
		r.changed = w.Changes
	} else if isLabelled(old, given.label()) {
		return
	}
	if r.follow(&was, old, r.changed); w.hasMoved && old != nil {
		r.leave(w.left, r.changed)
	}
	r.write(w.Writer)
	w.End(key, given.label())
}

func (w *amender) amendMemo(thing string, was, now storedMemo) {
	if now.held = true; was == now {
		return
	}
	g, count := &w.Groups, func(is, was bool) int64 { return int64(mark(is, 1)) - int64(mark(was, 1)) }
	if now.judged && !was.judged {
		g.Things += xxh3.HashString(thing)
	}
	g.Some, g.Unjudged, g.Twinned = true, g.Unjudged+count(!now.judged, was.held && !was.judged), g.Twinned+count(now.twinned, was.twinned)
	g.Misplaced += count(now.misplaced, was.misplaced)
	g.Apart += count(now.hosted && !now.lodges, was.hosted && !was.lodges)
	w.Totals, g.Totals, g.Basis = w.Totals.minus(was.totals).Plus(now.totals), g.Totals.minus(was.totals).Plus(now.totals), g.Basis+now.basis-was.basis
	w.spelt = now.write(w.Writer, thing, w.spelt)
}
