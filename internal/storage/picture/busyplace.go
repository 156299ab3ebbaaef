package picture

import (
	"slices"

	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A placeMemory is a busy thing's sightings up to a serial, of a generation.
//
// It holds nothing of an origin for which a summary's row stands in. That row, and the
// sightings beside it, are its guests: they are read for each use.
type placeMemory struct {
	policy             *verdict.Policy
	generation, serial uint64
	replaced           []string       // the origins that it leaves out
	taken              map[uint64]int // how much of each recent row, by its birth

	livePlace
}

// catchUp takes in what a snapshot has, which is no older.
func (m *placeMemory) catchUp(e *run.Entry, s *snapshot, call summons) error {
	var old, fresh int // bytes
	rows := s.parts(call.key, func(c *run.Cursor, _ bool) {
		if l := s.ownLayer(c); l != nil && l.Serial > m.serial {
			fresh += c.Size()
		} else if l != nil {
			old += c.Size()
		}
	})
	// A merged layer is fresh, and would bring a copy of everything.
	if m.policy != call.policy || m.generation != s.generation || !slices.Equal(m.replaced, s.replaced) || fresh > old {
		*m = placeMemory{policy: call.policy, generation: s.generation, replaced: slices.Clone(s.replaced)}
	}
	taken := make(map[uint64]int, len(rows))
	e.Reset(call.key)
	s.parts(call.key, func(c *run.Cursor, _ bool) {
		if l := s.ownLayer(c); l != nil && l.Serial > m.serial {
			e.Gather(run.Cursors{c})
		}
	})
	for i := range rows {
		row := &rows[i]
		e.Sightings, taken[row.Born] = append(e.Sightings, row.Sightings[m.taken[row.Born]:]...), len(row.Sightings)
	}
	if err := s.cursors.Err(); err != nil {
		return err
	}
	if m.serial, m.taken = s.serial, taken; !m.take(m.policy, e.Sightings) {
		*m = placeMemory{} // which admits anything
		return m.catchUp(e, s, call)
	}
	return nil
}

// chooseLive brings the memory up to a snapshot, and reports whether it can tell where the thing is.
func (f *busy) chooseLive(e *run.Entry, s *snapshot, call summons) (c rankedChoice, ok bool, _ error) {
	defer f.turn.take()()
	m := &f.place
	defer func() { f.bytes.Store(int64(m.bytes())) }()
	if m.generation < s.generation || m.generation == s.generation && m.serial <= s.serial {
		if err := m.catchUp(e, s, call); err != nil {
			return c, false, err
		}
	} else if call.exact || m.generation != s.generation || m.policy != call.policy {
		return c, false, nil
	}
	e.Reset(call.key)
	s.parts(call.key, func(c *run.Cursor, isRow bool) {
		if s.ownLayer(c) == nil {
			gatherPart(e, c, isRow)
		}
	})
	if err := s.cursors.Err(); err != nil || !slices.Equal(m.replaced, s.replaced) {
		return c, false, err
	}
	if c, ok = m.choose(call.policy, e.Sightings); !ok {
		*m = placeMemory{}
	}
	return c, ok, nil
}

// choose returns where the thing of a snapshot is. With a nil f it weighs every sighting.
func (f *busy) choose(b *workspace, s *snapshot, call summons) (rankedChoice, error) {
	e := &b.entry
	if f != nil {
		if c, chosen, err := f.chooseLive(e, s, call); chosen || err != nil {
			return c, err
		}
	}
	_, err := s.gather(e, call.key)
	c, _ := choose(call.policy, e.Sightings)
	return c, err
}
