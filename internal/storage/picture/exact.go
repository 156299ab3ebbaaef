package picture

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A grouped thing's rows rest on other partitions, as those were at other moments. So the digest that goes with one moment's
// holdings takes nothing from such rows. It leaves out each thing under which a link has been stated, and judges twins alone.

// A Reckoning is what a partition's verdicts add up to, at a moment when its logs stood still.
type Reckoning struct {
	Totals            // of the rows, which for grouped things may be older
	Alone  record.Sum // of the verdicts that the things with no statement on a link have by themselves
	Linked bool       // the logs hold such a statement
}

// Reckon settles the partition on exactly what the logs held at the last look. That only takes a snapshot, so no write waits for a fact to be judged.
func (p *Partition) Reckon(still Stillness) (r Reckoning) {
	e := p.edition()
	p.note(p.attempt(func() error {
		generation, err := p.catchUp()
		if err != nil {
			return err
		}
		h := &refreshPass{edition: e, still: still}
		d, err := p.advance(generation, h)
		if err == nil && d.edition > e.number {
			h = &refreshPass{edition: e, still: still}
			d, err = p.judge(generation, d, h)
		}
		if err != nil {
			return err
		}
		defer release(d.verdictRuns)
		leftOver, err := d.leftOver()
		r = Reckoning{d.Totals, d.Totals.minus(d.Groups.Totals).minus(leftOver).Digest.Plus(h.unlinked.sum), d.Groups.Linked}
		return cmp.Or(err, p.unlessGroupsLost(generation, d))
	}))
	return r
}

// leftOver returns the totals of the rows that grouped things still have from when they were alone.
func (d *verdictSet) leftOver() (t Totals, _ error) {
	if d.Groups.Unjudged == 0 {
		return t, nil
	}
	memos, rows := d.memoCursors(), cursorsOf(d.verdictRuns)
	for thing := range asText(appendMemoed(nil, memos, func(m *storedMemo) bool { return !m.judged })).each {
		eachEntryOf(rows, thing, func(c *run.Cursor) {
			if c.Key.Fact && c.Size() > 0 && !record.IsLink(c.Key.Attribute) {
				var r row
				r.glance(c)
				t = t.Plus(r.totals())
			}
		})
	}
	return t, cmp.Or(memos.Err(), rows.Err())
}

// MayHaveGroups is View.HasGroups for all that the partition has taken in, but judges nothing.
func (p *Partition) MayHaveGroups() bool {
	p.open()
	p.mu.Lock()
	d, layers := p.verdictSet, hold(p.allLayers())
	some := d.Groups.Some || d.Serial < p.serial &&
		p.recentWhere((*run.Table).Rows, func(row *run.Row) bool { return row.Serial > d.Serial && record.IsLink(row.Key.Attribute) }) != nil
	p.mu.Unlock()
	defer release(layers)
	return some || slices.ContainsFunc(layers, func(l *layer) bool {
		linked, err := l.HasLinks()
		return linked || err != nil // whoever judges them meets the failure
	})
}

// noteLink takes in that the key in hand is a statement's. One that only a summary has may go again.
func (h *refreshPass) noteLink(key run.Key) {
	if s := h.claims; !h.Groups.Linked {
		h.Groups.Linked = len(s.rowsAt(key)) > 0 || slices.ContainsFunc(s.seek(key), func(i int) bool { return i < len(s.layers)-len(s.overlays) })
	}
}

// noteUnlinked lists a grouped thing that has no statement of its own.
func (g *groupRollup) noteUnlinked(m *Packed) {
	if m.links() > 0 {
		return
	}
	if at, listed := slices.BinarySearch(g.Unlinked, m.Thing); !listed {
		g.Unlinked = slices.Concat(g.Unlinked[:at], []string{strings.Clone(m.Thing)}, g.Unlinked[at:])
	}
}

// unlinkedDigests are those that the things of groupRollup.Unlinked have alone. They never change once they are whole.
type unlinkedDigests struct {
	generation, edition, serial uint64
	overlaid                    bool
	of                          map[string]record.Sum
	sum                         record.Sum
}

// chooseUnlinked returns the recent rows of those things. It runs under the partition's lock.
func (h *refreshPass) chooseUnlinked() []run.Row {
	things := h.from.Groups.Unlinked
	if len(things) == 0 {
		return nil
	}
	return h.partition.recentWhere((*run.Table).Rows, func(row *run.Row) bool {
		_, listed := slices.BinarySearch(things, row.Key.Thing)
		return listed
	})
}

// judgeUnlinked gives the pass their digests. It judges only those that have had a claim since the last time, if it can tell.
func (h *refreshPass) judgeUnlinked(recent []run.Row) error {
	things, s := h.from.Groups.Unlinked, h.claims.again(recent)
	if len(things) == 0 {
		return nil
	}
	now := &unlinkedDigests{generation: s.generation, edition: h.edition.number, serial: s.serial, overlaid: len(s.overlays) > 0, of: make(map[string]record.Sum, len(things))}
	var known map[string]record.Sum
	touched := map[string]bool{}
	if was := h.partition.unlinked.Load(); was != nil && was.generation == now.generation && was.edition == now.edition && was.serial <= now.serial &&
		!was.overlaid && !now.overlaid && lastSerial(s.layers) <= was.serial {
		known = was.of
		for _, row := range recent {
			touched[row.Key.Thing] = touched[row.Key.Thing] || row.Serial > was.serial
		}
	}
	w := thingWalk{snapshot: s}
	for _, w.thing = range things {
		sum, ok := known[w.thing]
		if !ok || touched[w.thing] {
			var err error
			if sum, err = h.digestAlone(&w); err != nil {
				return err
			}
		}
		now.of[w.thing], now.sum = sum, now.sum.Plus(sum)
	}
	h.unlinked = *now
	h.partition.unlinked.Store(now)
	return nil
}

// digestAlone returns that of the thing in hand, or zero if a link has been stated under it.
func (h *refreshPass) digestAlone(w *thingWalk) (sum record.Sum, err error) {
	if w.leading == nil {
		err = w.lead(run.Key{Thing: w.thing}, everyLayer)
	}
	linked := false
	for key := range w.keys {
		switch {
		case err != nil || !key.Fact || w.label(key) == 0:
		case record.IsLink(key.Attribute):
			linked = true
		default:
			err = h.partition.seat(h.workspace, w.snapshot, summons{key: key, policy: h.edition.policy, exact: true}, func() { h.workspace.fill(&h.now, h.edition.policy) })
			sum = sum.Plus(h.now.totals().Digest)
		}
	}
	if linked {
		sum = record.Sum{}
	}
	return sum, cmp.Or(err, w.cursors.Err())
}

// again returns a snapshot of the same moment, at its beginning, with other recent rows. It is valid until the first is closed.
func (s *snapshot) again(recent []run.Row) *snapshot {
	other := &snapshot{layers: s.layers, overlays: s.overlays, recent: recent, serial: s.serial, generation: s.generation, cold: s.cold, cursor: s.cursor}
	other.begin()
	return other
}
