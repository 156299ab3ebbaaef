package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

func TestAStoreThatMissedAMoveTakesNoLossFromOldMachines(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old, known := n.site(), n.operator.State.Documents()
		stayed := n.stores[2]
		stayed.stop()
		n.stores = n.stores[:2]
		n.moveDisks(2)
		n.populate(50)
		n.gateway.stop()
		reach := func(cut memnet.Cut) {
			for _, m := range n.stores {
				w.net.Cut(m.name, stayed.name, cut)
			}
		}
		reach(memnet.Reset) // so that it meets the old machines first
		defer old.comeBack(known)()
		reach(memnet.Whole)
		time.Sleep(time.Minute)
		n.isWhole(50)
	})
}

func TestAFormerSitesReportsFromAPartnerAreNoRollback(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(3)
		old, known := n.site(), n.operator.State.Documents()
		n.moveDisks(3)
		old.gateway = n.moveGateway(true)
		old.gateway.stop()
		w.await(time.Minute, partner.imported(n, n.now()))
		n.gateway.stop()
		old.comeBack(known)
		old.populate(5)
		old.gateway = &machine{name: old.gateway.name, targets: old.gateway.targets}
		old.launch(old.gateway, known)
		w.await(time.Minute, partner.holds(counts{n.name: 5}))
		old.halt()
		n.launch(n.gateway, n.operator.State.Documents())
		time.Sleep(time.Minute)
		n.isWhole(5)
	})
}
