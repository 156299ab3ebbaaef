package sim

import (
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
)

// Most of a network's disks are emptied while it is linked. It could then be a former site, so its devices keep their reports until it is claimed.
func TestEmptiedStoresSaveNothingUntilTheyAreClaimed(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		w.build(pair, oneOf(w.random, small, shape{5, 5, 1}))
		n, b := w.networks[0], w.networks[1]
		d := n.enrol(true)
		d.report(5)
		w.converge()
		defer n.trouble(n.allStores()...)()
		emptied := n.allStores()[w.random.IntN(2):]
		for _, m := range emptied {
			m.stop(false)
			m.disk.Restore(nil)
		}
		for _, m := range emptied {
			m.start()
			w.sleep(between(w.random, 0, 2*time.Second))
		}
		d.observe(status(w.things[0], "closed")) // a repeat or a citation would wait for the end of the loss
		b.enrol(true).report(5)
		for end := time.Now().Add(20 * time.Second); time.Now().Before(end); w.sleep(between(w.random, 0, time.Second)) {
			if d.flush() == nil {
				w.history.broke("P1", "%s saves a report before its emptied stores are claimed", n.name)
				return
			}
		}
		w.must(n.operator.Add(metadata.Claim(n.allStores()[0].running().Board.State(), n.operator.Root)...))
		n.publish()
		w.must(w.await(time.Minute, d.flush))
		w.must(n.operatorClient().AcceptLoss(w.ctx))
		w.converge()
	})
}
