package picture

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A coldIndex is runs of the cold maps of a partition's larger facts. It only spares work: a
// layer that has no map is read whole. It never changes.
type coldIndex struct {
	runs []*run.Run // the oldest first; the last to have a fact counts
	coldScope
	epoch uint64 // rises when all maps so far become void, those of busy facts too
}

// A coldScope is what an index has been brought up to.
type coldScope struct {
	Terms  uint64   // see basis
	Layers []uint64 // the Sum of each
}

func (x *coldScope) covers(l *layer, e *edition) bool {
	return x.Terms == e.coldTerms && slices.Contains(x.Layers, l.Sum())
}

// voidCold forgets every cold map, and returns the runs to release. The caller holds the lock.
func (p *partition) voidCold() []*run.Run {
	old := p.cold
	p.cold = &coldIndex{epoch: old.epoch + 1}
	return old.runs
}

// mappedClaims returns the size of fact from which a cold map saves more than it costs.
func (l *Limits) mappedClaims() int { return l.BusyClaims / 16 }

// mapCold brings the cold index up to the layers. The caller has the turn to tend.
func (p *partition) mapCold(generation uint64) error {
	e := p.picture.edition.Load()
	s, err := p.snapshotOf(generation, (*run.Run).Scan, func() []run.Row { return nil })
	if err != nil {
		return err
	}
	defer s.close()
	s.dropOverlays()
	if err := s.lead(run.Key{}, func(l *layer) (bool, error) { return !s.cold.covers(l, e), nil }); err != nil || len(s.leading) == 0 {
		return err
	}
	index := &coldIndex{coldScope: coldScope{Terms: e.coldTerms}, epoch: s.cold.epoch}
	for _, l := range s.layers {
		index.Layers = append(index.Layers, l.Sum())
	}
	if len(s.following) > 0 {
		index.runs = hold(slices.Clone(s.cold.runs))
	}
	if index.runs, err = p.addColdRun(index.runs, func(w *coldWriter) error { return p.mapLeading(w, s, e) }); err == nil {
		index.runs, err = p.joinCold(index.runs, index.Layers)
	}
	if err != nil {
		release(index.runs)
		return err
	}
	p.mu.Lock()
	if err = errReset; p.generation.Load() == generation {
		p.unsaved = p.unsaved || !slices.Equal(index.runs, p.cold.runs)
		index, p.cold, err = p.cold, index, nil
	}
	p.mu.Unlock()
	release(index.runs)
	return err
}

// mapLeading writes the maps of the facts that a snapshot's leading layers have.
func (p *partition) mapLeading(w *coldWriter, s *snapshot, e *edition) error {
	b := takeWorkspace()
	defer workspaces.GiveBack(b)
	least := p.picture.mappedClaims()
	for key, ok := s.next(); ok; key, ok = s.next() {
		if key.Fact && s.size(key) >= least {
			maps := b.storedMaps(s, key)
			if work := s.workOf(key, e, maps); work.unmapped > least/4+work.live/16 {
				maps, err := b.mapCold(s, key, e, maps)
				if err != nil {
					return err
				}
				if s.size(key)-s.workOf(key, e, maps).total() >= least/2 {
					w.put(key, maps)
				}
			}
		}
		s.pass(key)
	}
	return s.err()
}

// addColdRun adds to some runs one of what write writes, unless that is nothing.
func (p *partition) addColdRun(runs []*run.Run, write func(*coldWriter) error) ([]*run.Run, error) {
	w := coldWriter{writers.Take(), map[uint32]*record.Teller{}}
	defer writers.GiveBack(w.Writer)
	if err := write(&w); err != nil || w.Empty() {
		w.Close()
		return runs, err
	}
	return append(runs, p.spill(w.Finish(p.picture.dir))), nil
}

// joinCold joins the newest runs while they are of about one size, and leaves out the maps of layers that have gone.
func (p *partition) joinCold(runs []*run.Run, layers []uint64) ([]*run.Run, error) {
	from := joinFrom(runs, p.mostMerged())
	if from >= len(runs)-1 {
		return runs, nil
	}
	defer release(runs[from:])
	return p.addColdRun(runs[:from:from], func(w *coldWriter) error {
		cursors := scans(runs[from:])
		cursors.Seek(run.Key{})
		var maps []coldMap
		for c := cursors.Least(); c != nil; c = cursors.After(c) {
			maps = readColdMaps(c, maps)
			kept := slices.DeleteFunc(slices.Clone(maps), func(m coldMap) bool { return !slices.Contains(layers, m.layer) })
			if cursors.Err() == nil && len(kept) > 0 {
				w.put(c.Key, kept)
			}
		}
		return cursors.Err()
	})
}

// storedMaps returns what the index has of a fact. They are valid until the next call.
func (b *workspace) storedMaps(s *snapshot, key run.Key) []coldMap {
	for _, r := range s.cold.runs[len(s.coldCursors):] {
		s.coldCursors = append(s.coldCursors, s.cursor(r))
	}
	c := s.coldCursors.Find(key)
	if c == nil {
		return nil
	}
	if b.cold.stored = readColdMaps(c, b.cold.stored); s.coldCursors.Err() != nil {
		return nil
	}
	return b.cold.stored
}

func (s *snapshot) err() error { return cmp.Or(s.cursors.Err(), s.coldCursors.Err()) }
