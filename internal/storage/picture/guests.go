package picture

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A partition's guests are copies of what its groups need of other ids, even of its own. They lie in runs, of which the
// newest to have a key counts. After an id's copies come its wants: one empty entry for each thing whose rows rest
// on it, labelled with the cargoes that this needs. A copy stays for as long as it is wanted.

func wantKey(id, thing string) run.Key {
	return run.Key{Thing: id, Attribute: record.LinkPrefix + thing, Fact: true}
}

// bit returns the cargo's in the label of a want.
func (c Cargo) bit() uint64 { return 1 << (62 + c) }

func isWant(c *run.Cursor) bool { return c.Key.Attribute != "" }

// cargoAt takes a cursor at a copy.
func cargoAt(c *run.Cursor) Cargo { return Cargo(mark(c.Key.Fact, uint8(HostRows))) }

// eachEntryOf yields the entries of an id that is later than any before.
func eachEntryOf(guests run.Cursors, id string, yield func(c *run.Cursor)) {
	guests.Seek(run.Key{Thing: id})
	for c := guests.Least(); c != nil && c.Key.Thing == id; c = guests.After(c) {
		yield(c)
	}
}

// Guests yields the id and label of each copy of a cargo that the partition has, in a Generation.
func (p *Partition) Guests(generation uint64, cargo Cargo, yield func(id string, label uint64)) error {
	p.open()
	p.mu.Lock()
	runs := hold(p.guests)
	p.mu.Unlock()
	defer release(runs)
	guests := scans(runs)
	guests.Seek(run.Key{})
	for c := guests.Least(); c != nil; c = guests.After(c) {
		if c.Size() > 0 && cargoAt(c) == cargo {
			yield(c.Key.Thing, c.Label)
		}
	}
	if p.mend(generation, guests.Err()); p.Generation() != generation {
		return errReset
	}
	return guests.Err()
}

// Receive takes copies of a cargo in the place of those that a Generation has, and notes the things that rest on
// them as due. It sorts the copies, and returns the ids of those that nothing wants.
func (p *Partition) Receive(generation uint64, cargo Cargo, copies []*Packed) (unwanted []string, _ error) {
	slices.SortFunc(copies, comparePacked)
	err := p.amending(generation, func(a *amender) error {
		w, guests := repacker{Writer: a.guestWriter}, scans(a.guests)
		var due []byte
		for _, m := range copies {
			var had, same, wanted bool
			eachEntryOf(guests, m.Thing, func(c *run.Cursor) {
				switch {
				case !isWant(c) && cargoAt(c) == cargo:
					had, same = c.Size() > 0, c.Size() > 0 && isLabelled(c, m.Label)
				case isWant(c) && c.Label&cargo.bit() != 0:
					if wanted = true; had && !same { // without a copy they are all waiting
						due = appendText(due, c.Key.Attribute[len(record.LinkPrefix):])
					}
				}
			})
			if !wanted {
				unwanted = append(unwanted, m.Thing)
			} else if !same {
				w.put(cargo.key(m.Thing), m)
			}
		}
		a.Groups.Agendas[cargo].Due = a.Groups.Agendas[cargo].Due.with(due)
		return cmp.Or(guests.Err(), w.Err())
	})
	return unwanted, err
}

// Retwin notes that some ids, which are in order, have other twins than before. They are own ids, or guests. With
// afresh, so may any that had twins when its group was last judged.
func (p *Partition) Retwin(generation uint64, ids []string, afresh bool) error {
	return p.amending(generation, func(w *amender) error {
		guests := scans(w.guests)
		var due []byte
		for _, id := range ids {
			if record.PartitionOf(id) == p.number {
				due = appendText(due, id)
			}
			eachEntryOf(guests, id, func(c *run.Cursor) {
				if isWant(c) && c.Label&Claims.bit() != 0 {
					due = appendText(due, c.Key.Attribute[len(record.LinkPrefix):])
				}
			})
		}
		if afresh && w.Groups.Twinned > 0 {
			due = appendMemoed(due, w.memos, func(m *storedMemo) bool { return m.twinned })
		}
		w.Groups.Agendas[Claims].Due = w.Groups.Agendas[Claims].Due.with(due)
		return guests.Err()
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

// A want is one thing's need of another id's cargoes. With none, it ends an earlier one.
type want struct {
	id, thing string
	cargoes   uint64
	ended     uint64 // those that it had, and lacks
}

// putWants writes some, and takes away the copies that are then wanted no more. It returns the ids of those that were of claims.
func putWants(w *run.Writer, guests run.Cursors, wants []want) (dropped []string) {
	slices.SortFunc(wants, func(a, b want) int { return cmp.Or(strings.Compare(a.id, b.id), strings.Compare(a.thing, b.thing)) })
	for len(wants) > 0 {
		n, id, ended, kept := 0, wants[0].id, uint64(0), uint64(0)
		for ; n < len(wants) && wants[n].id == id; n++ {
			ended, kept = ended|wants[n].ended, kept|wants[n].cargoes
		}
		if ended&^kept != 0 {
			eachEntryOf(guests, id, func(c *run.Cursor) {
				if !isWant(c) {
					return
				}
				thing := c.Key.Attribute[len(record.LinkPrefix):]
				if _, changed := slices.BinarySearchFunc(wants[:n], thing, func(w want, thing string) int { return strings.Compare(w.thing, thing) }); !changed {
					kept |= c.Label
				}
			})
		}
		for cargo := range Cargo(Cargoes) {
			if ended&^kept&cargo.bit() != 0 {
				if w.End(cargo.key(id), 0); cargo == Claims {
					dropped = append(dropped, id)
				}
			}
		}
		for _, one := range wants[:n] {
			w.End(wantKey(id, one.thing), one.cargoes)
		}
		wants = wants[n:]
	}
	return dropped
}

// joinedGuests returns some runs of guests with the newest joined while they are of about one size,
// and together under some bytes. It takes over the hold on them, even if it fails.
func (p *partition) joinedGuests(runs []*run.Run, most int) ([]*run.Run, error) {
	from := joinFrom(runs, most)
	if from >= len(runs)-1 {
		return runs, nil
	}
	w, guests := repacker{Writer: writers.Take()}, scans(runs[from:])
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
	if err := cmp.Or(guests.Err(), w.Err()); err != nil {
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
	runs := p.guests
	p.mu.Unlock()
	if len(runs) < manyRuns && !tidy || joinFrom(runs, p.mostMerged()) >= len(runs)-1 {
		return nil
	}
	return p.amending(generation, func(w *amender) error { w.joinable = p.mostMerged(); return nil })
}

// A guestFinder gives a pass its guests, in any order.
type guestFinder struct {
	runs  []*run.Run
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
	guests := scans(f.runs)
	f.found[cargo] = make(map[string]*Packed, expected)
	guests.Seek(run.Key{})
	c := guests.Least()
	for ; c != nil && f.batch.Size() < guestRoom/2; c = guests.After(c) {
		if c.Size() > 0 && cargoAt(c) == cargo {
			f.found[cargo][c.Key.Thing] = f.keep(c)
		}
	}
	f.whole[cargo], f.err = c == nil, cmp.Or(f.err, guests.Err())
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
	for _, r := range slices.Backward(f.runs) {
		c := r.Lookup()
		found := c.Seek(cargo.key(id))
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
