package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

func TestOneUnreadableDiskHoldsUpNoMerge(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		w.cut(a, b, memnet.Reset)
		a.populate(200)
		time.Sleep(15 * time.Second)
		a.stores[0].disk.FailReads(memdisk.Ending(".pack"))
		w.cut(a, b, memnet.Whole)
		w.await(20*time.Second, b.holds(counts{a.name: 200}))
		a.stores[0].disk.FailReads(nil)
	})
}
