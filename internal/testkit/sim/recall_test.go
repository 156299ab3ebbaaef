package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memnet"
)

// A desk repeats a scout's reports before they come, and half of them then prove home-only. The repeats
// that were saved in the cut must never cross, and those that had crossed before it must stay in every network.
func TestEarlyRepeatsUnderFaults(t *testing.T) {
	eachSeed(t, "1-3", func(w *world) {
		const before, during = 4, 12
		r := w.random
		w.build(oneOf(r, pair, ring, chain), small)
		home := w.networks[0]
		desk, scout := home.enrol(true), home.enrol(true)
		var originals []client.Observation
		repeat := func() {
			o := status(oneOf(r, w.things...), "closed")
			originals = append(originals, o)
			originals[len(originals)-1].HomeOnly = len(originals)%2 == 0
			o.Repeats = &client.Reference{Network: home.name, Source: scout.claims.Name, Boot: scout.boot, Seq: uint64(len(originals))}
			desk.say(o)
		}
		for range before {
			repeat()
		}
		w.converge()
		w.cutLinks(memnet.Reset)
		for range during {
			repeat()
		}
		reading, stop := context.WithCancel(w.ctx)
		defer stop()
		reader := w.fork()
		w.work.Go(func() { home.browse(reading, reader) })
		for _, o := range originals {
			name := oneOf(r, "kill", "pause", "wipe", "power cut", "site power cut", "crash in a sync", "blackout on saved", "isolate", "lost replies", "restart on spoiled runs")
			w.inflict(faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })], home, between(r, 0, 3*time.Second))
			scout.observe(o)
			_ = scout.flush() // what fails stays in the outbox
			w.sleep(between(r, 0, time.Second))
		}
		w.faults.Wait()
		w.must(w.await(time.Minute, scout.flush))
		w.sleep(20 * time.Second) // for the recalls that a fault has cut short
		stop()
		w.cutLinks(memnet.Whole)
		w.converge()
		held := map[key]bool{}
		last := w.networks[len(w.networks)-1]
		for _, thing := range w.things {
			seen, err := last.observations(w.ctx, thing, last.allStores()...)
			w.must(err)
			for k := range seen {
				held[k] = true
			}
		}
		for i, o := range originals {
			if k := (key{home.name, desk.claims.Name, desk.boot, uint64(i + 1)}); held[k] != (i < before || !o.HomeOnly) {
				w.history.broke("P2", "%s has %v: %t, and its original is home-only: %t", last.name, k, held[k], o.HomeOnly)
			}
		}
	})
}
