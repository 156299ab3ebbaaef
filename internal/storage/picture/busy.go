package picture

import (
	"slices"

	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A busy key, of a fact or of a thing's place, is kept in memory. Each use then costs what has
// come since the last, and what is still live, however long its history.
//
// It holds nothing of an origin for which a summary's row stands in. That row, and the
// claims beside it, are its guests: they are read for each use.
type busy struct {
	turn turn // guards memory, and is not held while a fact is judged
	memory
	berth // guarded by the crowd
}

// A memory is all of a key up to a serial, of a generation.
type memory struct {
	policy             *verdict.Policy
	generation, serial uint64
	replaced           []string       // the origins that it leaves out
	taken              map[uint64]int // how much of each recent row, by its birth

	fact  liveFact
	place livePlace
}

// A summons calls a key to a bench.
type summons struct {
	key    run.Key
	policy *verdict.Policy
	listed int  // how many of a fact's first inputs will be shown
	exact  bool // nothing may count that came after the snapshot
	admit  bool // it may become busy
}

// busy returns the busy key that can answer a summons, or nil.
func (p *partition) busy(s *snapshot, call summons) *busy {
	size := s.size(call.key)
	if size < p.picture.BusyClaims || call.policy != p.picture.Policy() {
		return nil
	}
	return p.picture.crowd.find(call.key, size, call.admit)
}

// ownLayer returns the layer of a cursor, or nil if that is a summary's.
func (s *snapshot) ownLayer(c *run.Cursor) *layer {
	if i := slices.Index(s.cursors[:len(s.cursors)-len(s.overlays)], c); i >= 0 {
		return s.layers[i]
	}
	return nil
}

// catchUp takes in what a snapshot has, which is no older.
func (m *memory) catchUp(b *bench, s *snapshot, call summons) error {
	var old, fresh int // bytes
	rows := s.parts(call.key, func(c *run.Cursor, _ bool) {
		if l := s.ownLayer(c); l != nil && l.Serial > m.serial {
			fresh += c.Size()
		} else if l != nil {
			old += c.Size()
		}
	})
	// A merged layer is fresh, and would bring a copy of everything.
	if m.policy != call.policy || m.generation != s.generation || !slices.Equal(m.replaced, s.replaced) || fresh > old || m.fact.wasteful() {
		*m = memory{policy: call.policy, generation: s.generation, replaced: slices.Clone(s.replaced)}
	}
	e, taken := &b.entry, make(map[uint64]int, len(rows))
	e.Reset(call.key)
	s.parts(call.key, func(c *run.Cursor, _ bool) {
		if l := s.ownLayer(c); l != nil && l.Serial > m.serial {
			e.Gather(run.Cursors{c})
		}
	})
	for i := range rows {
		row := &rows[i]
		if from := m.taken[row.Born]; call.key.Fact {
			e.Claims = append(e.Claims, row.Claims[from:]...)
		} else {
			e.Sightings = append(e.Sightings, row.Sightings[from:]...)
		}
		taken[row.Born] = len(row.Claims) + len(row.Sightings)
	}
	if err := s.cursors.Err(); err != nil {
		return err
	}
	if m.serial, m.taken = s.serial, taken; call.key.Fact {
		m.fact.take(b, m.policy, fresh == 0, len(m.replaced) > 0)
	} else if !m.place.take(m.policy, e.Sightings) {
		*m = memory{} // which admits anything
		return m.catchUp(b, s, call)
	}
	return nil
}

// with brings the memory up to a snapshot, puts the key's guests on a bench, and calls use while it has the turn.
// It reports whether it could, and use was content.
func (f *busy) with(b *bench, s *snapshot, call summons, use func() bool) (bool, error) {
	defer f.turn.take()()
	defer func() {
		f.bytes.Store(int64(f.fact.bytes() + f.place.bytes()))
		f.warm.Store(int64(len(b.entry.Claims)))
	}()
	if f.generation < s.generation || f.generation == s.generation && f.serial <= s.serial {
		if err := f.catchUp(b, s, call); err != nil {
			return false, err
		}
	} else if call.exact || f.generation != s.generation || f.policy != call.policy {
		return false, nil
	}
	b.entry.Reset(call.key)
	s.parts(call.key, func(c *run.Cursor, isRow bool) {
		if s.ownLayer(c) == nil {
			gatherPart(&b.entry, c, isRow)
		}
	})
	err := s.cursors.Err()
	return err == nil && slices.Equal(f.replaced, s.replaced) && use(), err
}

func (f *busy) forget() {
	defer f.turn.take()()
	f.memory = memory{}
}

// seat puts a fact of a snapshot on a bench and calls use, perhaps twice. With a nil f that is the whole fact.
func (f *busy) seat(b *bench, s *snapshot, call summons, use func()) error {
	e := &b.entry
	if f != nil {
		seated, err := f.with(b, s, call, func() bool {
			f.fact.meet(e.Claims)
			e.Claims = append(e.Claims, f.fact.warm...)
			// What a ruling names must be asked of a row's origin unless it is held, and it may be frozen or spent.
			if len(f.replaced) > 0 && slices.ContainsFunc(e.Claims, func(c run.Claim) bool { return c.Lineage == verdict.Ruling }) {
				return false
			}
			f.fact.cold.sumUp(&b.cold, call.listed)
			return true
		})
		if b.receded = false; seated {
			use()
		}
		if b.cold.clear(); err != nil || seated && !b.receded {
			return err
		} else if seated {
			f.forget()
		}
	}
	_, err := s.gather(e, call.key)
	if err == nil {
		use()
	}
	return err
}

// choose returns where the thing of a snapshot is. With a nil f it weighs every sighting.
func (f *busy) choose(b *bench, s *snapshot, call summons) (c choice, _ error) {
	e := &b.entry
	if f != nil {
		chosen, err := f.with(b, s, call, func() (ok bool) {
			if c, ok = f.place.choose(call.policy, e.Sightings); !ok {
				f.memory = memory{}
			}
			return ok
		})
		if chosen || err != nil {
			return c, err
		}
	}
	_, err := s.gather(e, call.key)
	c, _ = choose(call.policy, e.Sightings)
	return c, err
}
