package picture

import (
	"slices"

	"entente/internal/storage/run"
)

// Settle brings up to date every verdict that was out of date when it was called.
func (p *Partition) Settle() {
	p.Consult()
	d, err := p.settle(p.edition(), false)
	if p.note(err); err == nil {
		release(d.sheets)
	}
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
		defer p.settling.take()()
		p.mu.Lock()
		from, offer := p.docket, p.offer
		if p.offer = nil; from.edition > e.number {
			e = p.picture.edition.Load()
		}
		hold(from.sheets)
		p.mu.Unlock()
		h := &hearing{edition: e, again: again}
		if d, err = p.judge(generation, from, h, offer); err == nil {
			p.mu.Lock()
			if p.lastCost = h.cost; h.cost <= p.unjudged {
				p.lastCost = 0
			}
			p.unjudged = 0
			p.mu.Unlock()
			d, err = p.tidied(d, p.picture.SmallRun)
		}
		if err != nil {
			return err
		}
		return p.install(generation, d)
	})
	return d, err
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
func (p *partition) judge(generation uint64, from *docket, h *hearing, offer *Offer) (*docket, error) {
	h.writer, h.bench = writers.Take(), takeBench()
	defer writers.GiveBack(h.writer)
	defer benches.GiveBack(h.bench)
	h.partition, h.from, h.standing, h.shift = p, from, from.standing, shiftBetween(from.Stance, h.edition.stance)
	h.shift.crossings = h.shift.crossings && from.Spanning > 0
	h.sheets = cursorsOf(from.sheets)
	offered := p.openOffer(h, offer)

	var err error
	if h.claims, err = p.snapshotOf(generation, (*run.Run).Scan, h.chooseRecent); err == nil {
		defer h.claims.close()
		err = h.hear()
	}
	p.picture.judged.Add(h.judged)
	p.picture.adopted.Add(h.adopted)
	if err != nil {
		h.writer.Close()
		release(slices.Concat(from.sheets, offered))
		return nil, err
	}
	h.Stance, h.Serial, h.Adopted = h.edition.stance, h.claims.serial, h.Adopted && !h.again || len(offered) > 0
	h.Overlaid = slices.ContainsFunc(h.claims.overlays, func(o overlay) bool { return o.use != hasGone })
	for _, s := range offered {
		p.spill(s.Run)
		s.Serial = h.Serial
	}
	d := &docket{slices.Concat(from.sheets, offered), h.edition.number, h.standing}
	if !h.writer.Empty() {
		d.sheets = append(d.sheets, &sheet{p.spill(h.writer.Finish(p.picture.dir)), extent{Serial: h.Serial, Changes: h.Changes}})
	}
	return d, nil
}
