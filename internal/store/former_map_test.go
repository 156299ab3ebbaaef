package store_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// signMapWith has the operator's folder sign a map with some new stores, and without some others. It starts nothing.
func (n *network) signMapWith(count int, drain ...string) (added []*machine) {
	change := admin.Change{Drain: drain}
	for i := range count {
		m := &machine{name: fmt.Sprint("added-", i), disk: emptyDisk(i)}
		n.must(store.Provision(m.disk.Mount()))
		added, change.Add = append(added, m), append(change.Add, admin.Spec{Name: m.name, Role: trust.RoleStore, Address: m.name + ":1", URL: "https://" + m.name + ":2"})
	}
	n.must(n.operator.Change(change))
	return added
}

func TestAMapThatOnlyAFormerSiteHasSettledHidesNoReport(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		var slow atomic.Bool
		n.holdUpNewMachines(&slow)
		w.boot()
		n.halt()
		old, added := n.site(), n.signMapWith(3)
		next := n.operator.State.LatestMap().ID
		known := n.moveWhileOff(old.stores...)
		n.populate(50)

		n.cutFrom(memnet.Reset, added...)
		old.stores = slices.Concat(old.stores, added)
		defer old.comeBack(known)()
		w.await(time.Minute, old.settledOn(next))
		slow.Store(true)
		n.cutFrom(memnet.Whole, added...)
		n.neverCountsFewerThan(50)
		slow.Store(false)
		w.await(time.Minute, n.holds(counts{n.name: 50}))
		w.await(time.Minute, n.settledOn(next))
	})
}

func TestAMoveFromAFolderThatMissedTheEndOfADrainWaitsForNoDrainedStore(t *testing.T) {
	inEachMove(t, func(w *world, move wayToMove) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(50)
		drained := n.stores[1:]
		n.stores = append(n.stores[:1:1], n.signMapWith(3, drained[0].name, drained[1].name)...)
		for _, m := range n.stores[1:] {
			n.launch(m, n.operator.State.Documents())
		}
		next := n.operator.State.LatestMap().ID
		w.await(time.Minute, n.settledOn(next))
		time.Sleep(10 * time.Second) // for old copies to be deleted
		for _, m := range drained {
			m.stop()
		}
		move.begin(n, 0)
		n.neverCountsFewerThan(50)
		move.finish(n, next, 50)
	})
}
