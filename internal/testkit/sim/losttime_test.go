package sim

import (
	"maps"
	"testing"
	"time"

	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/testkit/memnet"
)

// A hypervisor saves most of a network's stores in a cut, for longer than a road stays fresh. Their clocks are set afterwards.
func TestStoresThatWereFrozenTogetherGiveNoOldAllClear(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		ours, theirs := a.devices[0], b.devices[0]
		w.things = append(w.things, "road/ours", "road/theirs")
		ours.say(status("road/ours", "open"))
		theirs.say(status("road/theirs", "open"))
		w.converge()
		w.cutLinks(memnet.Reset)

		frozen, lost := a.stores[w.random.IntN(2):], between(w.random, 13*time.Hour, 30*time.Hour)
		well := a.trouble(a.allStores()...)
		for _, m := range frozen {
			m.clock.freeze()
		}
		w.advance(lost)
		for _, m := range frozen {
			m.clock.thaw()
			m.clock.step(lost)
		}
		w.sleep(recovery)
		well()
		for _, thing := range []string{"road/ours", "road/theirs"} {
			if fact := a.fact(thing, "status"); fact.Clear || !fact.Overdue {
				w.history.mu.Lock()
				w.history.breach("P7", "%v after its last report, %s is %+v", lost, thing, fact)
				w.history.mu.Unlock()
			}
		}
		w.advance(ageSlack) // a report counts from the start of its grain
		ours.say(status("road/ours", "open"))
		if fact := a.fact("road/ours", "status"); !fact.Clear {
			w.t.Errorf("a new report leaves the road %+v", fact)
		}

		// Most clocks stood still, so P7 holds only under the orders that have heard of it.
		a.readTime(a.stores[0])
		w.cutLinks(memnet.Whole)
		w.sleep(recovery)
		w.history.mu.Lock()
		defer w.history.mu.Unlock()
		maps.DeleteFunc(w.history.orders, func(_ [32]byte, o *timeline.Order) bool { return len(o.LostTimes()) == 0 })
	})
}
