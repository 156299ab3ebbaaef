package store_test

import (
	"testing"
	"time"

	"entente/internal/testkit/knownissue"
)

// Reports that the dead store and the emptied one alone had acknowledged would be on no other, so the wait loses nothing.
func TestAStoreThatIsEmptiedInAMoveBesideADeadOneStopsNoRead(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		time.Sleep(3 * time.Second)
		dead := n.stores[2]
		dead.stop()
		added := n.add(1, dead.name)[0]
		n.stores[1].stop()
		n.install(added)
		n.restart(n.stores[1], emptied)
		_, err := n.api().Status(w.Context())
		knownissue.Shows(w.T, "two-bad-of-three", err != nil, "reads give %v", err)
		n.restart(dead, asItIs)
		n.settle(2)
		n.isWhole(20)
	})
}
