package sim

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
)

// A closure lies at the end of a long outbox, behind an earlier report on its fact. Whatever befalls the stores, both must be saved before the rest.
func TestAWarningLeavesALongOutboxFirst(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		r, h, d := w.random, w.history, a.devices[0]
		for round := range 2 {
			bridge, backlog := fmt.Sprint("bridge/of-round-", round), make([]client.Observation, 200)
			w.things = append(w.things, bridge)
			for i := range backlog {
				backlog[i] = status(w.things[1], "open")
			}
			backlog[r.IntN(len(backlog))] = status(bridge, "open")
			d.observe(append(backlog, status(bridge, "closed"))...)
			h.mu.Lock()
			told := h.reports[len(h.reports)-len(backlog)-1:]
			h.mu.Unlock()
			if round > 0 { // by now the device has the treaty, from which it knows a warning
				w.inflict(oneOf(r, faults...), a, between(r, 0, 4*time.Second))
			}
			w.must(w.await(time.Minute, d.flush))
			w.faults.Wait()
			h.mu.Lock()
			closure := told[len(backlog)]
			for _, other := range told {
				if (other.Thing == bridge) != (other.saved <= closure.saved) {
					h.breach("P5", "the closure was saved at %s, and %v on %q at %s", closure.saved, other.key, other.Thing, other.saved)
				}
			}
			h.mu.Unlock()
		}
	})
}
