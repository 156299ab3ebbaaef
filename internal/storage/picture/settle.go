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
		release(d.verdictRuns)
	}
}

// Behind reports whether more than single writes await judgement: a run, many records or a policy. It touches no disk.
func (p *Partition) Behind() bool {
	if !p.opened.Load() || p.backlog() >= p.picture.FewRecords {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.verdictSet.edition < p.edition().number || lastSerial(p.allLayers()) > p.verdictSet.Serial
}

// settle returns the verdicts on all that the logs held at the call, under an edition or a
// later one. The caller releases their verdict runs. With again, it judges every fact afresh.
func (p *partition) settle(e *edition, again bool) (d *verdictSet, err error) {
	err = p.attempt(func() error {
		generation, err := p.catchUp()
		if err != nil {
			return err
		}
		if d = p.settled(generation, e); d != nil && !again {
			return nil
		} else if d != nil {
			release(d.verdictRuns)
		}
		d, err = p.advance(generation, &refreshPass{edition: e, again: again})
		return err
	})
	return d, err
}

// advance makes a refresh pass over the partition's verdict set, under that verdict set's edition if it is the later, and installs the outcome.
func (p *partition) advance(generation uint64, h *refreshPass) (*verdictSet, error) {
	defer p.settling.take()()
	p.mu.Lock()
	from := p.verdictSet
	if from.edition > h.edition.number {
		h.edition = p.picture.edition.Load()
	}
	hold(from.verdictRuns)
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
	return d, p.install(generation, d, nil)
}

// A Stillness calls look at a moment when the logs take nothing in. The slow part of look's work belongs in prepare.
type Stillness func(prepare, look func()) error

// snapshot gives a refresh pass its claims.
func (h *refreshPass) snapshot(generation uint64) (err error) {
	p := h.partition
	if h.still == nil {
		h.claims, err = p.snapshotOf(generation, (*run.Run).Scan, h.chooseRecent)
		return err
	}
	choose := func() []run.Row {
		h.unlinkedRows = h.chooseUnlinked()
		return h.chooseRecent()
	}
	catchUp := func() { _, err = p.catchUp() }
	failure := h.still(catchUp, func() {
		if catchUp(); err == nil {
			h.claims, err = p.snapshotOf(generation, (*run.Run).Scan, choose)
		}
	})
	if failure != nil && h.claims != nil {
		h.claims.close()
	}
	return cmp.Or(failure, err)
}

// settled returns the verdict set, held, if it needs no work.
func (p *partition) settled(generation uint64, e *edition) *verdictSet {
	p.mu.Lock()
	defer p.mu.Unlock()
	if d := p.verdictSet; d.Serial == p.serial && d.edition >= e.number && p.generation.Load() == generation {
		hold(d.verdictRuns)
		return d
	}
	return nil
}

// install makes a verdict set the partition's. The caller has the turn to settle, and keeps
// its own hold on the verdict runs unless this fails. Any guests are swapped with the partition's.
func (p *partition) install(generation uint64, d *verdictSet, guests *guestRuns) error {
	p.mu.Lock()
	if p.generation.Load() != generation {
		p.mu.Unlock()
		release(d.verdictRuns)
		return errReset
	}
	old := p.verdictSet
	hold(d.verdictRuns)
	p.verdictSet = d
	p.unsaved = p.unsaved || slices.ContainsFunc(d.verdictRuns, func(s *verdictRun) bool { return s.Saved() && !slices.Contains(old.verdictRuns, s) })
	if guests != nil {
		p.unsaved = p.unsaved || guests.savedBeyond(p.guests)
		p.guests, *guests = *guests, p.guests
	}
	gone := p.takeGone(d)
	p.mu.Unlock()
	release(old.verdictRuns)
	release(gone)
	return nil
}

// judge returns a verdict set brought up to date. It takes over the hold on the verdict set's verdict runs, even if it fails.
func (p *partition) judge(generation uint64, from *verdictSet, h *refreshPass) (*verdictSet, error) {
	h.writer, h.workspace = writers.Take(), takeWorkspace()
	defer writers.GiveBack(h.writer)
	defer workspaces.GiveBack(h.workspace)
	h.partition, h.from, h.rollup, h.shift = p, from, from.rollup, shiftOfRows(from.Fingerprint, h.edition.fingerprint)
	h.shift.crossings = h.shift.crossings && from.Spanning > 0
	h.verdictRuns, h.groups.memos = cursorsOf(from.verdictRuns), sweeps(withMemos(from.verdictRuns, from.Groups.Some))

	err := h.snapshot(generation)
	if err == nil {
		defer h.claims.close()
		if err = h.hear(); err == nil && h.still != nil {
			err = h.judgeUnlinked(h.unlinkedRows)
		}
	}
	p.picture.judged.Add(h.judged)
	if err != nil {
		h.writer.Close()
		release(from.verdictRuns)
		return nil, err
	}
	h.Fingerprint, h.Serial = h.edition.fingerprint, h.claims.serial
	h.Groups.Agendas[Claims].Due = h.Groups.Agendas[Claims].Due.with(h.groups.due)
	h.Overlaid = slices.ContainsFunc(h.claims.overlays, func(o overlay) bool { return o.use != hasGone })
	return p.extended(&verdictSet{from.verdictRuns, h.edition.number, h.rollup}, h.writer)
}
