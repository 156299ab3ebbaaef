package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/tool/admin"
)

// add signs a map with more stores, and gives it to the first. Their machines are yet to be installed.
func (n *network) add(count int, drain ...string) (added []*machine) {
	change := admin.Change{Drain: drain}
	for range count {
		name := fmt.Sprint(n.name, "-added-", len(n.operator.Nodes)+len(added))
		added = append(added, &machine{name: name, disk: memdisk.New(3, time.Millisecond)})
		change.Add = append(change.Add, admin.Spec{Name: name, Role: trust.RoleStore, Address: name + ":1", URL: "https://" + name + ":2"})
	}
	n.must(n.operator.Change(change))
	_ = n.stores[0].Board.Publish(n.Context(), n.operator.State.Documents()...) // with no majority it still spreads
	return added
}

func (n *network) install(m *machine) {
	n.must(store.Provision(m.disk.Mount()))
	n.stores = append(slices.Clip(n.stores), m)
	n.launch(m, n.operator.State.Documents())
}

func (n *network) settle(version int) {
	n.Helper()
	n.await(time.Minute, func() error {
		if s := n.stores[0].Store.Stats(); s.MapVersion != version || !s.MapSettled {
			return fmt.Errorf("map %d is in force, and settled: %t", s.MapVersion, s.MapSettled)
		}
		return nil
	})
	time.Sleep(3 * time.Second)
}

func TestAMapWaitsForItsStores(t *testing.T) {
	for _, undone := range []bool{false, true} {
		t.Run(fmt.Sprint("undone ", undone), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				added := n.add(3)
				time.Sleep(10 * time.Second)
				n.populate(500)
				n.isWhole(500)
				if undone {
					n.add(0, added[0].name, added[1].name, added[2].name)
					n.settle(3)
				} else {
					for _, m := range added {
						n.install(m)
					}
					n.settle(2)
				}
				n.populate(500)
				n.isWhole(1000)
			})
		})
	}
}

func TestARivalMapOfDeadStoresStopsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		first := n.operator.State
		n.install(n.add(1)[0])
		n.settle(2)
		for inForce := n.operator.State.LatestMap().ID; ; {
			n.operator.State = first
			if n.add(3); n.operator.State.LatestMap().ID > inForce {
				break
			}
		}
		n.restart(n.stores[1], asItIs) // from a folder that has the rival
		n.populate(500)
		n.isWhole(500)
	})
}

func TestAStoreThatCannotKeepAMapHasNotLeftTheLast(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		whole, full, replaced, folder := n.stores[0], n.stores[1], n.stores[2], n.operator.State.Documents()
		n.save(n.report("crew", 2, "bridge/1", "open"))
		closure := n.report("crew", 2, "bridge/1", "closed")
		time.Sleep(time.Second)
		replaced.stop()
		full.disk.SetRoom(0)
		n.install(n.add(1, replaced.name)[0])
		time.Sleep(10 * time.Second)
		saved := whole.Store.Save(w.Context(), []client.Record{closure}) == nil
		n.halt()
		n.launch(full, folder)
		n.launch(replaced, folder)
		time.Sleep(5 * time.Second)
		if fact, err := n.api().Fact(w.Context(), "bridge/1", "status"); saved && err == nil && fact.Value.Text != "closed" {
			w.Errorf("a default read lacks a saved closure, and shows %v", fact.Value)
		}
	})
}

func TestAHungDiskHoldsUpNoMap(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		hung := n.stores[2]
		hung.disk.Pause(true)
		defer hung.disk.Pause(false)
		n.populate(200)
		time.Sleep(12 * time.Second)
		n.install(n.add(1)[0])
		n.settle(2)
		n.populate(200)
		n.isWhole(400)
	})
}

func TestEmptiedStoresDoNotMeetUnderAMapThatIsPast(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		for _, m := range n.stores {
			m.folder = memdisk.New(4, time.Millisecond)
		}
		w.boot()
		founders, copied := n.stores, n.operator.State.Documents()
		reports := []client.Record{n.report("crew", 2, "bridge/1", "closed")}
		for _, m := range n.add(3, founders[0].name, founders[1].name, founders[2].name) {
			n.install(m)
		}
		n.settle(2)
		n.halt()
		for _, m := range founders {
			m.disk.Restore(nil)
			n.launch(m, copied)
		}
		time.Sleep(time.Minute)
		if founders[0].Store.Save(w.Context(), reports) == nil || len(founders[0].Board.State().Losses()) > 0 {
			w.Error("stores that had been replaced saved a report, or declared a loss")
		}
	})
}

func TestAnEmptiedStoreBesideADeadOneIsNoMajority(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.stores[2].stop()
		n.restart(n.stores[1], emptied)
		if s := n.stores[0].Store; s.Majorities.All() || s.Majorities.Any() {
			w.Error("the last whole store thinks that it has a majority")
		}
	})
}

func TestNewStoresThatWereNotProvisionedAreNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(500)
		for _, m := range n.add(3) {
			n.stores = append(n.stores, m)
			n.launch(m, n.operator.State.Documents())
		}
		n.settle(2)
		n.isWhole(500)
	})
}
