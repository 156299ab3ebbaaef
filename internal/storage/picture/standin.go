package picture

import (
	"slices"

	"entente/internal/format/summary"
	"entente/internal/record"
	"entente/internal/storage/run"
)

// A standIn is all that an origin's overlays are made from. They are made again if the partition is reset.
type standIn struct {
	bodies []*summary.Rows // the oldest first
	beside []byte          // a run, or nil
}

// StandIn takes the next body of an origin's summary, or nil, and some of its records that lie beyond
// that, in one step. With afresh it forgets the records that it was given before.
//
// A fact that has a row is judged from it, and from those records, in place of all that the logs hold of
// the origin. A later row replaces or patches an earlier. After an error, nothing has changed.
func (p *Partition) StandIn(origin string, rows *summary.Rows, beside []record.Record, afresh bool) error {
	return p.attempt(func() error {
		generation, err := p.catchUp()
		if err != nil {
			return err
		}
		defer p.standing.take()()
		if p.overlaid.Load() != generation {
			return errReset
		}
		s := p.standIns[origin]
		c, err := p.withRows(origin, rows)
		if err != nil {
			return err
		}
		if rows != nil {
			s.bodies = append(slices.Clip(s.bodies), rows)
		}
		if afresh || len(beside) > 0 {
			if afresh {
				s.beside = nil
			}
			s.beside, c.gone = p.joinBeside(s.beside, beside), p.overlaysOf(origin, standsNext)
			defer release(c.gone)
			c.fresh = append(c.fresh, p.besideOverlay(origin, s.beside)...)
		}
		if err = p.swap(generation, c); err == nil {
			p.standIns[origin] = s
		}
		return err
	})
}

// Retire ends an origin's summary, in one step. Its facts are judged from the logs again.
func (p *Partition) Retire(origin string) {
	defer p.standing.take()()
	delete(p.standIns, origin)
	generation := p.generation.Load()
	if gone := slices.Concat(p.overlaysOf(origin, standsIn), p.overlaysOf(origin, standsNext)); len(gone) > 0 {
		_ = p.swap(generation, change{gone: gone}) // a reset has taken them
		release(gone)
	}
}

// overlayAgain makes the overlays that a reset has taken.
func (p *partition) overlayAgain(generation uint64) error {
	if p.overlaid.Load() == generation {
		return nil
	}
	defer p.standing.take()()
	if p.generation.Load() != generation {
		return errReset
	}
	if p.overlaid.Load() == generation {
		return nil
	}
	for origin, s := range p.standIns {
		for _, rows := range s.bodies {
			c, err := p.withRows(origin, rows)
			if err == nil {
				err = p.swap(generation, c)
			}
			if err != nil {
				p.reset(generation) // or the next try would patch what this one has made
				return err
			}
		}
		if err := p.swap(generation, change{fresh: p.besideOverlay(origin, s.beside)}); err != nil {
			return err
		}
	}
	p.overlaid.Store(generation)
	return nil
}

func (p *partition) besideOverlay(origin string, beside []byte) []overlay {
	if beside == nil {
		return nil
	}
	return []overlay{{&layer{p.picture.load(beside), contents{Origin: origin}}, standsNext}}
}

// joinBeside adds records to a run that is in memory, and so cannot be damaged.
func (p *partition) joinBeside(held []byte, records []record.Record) []byte {
	if len(records) == 0 {
		return held
	}
	var t run.Table
	addThings(&t, records, 0)
	b := builders.Take()
	defer builders.GiveBack(b)
	if b.PutTable(&t); held != nil {
		runs := []*run.Run{p.picture.load(held), p.picture.load(b.Close())}
		defer release(runs)
		_ = b.Merge(runs)
	}
	return b.Close()
}

// withRows returns the change that adds a body to an origin's rows. The newest overlays are
// taken into it while they are small or no larger, so that patches leave few.
func (p *partition) withRows(origin string, rows *summary.Rows) (c change, _ error) {
	if rows == nil {
		return c, nil
	}
	held := p.overlaysOf(origin, standsIn)
	defer release(held)
	from, size := len(held), 0
	for from > 0 && held[from-1].Size() <= max(size, p.picture.SmallRun) {
		from, size = from-1, size+held[from-1].Size()
	}
	w := rowWriter{Writer: writers.Take()}
	defer writers.GiveBack(w.Writer)
	for _, l := range held {
		w.held = append(w.held, l.Scan())
	}
	w.covered = w.held[from:]
	err := w.take(rows)
	if b := w.Close(); err == nil {
		c = change{fresh: []overlay{{&layer{p.spill(p.picture.load(b)), contents{Origin: origin}}, standsIn}}, covered: held[from:]}
	}
	return c, err
}
