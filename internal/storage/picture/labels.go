package picture

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.org/entente/internal/storage/run"
)

// A group rests on claims in other partitions. Labels tell its keeper which of those have changed, and no claim is decoded for that.

// A Watermark is how far a partition's Labels have been read. The zero Watermark is before everything.
type Watermark struct{ Life, Generation, Count uint64 }

// Labels are those of the things that may have changed after a Watermark. A thing's is the same on every replica that holds the same.
type Labels struct {
	All     bool   // they are of every thing that has one, since the mark means nothing here
	Things  []byte // see Each
	Next    Watermark
	Version uint64 // as of that mark, if they are of claims
}

// Unread is given for the label of a thing that a backlog has changed. No thing has it. Few of those are anybody's guests, so it is not worth finding.
const Unread = 2

func (l *Labels) add(thing string, label uint64) {
	l.Things = binary.LittleEndian.AppendUint64(appendText(l.Things, thing), label)
}

// Each yields each thing and its label.
func (l *Labels) Each(yield func(thing string, label uint64) bool) {
	for t := asText(l.Things); t != "" && yield(t.text(), t.bits()); {
		continue
	}
}

// Version returns a number that changes with any claim, and is the same on every replica that holds the same. It is never zero.
func (p *Partition) Version() (version uint64) {
	p.note(p.attempt(func() error {
		s, at, err := p.versioned((*run.Run).Scan, func() []run.Row { return nil })
		if err == nil {
			version = at.Version
			s.close()
		}
		return err
	}))
	return version
}

// recentLabel returns the sum of the recent claims' labels. The caller holds the lock.
func (p *partition) recentLabel() (sum uint64) {
	for _, t := range p.recent {
		sum += t.Label()
	}
	return sum
}

// versioned is snapshot, and also returns its watermark and Version.
func (p *partition) versioned(cursor func(*run.Run) *run.Cursor, choose func() []run.Row) (s *snapshot, at Labels, err error) {
	s, err = p.snapshot(cursor, func() []run.Row {
		at.Version = p.recentLabel()
		return choose()
	})
	if err != nil {
		return nil, at, err
	}
	for i, l := range s.layers {
		label, failure := l.Label()
		if n := i - len(s.layers) + len(s.overlays); n >= 0 && s.overlays[n].use == hasGone {
			continue
		} else if n >= 0 {
			label = fold(label)
		}
		at.Version, err = at.Version+label, cmp.Or(err, failure)
	}
	if err != nil {
		s.close()
	}
	at.Version, at.Next = at.Version|1, Watermark{p.picture.life, s.generation, s.serial}
	return s, at, err
}

// Labels returns those of the things whose cargo may have changed after a mark.
func (p *Partition) Labels(cargo Cargo, after Watermark) (l Labels) {
	if cargo == HostRows {
		return p.hostLabels(after)
	}
	p.note(p.attempt(func() (err error) {
		var all bool
		var s *snapshot
		s, l, err = p.versioned((*run.Run).Sweep, func() []run.Row {
			all = !p.follows(after)
			if all || slices.ContainsFunc(p.allLayers(), func(l *layer) bool { return l.Serial > after.Count }) {
				return p.recentWhere((*run.Table).Rows, func(*run.Row) bool { return true })
			}
			touched := map[string]bool{}
			for _, row := range p.recentWhere((*run.Table).Rows, func(row *run.Row) bool { return row.Serial > after.Count }) {
				touched[row.Key.Thing] = true
			}
			return p.recentWhere((*run.Table).Rows, func(row *run.Row) bool { return touched[row.Key.Thing] })
		})
		if err != nil {
			return err
		}
		defer s.close()
		defer s.closeCursors()
		l.All = all
		return s.labels(&l, p.picture.Home, func(serial uint64) bool { return all || serial > after.Count })
	}))
	return l
}

// labels adds those of the things that have a claim with a new serial number.
func (s *snapshot) labels(l *Labels, home string, isNew func(serial uint64) bool) error {
	w := thingWalk{snapshot: s}
	var things, imported []string
	if !slices.ContainsFunc(s.layers, func(l *layer) bool { return !isNew(l.Serial) }) {
		if err := s.lead(run.Key{}, everyLayer); err != nil {
			return err
		}
		for key, ok := s.next(); ok && s.cursors.Err() == nil; key, ok = s.next() {
			w.thing = key.Thing
			l.add(w.thing, w.total())
		}
		return s.cursors.Err()
	}
	for _, row := range s.recent {
		if isNew(row.Serial) {
			things = append(things, row.Key.Thing)
		}
	}
	for _, layer := range s.layers {
		if isNew(layer.Serial) {
			c, named := layer.Sweep(), &imported
			if layer.Origin == home {
				named = &things
			}
			for c.Seek(run.Key{}); c.Valid; c.Next() {
				if n := len(*named); n == 0 || (*named)[n-1] != c.Key.Thing {
					*named = append(*named, c.Key.Thing)
				}
			}
			if err := (run.Cursors{c}).Close(); err != nil {
				return err
			}
		}
	}
	slices.Sort(imported)
	imported = slices.Compact(imported)
	for _, thing := range imported {
		l.add(thing, Unread)
	}
	things = slices.DeleteFunc(things, func(thing string) bool { _, named := slices.BinarySearch(imported, thing); return named })
	if slices.Sort(things); len(things) == 0 {
		return nil
	} else if err := s.lead(run.Key{Thing: things[0]}, everyLayer); err != nil {
		return err
	}
	for _, w.thing = range slices.Compact(things) {
		l.add(w.thing, w.total())
	}
	return s.cursors.Err()
}

// total goes through the thing in hand, and returns the sum of its keys' labels.
func (w *thingWalk) total() uint64 {
	for range w.keys {
		continue
	}
	return w.sum
}

// follows reports whether the partition can tell what has changed after a mark. The caller holds the lock.
func (p *partition) follows(m Watermark) bool {
	return m.Life == p.picture.life && m.Generation == p.generation.Load() && m.Count >= p.forgotten
}

// OddSince is Labels for the things with odd names that the partition has taken in, but gives no labels. If they may be many, it says All and names none.
func (p *Partition) OddSince(after Watermark) (l Labels) {
	p.open()
	p.mu.Lock()
	l.All, l.Next = !p.follows(after), Watermark{p.picture.life, p.generation.Load(), p.serial}
	for _, row := range p.recentWhere((*run.Table).OddRows, func(row *run.Row) bool { return row.Serial > after.Count && !l.All }) {
		l.add(row.Key.Thing, 0)
	}
	layers := hold(p.allLayers())
	p.mu.Unlock()
	defer release(layers)
	for i := 0; i < len(layers) && !l.All; i++ {
		if layers[i].Serial > after.Count {
			odd, err := layers[i].HasOddNames()
			l.All = odd || err != nil
		}
	}
	return l
}
