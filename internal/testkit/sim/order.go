package sim

import (
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// readTime asks a store for its network's time, and notes how it orders eras.
func (n *network) readTime(m *machine) {
	running, h, asked := m.running(), n.w.history, n.w.now()
	if running == nil {
		return
	}
	now, err := running.Keeper.Now(n.w.ctx)
	order := running.Keeper.Order()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.orders[order.Digest()] = order
	if err == nil {
		h.readings = append(h.readings, reading{timeline.EraKey{Network: n.name, Era: now.Era}, now.Earliest, now.Latest, asked, n.w.now()})
	}
}

// checkOrder checks P7: under every order that a store has used, nothing is
// provably later by more than it truly was, give or take a healthy clock's drift.
func (h *history) checkOrder(records []record.Record) {
	h.mu.Lock()
	defer h.mu.Unlock()
	events := map[timeline.EraKey][]reading{}
	for _, r := range h.readings {
		events[r.era] = append(events[r.era], r)
	}
	for _, r := range records {
		made := h.byKey[key{r.Teller.Network, r.Teller.Source, r.Teller.Boot, r.Seq}]
		if made != nil {
			era := timeline.EraKey{Network: r.Teller.Network, Era: r.Stamp.Era}
			events[era] = append(events[era], reading{era,
				int64(r.Stamp.Start()) * timeline.TickMS, int64(r.Stamp.Latest) * timeline.TickMS, made.made.from, made.made.to})
		}
	}
	h.checkEras(events, nil, true)
	for _, order := range h.orders {
		h.checkEras(events, order, false)
	}
}

// checkEras checks the pairs of events within each era, or else those across eras.
func (h *history) checkEras(events map[timeline.EraKey][]reading, order *timeline.Order, within bool) {
	for from, later := range events {
		for to, earlier := range events {
			if (from == to) != within {
				continue
			}
			for _, y := range later {
				floor, related := order.Floor(from, y.earliest, to)
				if !related || y.earliest == record.NoEarliest*timeline.TickMS {
					continue
				}
				for _, x := range earlier {
					if floor <= x.latest {
						continue
					}
					gap, truly := time.Duration(floor-x.latest)*time.Millisecond, y.told-x.asked
					if h.tally.OrderedPairs++; truly < gap-gap/(1e6/timeline.DriftPPM) {
						h.breach("P7", "%+v is provably %s later than %+v, but truly %s", y, gap, x, y.told-x.asked)
						return
					}
				}
			}
		}
	}
}

// checkImportPoints checks that no answer lacked anything saved before the import point that it showed.
func (h *history) checkImportPoints() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.sightings {
		for _, p := range s.points {
			after, known := h.surelyBefore(p, s.at)
			if !known {
				continue // of an era too brief to have been seen
			}
			if h.tally.ImportPoints++; s.omits[p.origin] < after {
				h.breach("P5", "%s: the import point of %s is after true time %s, but something saved at %s is missing", s.what, p.origin, after, s.omits[p.origin])
			}
		}
	}
}

// A span is a stretch of true time.
type span struct{ from, to time.Duration }

// followEras notes when each era is in use, for as long as the world lasts.
func (w *world) followEras() {
	h := w.history
	h.mu.Lock()
	h.polled = w.now()
	h.mu.Unlock()
	var before []timeline.EraKey
	for w.sleep(100 * time.Millisecond) {
		var eras []timeline.EraKey
		for _, n := range w.networks {
			for _, m := range n.allStores() {
				if running := m.running(); running != nil {
					eras = append(eras, timeline.EraKey{Network: n.name, Era: running.Keeper.Stats().Era})
				}
			}
		}
		h.mu.Lock()
		for _, era := range append(before, eras...) {
			h.inUse(era)
		}
		h.polled = w.now()
		h.mu.Unlock()
		before = eras
	}
}

// inUse notes an era that is in use now, and was not at the last poll unless it is known. The caller holds h.mu.
func (h *history) inUse(era timeline.EraKey) {
	since := h.polled
	if in, known := h.eras[era]; known {
		since = in.from
	}
	h.eras[era] = span{since, h.w.now()}
}

// noteLastEra notes the era of a store that is about to stop. It may have begun since the
// last poll, and would otherwise seem to begin when the store starts again and reads it from its disk.
func (m *machine) noteLastEra() {
	if running := m.running(); running != nil && running.Keeper != nil {
		era, h := timeline.EraKey{Network: running.Store.Identity.Network, Era: running.Keeper.Stats().Era}, m.w.history
		h.mu.Lock()
		defer h.mu.Unlock()
		h.inUse(era)
	}
}

// surelyBefore returns a true time that came before a network's timeline showed
// a point, which it had by the true time seen.
func (h *history) surelyBefore(p point, seen time.Duration) (time.Duration, bool) {
	least := never
	for era, in := range h.eras {
		shown, other := p.label.Sub(era.Era.Label(0)), era.Network != p.origin || p.era != "" && p.era != era.Era.Name()
		if lasted := in.to - in.from; other || in.from > seen || shown < -time.Second || shown > lasted+lasted/100+5*time.Second {
			continue
		}
		before := in.from - time.Second
		for _, r := range h.readings {
			if r.era == era && r.latest <= shown.Milliseconds() {
				before = max(before, r.asked)
			}
		}
		least = min(least, before)
	}
	return least, least != never
}
