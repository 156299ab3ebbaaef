package picture

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A partition's guests are copies of what its groups need of other ids, even of its own. Each cargo's lie in runs, of which the
// newest to have a key counts. After an id's copy come its wants: one empty entry for each thing whose rows rest
// on it. A copy stays for as long as it is wanted.

// guestRuns are a partition's, by cargo and with the oldest first. Each list is replaced, and never changed.
type guestRuns [Cargoes][]*run.Run

func (g guestRuns) all() []*run.Run { return slices.Concat(g[:]...) }

func (g guestRuns) hold() guestRuns { return guestRuns{hold(g[Claims]), hold(g[HostRows])} }

func (g guestRuns) release() { release(g.all()) }

func (g guestRuns) areMany() bool { return max(len(g[Claims]), len(g[HostRows])) >= manyRuns }

// savedBeyond reports whether some run has a file, and is not among some others.
func (g guestRuns) savedBeyond(others guestRuns) bool {
	known := others.all()
	return slices.ContainsFunc(g.all(), func(r *run.Run) bool { return r.Saved() && !slices.Contains(known, r) })
}

func copyKey(id string) run.Key { return run.Key{Thing: id} }

func wantKey(id, thing string) run.Key {
	return run.Key{Thing: id, Attribute: record.LinkPrefix + thing, Fact: true}
}

// wantLabel is that of a want which has not ended.
const wantLabel = 1 << 63

// wanterAt returns the thing whose want a cursor is at, or "" if it is at a copy or at a want that has ended.
func wanterAt(c *run.Cursor) string {
	if !c.Key.Fact || c.Label == 0 {
		return ""
	}
	return c.Key.Attribute[len(record.LinkPrefix):]
}

// eachEntryOf yields the entries of an id that is later than any before.
func eachEntryOf(guests run.Cursors, id string, yield func(c *run.Cursor)) {
	guests.Seek(copyKey(id))
	for c := guests.Least(); c != nil && c.Key.Thing == id; c = guests.After(c) {
		yield(c)
	}
}

// Guests yields the id and label of each copy of a cargo that the partition has, in a Generation.
func (p *Partition) Guests(generation uint64, cargo Cargo, yield func(id string, label uint64)) error {
	p.open()
	p.mu.Lock()
	runs := hold(p.guests[cargo])
	p.mu.Unlock()
	defer release(runs)
	guests := sweeps(runs)
	guests.Seek(run.Key{})
	for c := guests.Least(); c != nil; c = guests.After(c) {
		if c.Size() > 0 {
			yield(c.Key.Thing, c.Label)
		}
	}
	if p.mend(generation, guests.Close()); p.Generation() != generation {
		return errReset
	}
	return guests.Close()
}

// Receive takes copies of a cargo in the place of those that a Generation has. The things that rest on
// them take their hosts' rows at once, or else are due. It sorts the copies, and returns the ids of those that nothing wants.
func (p *Partition) Receive(generation uint64, cargo Cargo, copies []*Packed) (unwanted []string, _ error) {
	slices.SortFunc(copies, comparePacked)
	err := p.amending(generation, func(a *amender) (err error) {
		guests := sweeps(a.guests[cargo])
		arrivals, needs := make([]arrival, len(copies)), make([]need, 0, len(copies))
		for i, m := range copies {
			at, before := &arrivals[i], len(needs)
			at.Packed, a.Groups.Thinned = m, a.Groups.Thinned || cargo == Claims && m.isSpent()
			eachEntryOf(guests, m.Thing, func(c *run.Cursor) {
				if thing := wanterAt(c); thing != "" {
					needs = append(needs, need{thing, at})
				} else if c.Size() > 0 {
					at.isNews, at.isHeld, at.wasSpent = !isLabelled(c, m.Label), isLabelled(c, m.Label), isSpentAt(c)
				}
			})
			if len(needs) == before {
				unwanted = append(unwanted, m.Thing)
			}
		}
		if cargo == HostRows {
			needs, err = a.lodgeAtOnce(p.edition(), needs)
		}
		var due []byte
		for _, n := range needs {
			if n.isNeeded = true; n.isNews { // without a copy they are all waiting
				due = appendText(due, n.thing)
			}
		}
		w := repacker{Writer: a.guestWriter(cargo)}
		for i := range arrivals {
			arrivals[i].write(&w)
		}
		a.Groups.Agendas[cargo].Due = a.Groups.Agendas[cargo].Due.with(due)
		return cmp.Or(guests.Close(), err, w.Err())
	})
	return unwanted, err
}

// An arrival is a copy that is being received.
type arrival struct {
	*Packed
	isNews, isHeld bool // the partition has a copy with another label, or with this one
	wasSpent       bool // and that has no parts
	isTaken        bool // some thing has its rows
	isNeeded       bool // some thing is yet to be judged on it
}

// A need is one thing's want of an arrival.
type need struct {
	thing string
	*arrival
}

// write keeps only the label of rows that every thing has taken which wants them. Such a copy is spent.
func (a *arrival) write(w *repacker) {
	if a.isNeeded && (!a.isHeld || a.wasSpent) {
		w.put(copyKey(a.Thing), a.Packed)
	} else if a.isTaken && !a.isHeld {
		w.put(copyKey(a.Thing), &Packed{Label: a.Label, batch: a.batch})
	}
}

func isSpentAt(c *run.Cursor) bool { return c.Label != 0 && c.Size() == 1 }

func (m *Packed) isSpent() bool { return m.Label != 0 && m.from == m.to }

// Retwin notes that some ids, which are in order, have other twins than before. They are own ids, or guests. With
// afresh, so may any that had twins when its group was last judged.
func (p *Partition) Retwin(generation uint64, ids []string, afresh bool) error {
	return p.amending(generation, func(w *amender) error {
		guests := sweeps(w.guests[Claims])
		var due []byte
		for _, id := range ids {
			if record.PartitionOf(id) == p.number {
				due = appendText(due, id)
			}
			eachEntryOf(guests, id, func(c *run.Cursor) {
				if thing := wanterAt(c); thing != "" {
					due = appendText(due, thing)
				}
			})
		}
		memos := w.from.memoCursors()
		if afresh && w.Groups.Twinned > 0 {
			due = appendMemoed(due, memos, func(m *storedMemo) bool { return m.twinned })
		}
		w.Groups.Agendas[Claims].Due = w.Groups.Agendas[Claims].Due.with(due)
		return cmp.Or(guests.Close(), memos.Err())
	})
}

// appendMemoed adds to a list the things whose memos pass a test.
func appendMemoed(list []byte, memos run.Cursors, passes func(*storedMemo) bool) []byte {
	var m storedMemo
	memos.Seek(run.Key{})
	for c := memos.Least(); c != nil; c = memos.After(c) {
		if c.Key.Attribute != record.LinkPrefix {
			continue
		} else if m = storedMemoAt(c); passes(&m) {
			list = appendText(list, c.Key.Thing)
		}
	}
	return list
}

// A want is one thing's need of another id's cargo, or the end of that.
type want struct {
	id, thing string
	ends      bool
}

// putWants writes some, and takes away the copies that are then wanted no more. It returns the ids of those.
func putWants(w *run.Writer, guests run.Cursors, wants []want) (dropped []string) {
	slices.SortFunc(wants, func(a, b want) int { return cmp.Or(strings.Compare(a.id, b.id), strings.Compare(a.thing, b.thing)) })
	for len(wants) > 0 {
		n, id, kept := 0, wants[0].id, false
		for ; n < len(wants) && wants[n].id == id; n++ {
			kept = kept || !wants[n].ends
		}
		if !kept {
			eachEntryOf(guests, id, func(c *run.Cursor) {
				if thing := wanterAt(c); thing != "" {
					_, ends := slices.BinarySearchFunc(wants[:n], thing, func(w want, thing string) int { return strings.Compare(w.thing, thing) })
					kept = kept || !ends
				}
			})
		}
		if !kept {
			w.End(copyKey(id), 0)
			dropped = append(dropped, id)
		}
		for _, one := range wants[:n] {
			w.End(wantKey(id, one.thing), wantLabel*uint64(mark(!one.ends, 1)))
		}
		wants = wants[n:]
	}
	return dropped
}

// guestWriter returns the writer of a cargo's next run.
func (w *amender) guestWriter(cargo Cargo) *run.Writer {
	if w.guestWriters[cargo] == nil {
		w.guestWriters[cargo] = writers.Take()
	}
	return w.guestWriters[cargo]
}

func (w *amender) closeGuestWriters() {
	for _, writer := range w.guestWriters {
		if writer != nil {
			writer.Close()
			writers.GiveBack(writer)
		}
	}
}

// withNewGuests returns an amender's guests, and what it has written of them. It takes over the hold on them, even if it fails.
func (p *partition) withNewGuests(w *amender) (guests guestRuns, err error) {
	for cargo, runs := range w.guests {
		if writer := w.guestWriters[cargo]; writer != nil && !writer.Empty() {
			runs = append(slices.Clip(runs), p.spill(writer.Finish(p.picture.dir)))
		}
		most := w.joinable
		if len(runs) >= manyRuns {
			most = max(most, p.picture.SmallRun)
		}
		var failure error
		guests[cargo], failure = p.joinedGuests(runs, most)
		err = cmp.Or(err, failure)
	}
	if err != nil {
		guests.release()
	}
	return guests, err
}

// joinedGuests returns some runs of guests with the newest joined while they are of about one size,
// and together under some bytes. It takes over the hold on them, even if it fails.
func (p *partition) joinedGuests(runs []*run.Run, most int) ([]*run.Run, error) {
	from := joinFrom(runs, most)
	if from >= len(runs)-1 {
		return runs, nil
	}
	w, guests := repacker{Writer: writers.Take()}, sweeps(runs[from:])
	defer writers.GiveBack(w.Writer)
	var one PackedBatch
	guests.Seek(run.Key{})
	for c := guests.Least(); c != nil; c = guests.After(c) {
		if c.Size() > 0 {
			one.reset()
			w.put(c.Key, new(one.takeGuest(c)))
		} else if from > 0 || c.Label != 0 {
			w.End(c.Key, c.Label)
		}
	}
	joined := w.Finish(p.picture.dir)
	if err := cmp.Or(guests.Close(), w.Err()); err != nil {
		joined.Release()
		release(runs)
		return nil, err
	}
	release(runs[from:])
	return append(runs[:from:from], p.spill(joined)), nil
}

// mergeGuests is mergeVerdictRuns for them.
func (p *partition) mergeGuests(generation uint64, tidy bool) error {
	p.mu.Lock()
	guests := p.guests
	p.mu.Unlock()
	if !guests.areMany() && !tidy || !slices.ContainsFunc(guests[:], func(runs []*run.Run) bool { return joinFrom(runs, p.mostMerged()) < len(runs)-1 }) {
		return nil
	}
	return p.amending(generation, func(w *amender) error { w.joinable = p.mostMerged(); return nil })
}

// A guestFinder gives a pass its guests, in any order.
type guestFinder struct {
	runs  guestRuns
	batch PackedBatch
	found [Cargoes]map[string]*Packed // nil for one that the partition lacks
	whole [Cargoes]bool               // every copy has been found
	room  slab[Packed]
	err   error
}

// guestRoom is about the most bytes of copies that a pass keeps.
const guestRoom = 16 << 20

// loadAll reads every copy of a cargo at one go, as far as there is room. That is quicker than seeking more than a few.
func (f *guestFinder) loadAll(cargo Cargo, expected int) {
	guests := sweeps(f.runs[cargo])
	f.found[cargo] = make(map[string]*Packed, expected)
	guests.Seek(run.Key{})
	c := guests.Least()
	for ; c != nil && f.batch.Size() < guestRoom/2; c = guests.After(c) {
		if c.Size() > 0 {
			f.found[cargo][c.Key.Thing] = f.keep(c)
		}
	}
	f.whole[cargo], f.err = c == nil, cmp.Or(f.err, guests.Close())
}

func (f *guestFinder) keep(c *run.Cursor) *Packed {
	return &append(f.room.take(1), f.batch.takeGuest(c))[0]
}

// find returns an id's copy, or nil. It is valid until trim.
func (f *guestFinder) find(cargo Cargo, id string) *Packed {
	m, known := f.found[cargo][id]
	if known || f.whole[cargo] {
		return m
	}
	for _, r := range slices.Backward(f.runs[cargo]) {
		c := r.Lookup()
		found := c.Seek(copyKey(id))
		if found && c.Size() > 0 {
			m = f.keep(c)
		}
		if f.err = cmp.Or(f.err, run.Cursors{c}.Err()); found {
			break
		}
	}
	if f.found[cargo] == nil {
		f.found[cargo] = map[string]*Packed{}
	}
	f.found[cargo][strings.Clone(id)] = m
	return m
}

// trim forgets the copies if they take too much room, and reports whether it has.
func (f *guestFinder) trim() bool {
	full := f.batch.Size() > guestRoom
	if full {
		*f = guestFinder{runs: f.runs, err: f.err}
	}
	return full
}
