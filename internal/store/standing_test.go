package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memdisk"
)

func TestAStoreIsReadyWhenPackingHasSavedItsRefill(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.found("tessaly", 1)
		w.boot()
		n.save(n.report("crew", 2, thing, "open"))
		s := n.stores[0].Store
		w.must(s.RefillAndPack(0))
		if time.Sleep(time.Minute); !s.Ready() {
			w.Error("the store is still not ready")
		}
	})
}

func TestAStrayThatIsBeingDroppedIsNoSecondLostDisk(t *testing.T) {
	inWorld(t, func(w *world) {
		n, _ := w.pair(3)
		end := n.stores[0].Store.BeginDrop(record.PartitionOf(thing))
		n.save(n.report("crew", 2, thing, "closed"))
		wiped := n.stores[1]
		wiped.stop()
		wiped.disk = memdisk.New(2, time.Millisecond)
		n.launch(wiped, n.operator.State.Documents())
		time.Sleep(30 * time.Second)
		end()
		time.Sleep(30 * time.Second)
		if s := n.status(); s.Loss != nil || s.Observations[n.name] != 1 || !wiped.Store.Ready() {
			w.Errorf("after the loss of one disk, the status is %+v with %+v", s, s.Loss)
		}
	})
}
