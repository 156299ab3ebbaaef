package sim

import (
	"time"

	"entente/internal/record"
	"entente/internal/timeline"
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
// provably later than something that truly came after it.
func (h *history) checkOrder(records []record.Record) {
	h.mu.Lock()
	defer h.mu.Unlock()
	// A reading's bounds hold at its two ends, so it is an instant known only roughly. A report's instant is exact.
	events := map[timeline.EraKey][]reading{}
	for _, r := range h.readings {
		events[r.era] = append(events[r.era], r)
	}
	for _, r := range records {
		made := h.byKey[key{r.Teller.Network, r.Teller.Source, r.Teller.Boot, r.Seq}]
		if made != nil {
			era := timeline.EraKey{Network: r.Teller.Network, Era: r.Stamp.Era}
			events[era] = append(events[era], reading{era,
				int64(r.Stamp.Earliest) * timeline.TickMS, int64(r.Stamp.Latest) * timeline.TickMS, made.made, made.made})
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
					// Eras may run a little fast, so a gap in one proves a little less in true time.
					gap := time.Duration(floor-x.latest) * time.Millisecond
					if h.tally.OrderedPairs++; y.told-x.asked < gap-gap/100 {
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
		for origin, asOf := range s.imports {
			after := h.surelyBefore(origin, asOf)
			if after > 0 {
				h.tally.ImportPoints++
			}
			if s.omits[origin] < after {
				h.breach("P5", "%s: the import point of %s is after true time %s, but something saved at %s is missing", s.what, origin, after, s.omits[origin])
			}
		}
	}
}

// surelyBefore returns a true time that came before a network's timeline showed
// label, or zero. A label does not name its era, so each that may have shown it counts.
func (h *history) surelyBefore(network string, label time.Time) time.Duration {
	before, newest := map[record.Era]time.Duration{}, map[record.Era]time.Time{}
	var last record.Era
	for _, r := range h.readings {
		if era := r.era.Era; r.era.Network == network && !label.Before(era.Label(0)) {
			shown := era.Label(time.Duration(r.latest) * time.Millisecond)
			if before[era] += 0; !shown.After(label) {
				before[era] = max(before[era], r.asked)
			}
			if shown.After(newest[era]) {
				newest[era] = shown
			}
			last = era
		}
	}
	least := before[last]
	for era, at := range before {
		// Readings are frequent, so an era cannot have run far past its last.
		if label.Before(newest[era].Add(30 * time.Second)) {
			least = min(least, at)
		}
	}
	return least
}
