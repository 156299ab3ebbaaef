package store_test

import (
	"testing"
	"time"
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
