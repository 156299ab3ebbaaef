package picture

import (
	"cmp"
	"slices"

	"example.org/entente/internal/storage/run"
)

// Settle brings up to date every verdict that was out of date when it was called.
func (p *Partition) Settle() {
	d, err := p.settle(p.edition(), false)
	if p.note(err); err == nil {
		release(d.sheets)
	}
}

// Behind reports whether more than single writes await judgement: a run, many records or a policy. It touches no disk.
func (p *Partition) Behind() bool {
	if !p.opened.Load() || p.backlog() >= p.picture.FewRecords {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.docket.edition < p.edition().number || lastSerial(p.allLayers()) > p.docket.Serial
}

// settle returns the verdicts on all that the logs held at the call, under an edition or a
// later one. The caller releases their sheets. With again, it judges every fact afresh.
func (p *partition) settle(e *edition, again bool) (d *docket, err error) {
	err = p.attempt(func() error {
		generation, err := p.catchUp()
		if err != nil {
			return err
		}
		if d = p.settled(generation, e); d != nil && !again {
			return nil
		} else if d != nil {
			release(d.sheets)
		}
		d, err = p.advance(generation, &hearing{edition: e, again: again})
		return err
	})
	return d, err
}

// advance holds a hearing on the partition's docket, under that docket's edition if it is the later, and installs the outcome.
func (p *partition) advance(generation uint64, h *hearing) (*docket, error) {
	defer p.settling.take()()
	p.mu.Lock()
	from := p.docket
	if from.edition > h.edition.number {
		h.edition = p.picture.edition.Load()
	}
	hold(from.sheets)
	p.mu.Unlock()
	d, err := p.judge(generation, from, h)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	p.unjudged, p.rework = 0, h.rework
	p.mu.Unlock()
	if d, err = p.tidied(d, p.picture.SmallRun); err != nil {
		return nil, err
	}
	return d, p.install(generation, d)
}

// A Stillness calls look at a moment when the logs take nothing in. The slow part of look's work belongs in prepare.
type Stillness func(prepare, look func()) error

// Totals settles the partition, and returns the totals of the verdicts on exactly what the logs held
// at the last look. That only takes a snapshot, so no write waits for a fact to be judged.
func (p *Partition) Totals(still Stillness) (t Totals) {
	e := p.edition()
	p.note(p.attempt(func() error {
		generation, err := p.catchUp()
		if err != nil {
			return err
		}
		d, err := p.advance(generation, &hearing{edition: e, still: still})
		if err == nil && d.edition > e.number {
			d, err = p.judge(generation, d, &hearing{edition: e, still: still})
		}
		if err == nil {
			t = d.Totals
			release(d.sheets)
		}
		return err
	}))
	return t
}

// snapshot gives a hearing its claims.
func (h *hearing) snapshot(generation uint64) (err error) {
	p := h.partition
	look := func() { h.claims, err = p.snapshotOf(generation, (*run.Run).Scan, h.chooseRecent) }
	if h.still == nil {
		look()
		return err
	}
	catchUp := func() { _, err = p.catchUp() }
	failure := h.still(catchUp, func() {
		if catchUp(); err == nil {
			look()
		}
	})
	if failure != nil && h.claims != nil {
		h.claims.close()
	}
	return cmp.Or(failure, err)
}

// settled returns the docket, held, if it needs no work.
func (p *partition) settled(generation uint64, e *edition) *docket {
	p.mu.Lock()
	defer p.mu.Unlock()
	if d := p.docket; d.Serial == p.serial && d.edition >= e.number && p.generation.Load() == generation {
		hold(d.sheets)
		return d
	}
	return nil
}

// install makes a docket the partition's. The caller has the turn to settle, and keeps
// its own hold on the sheets unless this fails.
func (p *partition) install(generation uint64, d *docket) error {
	p.mu.Lock()
	if p.generation.Load() != generation {
		p.mu.Unlock()
		release(d.sheets)
		return errReset
	}
	old := p.docket
	hold(d.sheets)
	p.docket = d
	p.unsaved = p.unsaved || slices.ContainsFunc(d.sheets, func(s *sheet) bool { return s.Saved() && !slices.Contains(old.sheets, s) })
	gone := p.takeGone(d)
	p.mu.Unlock()
	release(old.sheets)
	release(gone)
	return nil
}

// judge returns a docket brought up to date. It takes over the hold on the docket's sheets, even if it fails.
func (p *partition) judge(generation uint64, from *docket, h *hearing) (*docket, error) {
	h.writer, h.bench = writers.Take(), takeBench()
	defer writers.GiveBack(h.writer)
	defer benches.GiveBack(h.bench)
	h.partition, h.from, h.standing, h.shift = p, from, from.standing, shiftBetween(from.Stance, h.edition.stance)
	h.shift.crossings = h.shift.crossings && from.Spanning > 0
	h.sheets = cursorsOf(from.sheets)

	err := h.snapshot(generation)
	if err == nil {
		defer h.claims.close()
		err = h.hear()
	}
	p.picture.judged.Add(h.judged)
	if err != nil {
		h.writer.Close()
		release(from.sheets)
		return nil, err
	}
	h.Stance, h.Serial = h.edition.stance, h.claims.serial
	h.Overlaid = slices.ContainsFunc(h.claims.overlays, func(o overlay) bool { return o.use != hasGone })
	d := &docket{slices.Clip(from.sheets), h.edition.number, h.standing}
	if !h.writer.Empty() {
		d.sheets = append(d.sheets, &sheet{p.spill(h.writer.Finish(p.picture.dir)), extent{Serial: h.Serial, Changes: h.Changes}})
	}
	return d, nil
}
