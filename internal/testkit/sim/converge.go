package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
)

// promised is how long after healing the networks have to agree (P2).
const promised = 10 * time.Minute

// converge waits for every fault to heal and every outbox to empty. Then, with
// no further write, every store must come to hold everything and show one picture.
func (w *world) converge() {
	w.faults.Wait()
	w.note("converge")
	h, healed := w.history, time.Now()
	for _, n := range w.networks {
		for _, d := range n.devices {
			if err := w.await(time.Minute, d.flush); err != nil {
				h.broke("P5", "%s takes no writes after healing: %v; %v", n.name, err, n.ready())
			}
		}
	}
	if w.t.Failed() {
		return
	}
	if err := w.await(promised, func() error { return cmp.Or(w.agreed(), w.imported()) }); err != nil {
		h.broke("P2", "%s after healing, %v", promised, err)
		return
	}
	w.note("converged", "after", time.Since(healed))
	for _, n := range w.networks {
		w.mu.Lock()
		clear(n.troubled)
		w.mu.Unlock()
		for _, m := range n.allStores() {
			if err := n.audit(m); err != nil {
				h.broke("P5", "%s does not answer after healing: %v", m.name, err)
			}
		}
	}
	if w.summaries.Always {
		w.sleep(10 * time.Second) // for summaries to be compared with their records
	}
	records, err := w.networks[0].stamps(w.networks[0].allStores()[0])
	if err != nil {
		h.broke("P5", "no export after healing: %v", err)
	}
	h.checkOrder(records)
	h.checkImportPoints()
	h.checkPictures()
}

// agreed says how the stores still differ from the history, or from each other.
func (w *world) agreed() error {
	want, recallable := w.history.shareable(), w.history.recallable()
	var first *client.Status
	for _, n := range w.networks {
		if err := n.ready(); err != nil {
			return err
		}
		if err := n.giveUpDestroyed(); err != nil {
			return err
		}
		n.readTime(n.allStores()[0])
	}
	for _, n := range w.networks {
		for _, m := range n.allStores() {
			status, err := n.status(w.ctx, m)
			if err != nil {
				return fmt.Errorf("%s: %w", m.name, err)
			}
			if first == nil {
				first = status
			}
			made := maps.Clone(want)
			for origin, most := range recallable {
				made[origin] = min(max(status.Observations[origin], want[origin]-most), want[origin])
			}
			if !maps.Equal(status.Observations, made) {
				return fmt.Errorf("%s counts %v, and devices made %v, of which %v may be recalled", m.name, status.Observations, want, recallable)
			}
			if !showTheSame(status, first) || status.JointDigest == "" {
				return fmt.Errorf("%s has %+v, and the first store %+v", m.name, *status, *first)
			}
			for origin := range want {
				if point := status.Imports[origin]; origin != n.name && (point.AsOf == nil || point.Summary) {
					return fmt.Errorf("%s has imported from %s only %+v", m.name, origin, point)
				}
			}
		}
	}
	return nil
}

func showTheSame(a, b *client.Status) bool {
	return a.HoldingsDigest == b.HoldingsDigest && a.PolicyVersion == b.PolicyVersion && a.PictureDigest == b.PictureDigest && a.JointDigest == b.JointDigest
}

// imported says which store has yet to import everything itself. Its status does not
// show that, since a store may pass a read on to another.
func (w *world) imported() error {
	for _, n := range w.networks {
		for _, m := range n.allStores() {
			running := m.running()
			if running == nil {
				return fmt.Errorf("%s is not running", m.name)
			}
			for origin, point := range running.API.Links().Partners {
				if !w.history.savedAllBefore(origin, point.Import) {
					return fmt.Errorf("the import point of %s at %s is still %v", origin, m.name, point.AsOf)
				}
			}
		}
	}
	return nil
}

// savedAllBefore reports whether an import point is past a reading that its network took after its last save.
func (h *history) savedAllBefore(network string, point answer.Import) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	var last time.Duration
	for _, r := range h.reports {
		if r.network == network {
			last = max(last, r.saved)
		}
	}
	return point.AsOf != nil && slices.ContainsFunc(h.readings, func(r reading) bool {
		return r.era.Network == network && r.era.Era.Name() == point.Era && r.asked >= last &&
			!r.era.Era.Label(time.Duration(r.latest)*time.Millisecond).After(*point.AsOf)
	})
}

// audit reads everything from one store, which must by now hold all that may reach it.
func (n *network) audit(m *machine) error {
	w, h := n.w, n.w.history
	n.readTime(m)
	held := map[key]bool{}
	for _, thing := range w.things {
		seen, err := n.observations(w.ctx, thing, m)
		if err == nil {
			err = n.readFact(w.ctx, thing, m)
		}
		if err != nil {
			return err
		}
		maps.Copy(held, seen)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range h.reports {
		if !held[r.key] && !r.HomeOnly && (r.network == n.name || !h.mayBeRecalled(r)) {
			h.breach("P2", "%s counts everything, but its history lacks %v", m.name, r.key)
		}
	}
	return nil
}
