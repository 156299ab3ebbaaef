package picture

import (
	"slices"

	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A standIn is all that an origin's overlays are made from. They are made again if the partition is reset.
type standIn struct {
	bodies  []*summary.Rows // the oldest first
	beside  []byte          // a run, or nil
	overdue bool            // those records have been called so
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
		defer p.standInTurn.take()()
		if p.overlaid.Load() != generation {
			return errReset
		}
		s := p.standIns[origin]
		var c change
		if rows != nil {
			held := p.overlaysOf(origin, standsIn)
			defer release(held)
			l, from, err := p.withRows(origin, held, rows)
			if err != nil {
				return err
			}
			c = change{fresh: []overlay{{l, standsIn}}, covered: held[from:]}
			s.bodies = append(slices.Clip(s.bodies), rows)
		}
		if afresh || len(beside) > 0 {
			old := p.overlaysOf(origin, standsNext)
			defer release(old)
			if afresh {
				s.beside, s.overdue, c.gone = nil, false, old
			} else {
				c.covered = slices.Concat(c.covered, old)
			}
			s.beside = p.joinBeside(s.beside, beside)
			c.fresh = append(c.fresh, p.besideOverlay(origin, s.beside)...)
		}
		if err = p.swap(generation, c); err == nil {
			p.standIns[origin] = s
		}
		return err
	})
}

// Overdue says that the records beside an origin's rows have waited too long for their patch.
// Until it comes, each fact that they might change is queued. Call it again if there are more.
func (p *Partition) Overdue(origin string) error {
	return p.attempt(func() error {
		generation, err := p.catchUp()
		if err != nil {
			return err
		}
		defer p.standInTurn.take()()
		if p.overlaid.Load() != generation {
			return errReset
		}
		s := p.standIns[origin]
		if s.beside == nil {
			return nil
		}
		held := p.overlaysOf(origin, standsIn)
		defer release(held)
		l, err := p.overdueRows(origin, held, s.beside)
		if err == nil {
			err = p.swap(generation, change{fresh: []overlay{{l, standsIn}}})
		}
		if err == nil {
			s.overdue = true
			p.standIns[origin] = s
		}
		return err
	})
}

// overdueRows returns the layer that gives that notice to some rows.
func (p *partition) overdueRows(origin string, held []*layer, beside []byte) (*layer, error) {
	records := []*run.Run{p.picture.load(beside)}
	defer release(records)
	w := rowWriter{Writer: writers.Take(), held: scans(runsOf(held))}
	defer writers.GiveBack(w.Writer)
	err := w.markOverdue(records[0].Scan())
	return p.rowLayer(origin, w.Close(), err)
}

// Retire ends an origin's summary, in one step. Its facts are judged from the logs again.
func (p *Partition) Retire(origin string) {
	defer p.standInTurn.take()()
	delete(p.standIns, origin)
	generation := p.generation.Load()
	if gone := p.standingOverlays(origin); len(gone) > 0 {
		_ = p.swap(generation, change{gone: gone}) // a reset has taken them
		release(gone)
	}
}

// overlayAgain makes the overlays that a reset has taken.
func (p *partition) overlayAgain(generation uint64) error {
	if p.overlaid.Load() == generation {
		return nil
	}
	defer p.standInTurn.take()()
	if p.generation.Load() != generation {
		return errReset
	}
	if p.overlaid.Load() == generation {
		return nil
	}
	for origin, s := range p.standIns {
		if err := p.overlayAfresh(generation, origin, s); err != nil {
			return err
		}
	}
	p.overlaid.Store(generation)
	return nil
}

// overlayAfresh decodes all of an origin's bodies, in the place of the overlays that it has. The caller has the turn.
func (p *partition) overlayAfresh(generation uint64, origin string, s standIn) error {
	var layers []*layer
	for _, rows := range s.bodies {
		l, from, err := p.withRows(origin, layers, rows)
		if err != nil {
			release(layers)
			return err
		}
		release(layers[from:])
		layers = append(layers[:from], l)
	}
	if s.overdue {
		l, err := p.overdueRows(origin, layers, s.beside)
		if err != nil {
			release(layers)
			return err
		}
		layers = append(layers, l)
	}
	c := change{gone: p.standingOverlays(origin)}
	defer release(c.gone)
	for _, l := range layers {
		c.fresh = append(c.fresh, overlay{l, standsIn})
	}
	c.fresh = append(c.fresh, p.besideOverlay(origin, s.beside)...)
	return p.swap(generation, c)
}

func (p *partition) standingOverlays(origin string) []*layer {
	return slices.Concat(p.overlaysOf(origin, standsIn), p.overlaysOf(origin, standsNext))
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

// withRows returns the layer that adds a body to an origin's rows, and from which on it covers those held.
// The newest are taken into it while they are small or no larger, so that patches leave few.
func (p *partition) withRows(origin string, held []*layer, rows *summary.Rows) (_ *layer, from int, _ error) {
	from, size := len(held), 0
	if !rows.IsOutdated() {
		if l := p.expected(origin, rows); l != nil {
			return l, from, nil
		}
	}
	for from > 0 && held[from-1].Size() <= max(size, p.picture.SmallRun) {
		from, size = from-1, size+held[from-1].Size()
	}
	w := rowWriter{Writer: writers.Take(), held: scans(runsOf(held)), outdated: rows.IsOutdated()}
	defer writers.GiveBack(w.Writer)
	w.covered = w.held[from:]
	err := w.take(rows.Read())
	l, err := p.rowLayer(origin, w.Close(), err)
	return l, from, err
}

// rowLayer returns the layer of some rows, unless writing them failed.
func (p *partition) rowLayer(origin string, rows []byte, failed error) (*layer, error) {
	if failed != nil {
		return nil, failed
	}
	return &layer{p.spill(p.picture.load(rows)), contents{Origin: origin}}, nil
}
