package picture

import (
	"cmp"
	"fmt"
	"slices"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/storage/run"
)

// A refreshPass goes once through the keys whose rows may be out of date, and writes a verdict run of those that are.
type refreshPass struct {
	edition *edition
	again   bool      // judge every fact, and fail with ErrWrong if a row that was up to date differs
	still   Stillness // or nil, if any recent snapshot will do

	partition   *partition
	from        *verdictSet
	shift       shift
	claims      *snapshot
	reached     run.Cursors // of the layers with claims that the shift touches
	verdictRuns run.Cursors
	workspace   *workspace
	writer      *run.Writer
	groups      groupFinder
	census      censusTaker
	rollup
	rework int // the claims judged, of facts that had verdicts

	moved    string         // the last thing whose place changed
	left     geometry.Place // by that thing
	hasMoved bool
	judged   int64
	lenders  *lenders // or nil
	borrowed int64
	was, now row

	// These are only for a Reckoning.
	unlinkedRows []run.Row
	unlinked     unlinkedDigests
}

func (h *refreshPass) everything() bool {
	return h.again || h.shift.all || h.shift.crossings || h.shift.skews
}

// chooseRecent runs under the partition's lock. A key that a layer leads to needs its recent rows too.
func (h *refreshPass) chooseRecent() []run.Row {
	p := h.partition
	all := h.everything() || h.shift.readsClaims() || h.shift.foreseen ||
		slices.ContainsFunc(p.layers, h.isNew) || slices.ContainsFunc(layersOf(p.overlays), h.isNew)
	rows := p.recentWhere((*run.Table).Rows, func(row *run.Row) bool { return all || row.Serial > h.from.Serial })
	if all || len(p.recent) < 2 {
		return rows
	}
	taken := map[*run.Row]bool{}
	for i := range len(rows) {
		for _, t := range p.recent {
			if other := t.Get(rows[i].Key); other != nil && other.Serial <= h.from.Serial && !taken[other] {
				taken[other], rows = true, append(rows, *other)
			}
		}
	}
	return rows
}

func (h *refreshPass) isNew(l *layer) bool { return l.Serial > h.from.Serial }

func (h *refreshPass) hear() error {
	err := h.claims.lead(run.Key{}, h.leads)
	if err != nil {
		return err
	}
	if len(h.claims.leading) == 0 {
		h.dropSpared()
	}
	err = h.visitMarked()
	for err == nil {
		key, ok := h.claims.next()
		// The change feed tells of every fact of a thing that has moved.
		if c := h.movedRow(); c != nil && (!ok || c.Key.Compare(key) < 0) {
			if key = c.Key; c.Size() > 0 {
				h.was.read(c)
				h.was.leave(h.left, h.Changes+1)
				h.emit(key, c.Label, &h.was, true)
			}
			h.verdictRuns.Pass(key)
			continue
		} else if !ok {
			break
		}
		if !h.passesOver(key) {
			err = h.hearKey(key)
		}
		h.claims.pass(key)
		h.verdictRuns.PassFound()
	}
	return cmp.Or(h.claims.cursors.Err(), h.verdictRuns.Err(), h.claims.leading.Err(), h.groups.memos.Close(), h.groups.links.Err(), err)
}

// leads reports whether a layer's keys are to be visited. Even a new layer may hold claims that
// have been judged: a checkpoint saves the verdicts on recent claims, which a restart then replays.
func (h *refreshPass) leads(l *layer) (bool, error) {
	reached, err := h.shift.reaches(l)
	if reached {
		h.reached = append(h.reached, h.claims.cursors[slices.Index(h.claims.layers, l)])
	}
	if !h.isNew(l) && !h.shift.all {
		return reached || h.everything(), err
	}
	if linked, _ := l.HasLinks(); linked { // its cursor meets any failure
		h.groups.links = append(h.groups.links, l.Scan())
	}
	return true, err
}

// hearKey gives a key a row with the label of its claims.
func (h *refreshPass) hearKey(key run.Key) error {
	old, label := unlessEmpty(h.verdictRuns.Find(key)), h.claims.label(key)
	if key.Fact {
		return h.hearFact(key, old, label)
	}
	return h.hearPlace(key, old, label)
}

// dropSpared leaves only the recent keys that are new or touched, so that a revocation
// of a source that never reported reads no page.
func (h *refreshPass) dropSpared() {
	if h.everything() || h.shift.foreseen || !h.shift.readsClaims() {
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

func (h *refreshPass) movedRow() *run.Cursor {
	if !h.hasMoved {
		return nil
	}
	c := h.verdictRuns.Least()
	if c == nil || c.Key.Thing != h.moved {
		return nil
	}
	return c
}

// current reports whether the row that a cursor is at still stands.
func (h *refreshPass) current(old *run.Cursor, key run.Key, label uint64, spansEras bool) (bool, error) {
	switch {
	case old == nil || old.Label != label || h.shift.all || h.shift.crossings && spansEras || h.shift.skews && !key.Fact:
		return false, nil
	case !h.shift.readsClaims():
		return true, nil
	}
	e := &h.workspace.entry
	e.Reset(key)
	recent := h.claims.parts(key, func(c *run.Cursor, isRow bool) {
		if slices.Contains(h.reached, c) {
			gatherPart(e, c, isRow)
		}
	})
	touched := h.shift.touches(e.Claims, e.Sightings) ||
		slices.ContainsFunc(recent, func(row run.Row) bool { return h.shift.touches(row.Claims, row.Sightings) })
	return !touched, h.claims.cursors.Err()
}

func (h *refreshPass) hearFact(key run.Key, old *run.Cursor, label uint64) error {
	if h.was.outcome = (outcome{}); old != nil {
		h.was.glance(old)
	} else if label == 0 { // only an overlay that does not count has it
		return nil
	}
	moved := h.hasMoved && key.Thing == h.moved
	current, err := h.current(old, key, label, h.was.marks&spansEras != 0)
	current = current && !h.changesNow(old)
	switch {
	case err != nil:
		return err
	case current && !h.again:
		if moved {
			h.was.read(old)
			h.was.leave(h.left, h.Changes+1)
			h.emit(key, label, &h.was, moved)
		}
		return nil
	}
	if !h.borrow(key, label) {
		if err = h.decide(key); err != nil {
			return err
		}
	}
	same := old != nil && old.Label == label
	if same {
		h.was.read(old)
		same = h.now.agrees(&h.was)
	}
	if current && !same {
		return fmt.Errorf("%w: the verdict on %.80q of %.80q", ErrWrong, key.Attribute, key.Thing)
	}
	if !same || moved || h.now.changesNext && !h.was.changesNext {
		if h.now.follow(&h.was, old, h.Changes+1); moved && old != nil {
			h.now.leave(h.left, h.Changes+1)
		}
		h.census.move(&h.Census, key, classAt(old, false), classOf(&h.now, false))
		h.emit(key, label, &h.now, h.replace() || moved)
	}
	return nil
}

// replace puts h.now in the place of h.was in the rollup, and reports whether that is news.
func (h *refreshPass) replace() bool {
	h.Totals, h.News = h.Totals.minus(h.was.totals()).Plus(h.now.totals()), h.News+h.now.told()-h.was.told()
	h.Spanning += int64(h.now.marks&spansEras)/spansEras - int64(h.was.marks&spansEras)/spansEras
	h.now.changed = h.was.changed
	return h.now.told() != h.was.told()
}

func (h *refreshPass) summon(key run.Key) summons {
	// What single writes have changed will be written to again. What only a merge has changed need not be.
	admit := len(h.claims.leading) == 0 || len(h.claims.rowsAt(key)) > 0
	return summons{key: key, policy: h.edition.policy, exact: true, admit: admit, whole: h.again}
}

// decide fills h.now from the claims.
func (h *refreshPass) decide(key run.Key) error {
	h.judged++
	err := h.partition.seat(h.workspace, h.claims, h.summon(key), func() {
		if h.was.news != 0 {
			h.rework += len(h.workspace.entry.Claims)
		}
		h.workspace.fill(&h.now, h.edition.policy)
	})
	return cmp.Or(err, h.tryNext(key))
}

func (h *refreshPass) emit(key run.Key, label uint64, r *row, isNews bool) {
	if isNews {
		h.Changes++
		r.changed = h.Changes
	}
	r.write(h.writer)
	h.writer.End(key, label)
}

func (h *refreshPass) hearPlace(key run.Key, old *run.Cursor, label uint64) error {
	current, err := h.current(old, key, label, false)
	if err != nil || current && !h.again {
		return err
	}
	was := choiceAt(old)
	call := h.summon(key)
	ranked, err := h.partition.busy(h.claims, call).choose(h.workspace, h.claims, call)
	if err != nil {
		return err
	}
	now := ranked.choice
	if current && now != was {
		return fmt.Errorf("%w: the place of %.80q", ErrWrong, key.Thing)
	}
	if before, after := was.hash(key.Thing), now.hash(key.Thing); before != after {
		h.News, h.moved, h.left, h.hasMoved = h.News+after-before, key.Thing, detached(was.shown), true
	}
	if old == nil || old.Label != label || now != was {
		now.write(h.writer)
		h.writer.End(key, label)
	}
	return nil
}
