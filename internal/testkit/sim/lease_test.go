package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

func TestCallsGoOnWithoutRelays(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		w.build(pair, shape{7, 3, 1})
		n := w.networks[0]
		d, relays := n.enrol(true), episode{world: w, network: n, store: n.stores[0]}.relays()
		if len(relays) != 3 {
			w.t.Fatalf("there are %d relays", len(relays))
		}
		w.sleep(2 * time.Second)
		for _, m := range relays {
			m.stop(w.random.IntN(2) == 0)
		}
		w.sleep(recovery)
		hasMajority := func(thing string) bool {
			return len(slices.DeleteFunc(n.replicas(thing), func(m *machine) bool { return slices.Contains(relays, m) })) >= 2
		}
		served := slices.DeleteFunc(slices.Clone(w.things), func(thing string) bool {
			return !hasMajority(thing) || !hasMajority(record.FoldThing(thing)) // which indexes an odd spelling
		})
		for i := range 10 {
			d.observe(status(served[i%len(served)], "open"))
			w.must(d.flush())
			n.fact(served[i%len(served)], "status")
			w.sleep(500 * time.Millisecond)
		}
		for _, m := range relays {
			m.start()
		}
		w.converge()
	})
}

func TestRelayedLeasesUnderFaults(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		w.build(oneOf(w.random, pair, pair, chain), shape{6 + w.random.IntN(3), 3, 1})
		n, stop := w.networks[0], w.load()
		n.suffer("revocation behind a cut", time.Second)
		for i := range 3 {
			// The revocation comes in the middle of the fault, or just after it.
			after := between(w.random, 0, 4*time.Second)
			w.faults.Go(func() {
				w.sleep(after)
				n.revoke(fmt.Sprint("revoked-", i), n.allStores())
			})
			if i == 2 && w.random.IntN(2) == 0 {
				n.rivalMaps()
			} else {
				n.suffer(oneOf(w.random, "kill the relays", "split", "isolate", "pause", "freeze", "lossy home", "wipe", "roll back", "old disk after a new one"), between(w.random, 0, 4*time.Second))
			}
		}
		stop()
		w.converge()
	})
}
