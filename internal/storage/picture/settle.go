package picture

import (
	"cmp"
	"fmt"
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
		if d, err = p.judge(generation, from, &hearing{edition: e, again: again}, offer); err == nil {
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
	defer p.openOffer(h, offer)()

	var err error
	if h.claims, err = p.snapshotOf(generation, (*run.Run).Scan, h.chooseRecent); err == nil {
		defer h.claims.close()
		err = h.hear()
	}
	p.picture.judged.Add(h.judged)
	p.picture.adopted.Add(h.adopted)
	if err != nil {
		h.writer.Close()
		release(from.sheets)
		return nil, err
	}
	h.Stance, h.Serial, h.Adopted = h.edition.stance, h.claims.serial, h.Adopted && !h.again
	h.Overlaid = slices.ContainsFunc(h.claims.overlays, func(o overlay) bool { return o.use != hasGone })
	d := &docket{from.sheets, h.edition.number, h.standing}
	if !h.writer.Empty() {
		d.sheets = append(slices.Clip(d.sheets), &sheet{p.spill(h.writer.Finish(p.picture.dir)), extent{h.Serial, h.Changes}})
	}
	return d, nil
}

// A hearing goes once through the keys whose rows may be out of date, and writes a sheet of those that are.
type hearing struct {
	edition *edition
	again   bool // judge every fact, and fail with ErrWrong if a row that was up to date differs

	partition *partition
	from      *docket
	shift     shift
	claims    *snapshot
	sheets    run.Cursors
	offers    run.Cursors
	bench     *bench
	writer    *run.Writer
	standing

	moved                    string // the last thing whose place changed
	hasMoved                 bool
	sampled                  bool
	judged, adopted, offered int64
	was, now                 row
	theirs                   row
}

func (h *hearing) everything() bool { return h.again || h.shift.all || h.shift.crossings }

// chooseRecent runs under the partition's lock. A key that a layer leads to needs its recent rows too.
func (h *hearing) chooseRecent() []run.Row {
	p := h.partition
	all := h.everything() || h.shift.readsClaims() || slices.ContainsFunc(p.layers, h.isNew) || slices.ContainsFunc(layersOf(p.overlays), h.isNew)
	return p.recentWhere(func(row *run.Row) bool {
		if all || row.Serial > h.from.Serial {
			return true
		}
		for _, t := range p.recent {
			if other := t.Get(row.Key); other != nil && other.Serial > h.from.Serial {
				return true
			}
		}
		return false
	})
}

func (h *hearing) isNew(l *layer) bool { return l.Serial > h.from.Serial }

func (h *hearing) hear() error {
	err := h.claims.lead(run.Key{}, func(l *layer) (bool, error) {
		if h.everything() || h.isNew(l) {
			return true, nil
		}
		return h.shift.reaches(l)
	})
	if err != nil {
		return err
	}
	if len(h.claims.leading) == 0 {
		h.dropSpared()
	}
	for err == nil {
		key, ok := h.claims.next()
		// The change feed tells of every fact of a thing that has moved.
		if c := h.movedRow(); c != nil && (!ok || c.Key.Compare(key) < 0) {
			key = c.Key
			h.was.read(c)
			h.emit(key, c.Label, &h.was, true)
		} else if !ok {
			break
		} else if h.sheets.Seek(key); key.Fact {
			err = h.hearFact(key)
		} else {
			err = h.hearPlace(key)
		}
		h.claims.pass(key)
		h.sheets.Pass(key)
	}
	if h.offers.Err() != nil {
		err = errReset // nothing here is at fault, and the next try has no offer
	}
	return cmp.Or(h.claims.cursors.Err(), h.sheets.Err(), err)
}

// dropSpared leaves only the recent keys that are new or touched, so that a revocation
// of a source that never reported reads no page.
func (h *hearing) dropSpared() {
	if h.everything() || !h.shift.readsClaims() {
		return
	}
	due := map[run.Key]bool{}
	for _, row := range h.claims.recent {
		if row.Serial > h.from.Serial || h.shift.touches(row.Claims, row.Sightings) {
			due[row.Key] = true
		}
	}
	h.claims.recent = slices.DeleteFunc(h.claims.recent, func(row run.Row) bool { return !due[row.Key] })
}

func (h *hearing) movedRow() *run.Cursor {
	if !h.hasMoved {
		return nil
	}
	c := h.sheets.Least()
	if c == nil || c.Key.Thing != h.moved {
		return nil
	}
	return c
}

// current reports whether the row that a cursor is at still stands.
func (h *hearing) current(old *run.Cursor, key run.Key, label uint64, spansEras bool) (bool, error) {
	switch {
	case old == nil || old.Label != label || h.shift.all || h.shift.crossings && spansEras:
		return false, nil
	case !h.shift.readsClaims():
		return true, nil
	}
	e := &h.bench.entry
	_, err := h.claims.gather(e, key)
	return !h.shift.touches(e.Claims, e.Sightings), err
}

func (h *hearing) hearFact(key run.Key) error {
	label, old := h.claims.label(key), h.sheets.Last(key)
	if h.was.outcome = (outcome{}); old != nil {
		h.was.glance(old)
	} else if label == 0 {
		return nil // only an overlay that does not count has it
	}
	moved := h.hasMoved && key.Thing == h.moved
	current, err := h.current(old, key, label, h.was.marks&spansEras != 0)
	if err != nil || current && !h.again {
		if moved && err == nil {
			h.was.read(old)
			h.emit(key, label, &h.was, true)
		}
		return err
	}
	if label, err = h.decide(key, label); err != nil {
		return err
	}
	same := old != nil && old.Label == label
	if same {
		h.was.read(old)
		same = h.now.agrees(&h.was)
	}
	if current && !same {
		return fmt.Errorf("%w: the verdict on %.80q of %.80q", ErrWrong, key.Attribute, key.Thing)
	}
	if same && !moved {
		return nil
	}
	h.Totals, h.News = h.Totals.minus(h.was.totals()).Plus(h.now.totals()), h.News+h.now.news-h.was.news
	h.Spanning += int64(h.now.marks&spansEras)/spansEras - int64(h.was.marks&spansEras)/spansEras
	h.now.changed = h.was.changed
	h.emit(key, label, &h.now, moved || h.now.news != h.was.news)
	return nil
}

// Of the offers, and of the verdicts in those, one in sampleEvery is checked at once. Judging
// a few facts of every offer would cost a third as much as judging all, in tables of tellers.
const sampleEvery = 8

// decide fills h.now: from the offer if that judged the same records, and otherwise from
// the claims. It returns the label of those that the verdict rests on.
func (h *hearing) decide(key run.Key, label uint64) (_ uint64, err error) {
	var f *busy
	offered, policy := h.offer(key, label), h.edition.policy
	if offered != nil {
		if h.offered++; !h.sampled || h.offered%sampleEvery != 1 {
			h.adopted++
			h.now.read(offered)
			return label, nil
		}
	} else if !h.again {
		// A fact that a few writes have changed will be written to again. One in a merge need not be.
		f = h.partition.busy(h.claims, key, policy, len(h.claims.leading) == 0)
	}
	h.judged++
	if label, err = f.seat(h.bench, h.claims, key, policy, func() { h.bench.fill(&h.now, policy) }); err != nil || offered == nil {
		return label, err
	}
	if h.theirs.read(offered); !h.now.agrees(&h.theirs) {
		return 0, fmt.Errorf("%w: a replica's verdict on %.80q of %.80q", ErrWrong, key.Attribute, key.Thing)
	}
	return label, nil
}

func (h *hearing) offer(key run.Key, label uint64) *run.Cursor {
	h.offers.Seek(key)
	c := h.offers.Last(key)
	if c == nil || c.Label != label {
		return nil
	}
	h.Adopted = true
	return c
}

func (h *hearing) emit(key run.Key, label uint64, r *row, isNews bool) {
	if isNews {
		h.Changes++
		r.changed = h.Changes
	}
	r.write(h.writer)
	h.writer.End(key, label)
}

func (h *hearing) hearPlace(key run.Key) error {
	label, old := h.claims.label(key), h.sheets.Last(key)
	current, err := h.current(old, key, label, false)
	if err != nil || current && !h.again {
		return err
	}
	was, now := choiceAt(old), choiceAt(h.offer(key, label))
	if now == (choice{}) {
		if _, err := h.claims.gather(&h.bench.entry, key); err != nil {
			return err
		}
		now = choose(h.edition.policy, h.bench.entry.Sightings)
	}
	if current && now != was {
		return fmt.Errorf("%w: the place of %.80q", ErrWrong, key.Thing)
	}
	if old != nil && old.Label == label && now == was {
		return nil
	}
	if before, after := was.hash(key.Thing), now.hash(key.Thing); before != after {
		h.News, h.moved, h.hasMoved = h.News+after-before, key.Thing, true
	}
	now.write(h.writer)
	h.writer.End(key, label)
	return nil
}
