package picture

import (
	"iter"
	"slices"

	"example.org/entente/internal/storage/run"
)

// A snapshot reads a partition's claims as they were at one instant, in order of key.
type snapshot struct {
	layers     []*layer
	cursors    run.Cursors // one for each
	overlays   []overlay   // the last of the layers
	replaced   []string    // the origins whose rows stand in at the key in hand
	leading    run.Cursors // those whose keys are visited
	recent     []run.Row   // in order, from the key in hand; a key has one for each origin
	serial     uint64
	generation uint64

	following run.Cursors // the cursors that do not lead

	cold        *coldIndex
	coldCursors run.Cursors // of its runs, once they are needed
	cursor      func(*run.Run) *run.Cursor

	key    run.Key // the last that next gave or that was sought
	led    bool    // next gave it, so the leading cursors know whether they are at it
	sought bool    // so do the others
	here   []int
}

// snapshot catches up with the logs. Under the lock it then calls choose, which picks
// the recent rows that the reader will need. The caller closes the snapshot.
func (p *partition) snapshot(cursor func(*run.Run) *run.Cursor, choose func() []run.Row) (*snapshot, error) {
	generation, err := p.catchUp()
	if err != nil {
		return nil, err
	}
	return p.snapshotOf(generation, cursor, choose)
}

func (p *partition) snapshotOf(generation uint64, cursor func(*run.Run) *run.Cursor, choose func() []run.Row) (*snapshot, error) {
	p.mu.Lock()
	if p.generation.Load() != generation {
		p.mu.Unlock()
		return nil, errReset
	}
	s := &snapshot{layers: hold(p.allLayers()), overlays: p.overlays, recent: choose(), serial: p.serial, generation: generation, cold: p.cold, cursor: cursor}
	hold(s.cold.runs)
	p.mu.Unlock()
	s.begin()
	return s, nil
}

func (s *snapshot) begin() {
	slices.SortFunc(s.recent, func(a, b run.Row) int { return a.Key.Compare(b.Key) })
	for _, l := range s.layers {
		s.cursors = append(s.cursors, s.cursor(l.Run))
	}
	s.following = s.cursors
}

func (s *snapshot) close() {
	release(s.layers)
	release(s.cold.runs)
}

// recentWhere copies some recent rows. The caller holds the lock.
func (p *partition) recentWhere(among func(*run.Table) iter.Seq[*run.Row], wanted func(*run.Row) bool) (rows []run.Row) {
	for _, t := range p.recent {
		for row := range among(&t.Table) {
			if wanted(row) {
				rows = append(rows, *row)
			}
		}
	}
	return rows
}

// lead chooses the layers whose keys are visited, as those of the recent rows are, from a key on.
func (s *snapshot) lead(from run.Key, leads func(*layer) (bool, error)) error {
	s.following = nil
	for i, l := range s.layers {
		ok, err := leads(l)
		if err != nil {
			return err
		}
		if ok {
			s.leading = append(s.leading, s.cursors[i])
		} else {
			s.following = append(s.following, s.cursors[i])
		}
	}
	s.leading.Seek(from)
	return nil
}

func everyLayer(*layer) (bool, error) { return true, nil }

// next returns the least key that is still to be visited.
func (s *snapshot) next() (key run.Key, ok bool) {
	c := s.leading.FindLeast()
	switch {
	case len(s.recent) > 0 && (c == nil || s.recent[0].Key.Compare(c.Key) < 0):
		key = s.recent[0].Key
		s.leading.Find(key)
	case c == nil:
		s.led, s.sought = false, false
		return key, false
	default:
		key = c.Key
	}
	s.key, s.led, s.sought = key, true, false
	return key, true
}

// seek moves every cursor to a key, and returns the places of those that are at it.
func (s *snapshot) seek(key run.Key) []int {
	if !s.key.Is(&key) {
		s.key, s.led, s.sought = key, false, false
	}
	if s.sought {
		return s.here
	}
	if s.following.Find(key); !s.led {
		s.leading.Find(key)
	}
	s.sought, s.here = true, s.here[:0]
	for i, c := range s.cursors {
		if c.Found {
			s.here = append(s.here, i)
		}
	}
	return s.here
}

// rowsAt returns the recent rows of the key in hand.
func (s *snapshot) rowsAt(key run.Key) []run.Row {
	n := 0
	for n < len(s.recent) && s.recent[n].Key == key {
		n++
	}
	return s.recent[:n]
}

// label returns the sum of the hashes of all the records and rows behind a key. It decodes none.
func (s *snapshot) label(key run.Key) (label uint64) {
	for _, row := range s.parts(key, func(c *run.Cursor, _ bool) { label += c.Label }) {
		label += row.Label
	}
	return label
}

// gather fills an entry with all that counts of a key, unpruned, and reports whether anything does.
func (s *snapshot) gather(e *run.Entry, key run.Key) (found bool, _ error) {
	e.Reset(key)
	recent := s.parts(key, func(c *run.Cursor, isRow bool) {
		found = true
		gatherPart(e, c, isRow)
	})
	for _, row := range recent {
		e.Label, e.Claims, e.Sightings, found = e.Label+row.Label, append(e.Claims, row.Claims...), append(e.Sightings, row.Sightings...), true
	}
	return found, s.cursors.Err()
}

func gatherPart(e *run.Entry, c *run.Cursor, isRow bool) {
	body := c.Body()
	switch e.Label += c.Label; {
	case !e.Key.Fact:
		e.Sightings = body.Sightings(e.Sightings)
	case isRow:
		e.Claims = body.Entries(e.Claims)
	default:
		e.Claims = body.Claims(e.Claims)
	}
}

// size returns about how many claims a fact has.
func (s *snapshot) size(key run.Key) (claims int) {
	for _, i := range s.seek(key) {
		claims += claimsAt(s.cursors[i])
	}
	for _, row := range s.rowsAt(key) {
		claims += len(row.Claims)
	}
	return claims
}

// claimsAt returns about how many claims an entry has.
func claimsAt(c *run.Cursor) int {
	const claimBytes = 11
	return 1 + c.Size()/claimBytes
}

// pass ends the visit of the key that next gave, or of one before it.
func (s *snapshot) pass(key run.Key) {
	if !s.key.Is(&key) {
		return // none of the cursors or rows has it
	}
	s.leading.PassFound()
	for _, c := range s.following {
		if c.Found {
			c.Leave()
		}
	}
	s.recent, s.led, s.sought = s.recent[len(s.rowsAt(key)):], false, false
}

// at returns a snapshot for one key.
func (p *partition) at(key run.Key) (*snapshot, error) {
	return p.snapshot((*run.Run).Lookup, func() (rows []run.Row) {
		for _, t := range p.recent {
			if row := t.Get(key); row != nil {
				rows = append(rows, *row)
			}
		}
		return rows
	})
}

// entry fills e with all that is held of a key, and reports whether anything is.
func (p *partition) entry(e *run.Entry, key run.Key) (found bool, err error) {
	err = p.attempt(func() error {
		s, err := p.at(key)
		if err != nil {
			return err
		}
		defer s.close()
		found, err = s.gather(e, key)
		return err
	})
	return found && err == nil, err
}

// A walk visits the facts from a key on.
type walk struct {
	from     run.Key
	oneThing bool                       // it ends with the thing of that key
	leads    func(*layer) (bool, error) // facts that only other layers have are passed over
	logsOnly bool                       // no summary stands in
	places   bool                       // each thing's sightings come before its facts
}

// thingFrom returns the walk of one thing's facts, from an attribute on.
func thingFrom(thing, attribute string) walk {
	return walk{from: run.Key{Thing: thing, Attribute: attribute, Fact: true}, oneThing: true, leads: everyLayer}
}

// facts fills e with each fact of a walk once, until visit returns false.
func (p *partition) facts(e *run.Entry, w walk, visit func() bool) error {
	return p.keys(w, func(s *snapshot, key run.Key) (bool, error) {
		found, err := s.gather(e, key)
		return err != nil || !found || visit(), err
	})
}

// keys visits each fact of a walk, until visit wants no more. It visits one again only if that failed.
func (p *partition) keys(w walk, visit func(*snapshot, run.Key) (more bool, _ error)) error {
	cursor, among := (*run.Run).Scan, (*run.Table).Rows
	if w.oneThing {
		cursor, among = (*run.Run).Lookup, func(t *run.Table) iter.Seq[*run.Row] { return t.RowsOf(w.from.Thing) }
	}
	var last *run.Key
	return p.attempt(func() error {
		if last != nil {
			w.from = last.Next()
		}
		s, err := p.snapshot(cursor, func() []run.Row {
			return p.recentWhere(among, func(row *run.Row) bool { return row.Key.Compare(w.from) >= 0 })
		})
		if err != nil {
			return err
		}
		defer s.close()
		if w.logsOnly {
			s.dropOverlays()
		}
		if err := s.lead(w.from, w.leads); err != nil {
			return err
		}
		var visited run.Key
		for key, ok := s.next(); ok && (!w.oneThing || key.Thing == w.from.Thing); key, ok = s.next() {
			if key.Fact || w.places {
				if more, err := visit(s, key); err != nil || !more {
					return err
				}
				visited, last = key, &visited
			}
			s.pass(key)
		}
		return s.cursors.Err()
	})
}
