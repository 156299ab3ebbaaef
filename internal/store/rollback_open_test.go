package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/tool/admin"
)

// The two that answer have the very bytes of a first start without the third.
func TestARollbackToAFreshDiskIsLabelled(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.must(admin.Agree(nil, n.operator))
		all, fresh := n.stores, n.stores[0].disk.Copy()
		start := func(stores ...*machine) {
			for _, m := range stores {
				n.launch(m, n.operator.State.Documents())
			}
			n.stores = stores
			time.Sleep(30 * time.Second)
		}
		start(all[0], all[1])
		n.save(n.report("crew", 4, thing, "closed"))
		all[0].stop()
		all[1].stop()
		all[0].disk.Restore(fresh)
		start(all[0], all[2])
		n.save(n.report("patrol", 4, thing, "open"))
		fact := n.fact(thing)
		knownissue.Shows(w.T, "unlabelled-rollback", fact.Clear, "the bridge is %+v", fact.Summary)
	})
}

func TestARollbackIsLabelledThoughANewMapPassesTheAbsentStoreOver(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		time.Sleep(10 * time.Second)
		old, absent, late := n.stores[0], n.stores[1], n.stores[2]
		image := old.disk.Copy()
		late.stop()
		var things []string
		for i := range 20 {
			things = append(things, fmt.Sprint("bridge/", i))
			n.save(n.report("crew", 4, things[i], "closed"))
		}
		n.halt()
		old.disk.Restore(image)
		n.stores = append(n.stores[:1], late)
		for _, m := range n.stores {
			n.launch(m, n.operator.State.Documents())
		}
		time.Sleep(10 * time.Second)
		for _, m := range n.add(2) {
			n.install(m)
		}
		n.settle(2)
		time.Sleep(10 * time.Second)
		i := slices.IndexFunc(things, func(thing string) bool { return !n.state().LatestMap().Holds(absent.name, record.PartitionOf(thing)) })
		n.save(n.report("patrol", 4, things[i], "open"))
		fact := n.fact(things[i])
		knownissue.Shows(w.T, "unlabelled-rollback", fact.Clear, "the bridge is %+v", fact.Summary)
	})
}

// The copy runs later than the network's next start, as far as the stores can tell. So does a network that is then rolled back under slow clocks.
func TestATokenOfACopyAtTheSameAddressesRaisesNoSuspicion(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		device := n.newCrew()
		n.halt()
		images := n.snapshot()
		w.leapt.Add(int64(time.Hour))
		n.start()
		time.Sleep(30 * time.Second)
		now, err := n.api().Time(w.Context())
		w.must(err)
		n.halt()
		w.leapt.Add(-int64(time.Hour))
		n.rollBack(images)
		device.timeToken = now.Token
		device.reportThrough(n.stores...)
		time.Sleep(time.Minute)
		knownissue.Shows(w.T, "copys-token-is-suspected", len(n.state().Suspicions()) > 0, "the suspicions are %+v, and the losses %+v", n.state().Suspicions(), n.state().Losses())
	})
}
