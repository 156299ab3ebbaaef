package sim

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memnet"
)

// A backlog on many facts of one road crosses, while a crew closes one after another. So the replica that borrows verdicts
// holds other claims than its lenders have judged, and must still end with their picture.
func TestBorrowingBesideNewReports(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		const lanes = 5000 // only a large block is judged unasked
		r := w.random
		w.build(pair, small)
		origin, n := w.networks[0], w.networks[1]
		lane := func(i int, value string) client.Observation {
			return client.Observation{Thing: w.things[1], Attribute: fmt.Sprint("lane-", i), Value: client.Text(value)}
		}
		crew, backlog := n.enrol(true), make([]client.Observation, lanes)
		for i := range backlog {
			backlog[i] = lane(i, "open")
		}
		crew.say(lane(0, "open"))
		w.sleep(5 * time.Second)
		w.cutLinks(memnet.Reset)
		origin.enrol(true).say(backlog...)
		for _, from := range n.allStores() {
			for _, to := range n.allStores() {
				w.net.Set(from.name, to.name, memnet.Path{Delay: between(r, 5*time.Millisecond, 20*time.Millisecond), BytesPerSecond: 100 << 10, Fair: true})
			}
		}
		w.sleep(10 * time.Second)
		w.cutLinks(memnet.Whole)
		var borrowed int64
		for i := 0; i < 300 && borrowed == 0; i++ {
			crew.say(lane(i, "closed"))
			for _, m := range n.allStores() {
				borrowed += m.running().Store.Stats().BorrowedVerdicts
			}
		}
		if borrowed == 0 {
			w.t.Error("no verdict was borrowed")
		}
		w.inflict(oneOf(r, faults...), n, between(r, 0, 3*time.Second))
		w.converge()
	})
}
