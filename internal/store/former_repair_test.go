package store_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// repairBy begins a repair that moves one replica of each partition, or none, and waits until the stores have settled it.
func (n *network) repairBy(move func(record.Partition) (from, to string)) {
	m := n.state().Map(n.name)
	r := &placement.Repair{Parent: m.ID, Number: m.ID.Repair() + 1}
	for p := range m.Partitions {
		if from, to := move(record.Partition(p)); from != "" {
			r.Moves = append(r.Moves, placement.Move{Partition: record.Partition(p), From: from, To: to})
		}
	}
	n.must(n.stores[0].Board.Publish(n.Context(), metadata.NewRepair(n.identity(), r), metadata.NewBegun(n.identity(), r.ID())))
	n.await(time.Minute, n.settledOn(r.ID()))
}

func (n *network) settledOn(id placement.ID) func() error {
	return func() error {
		for _, m := range n.stores {
			if maps := m.Board.State().MapsInUse(); len(maps) != 1 || maps[0].ID != id {
				return fmt.Errorf("%s has not settled on map %s", m.name, id)
			}
		}
		return nil
	}
}

func TestAFormerSitesRepairsHideNoReport(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 6)
		var slow atomic.Bool // whether former replicas are kept from handing over
		n.wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if slow.Load() && strings.HasSuffix(r.URL.Path, "store/holds") {
					rpc.WriteError(out, rpc.ErrUnavailable)
					return
				}
				next.ServeHTTP(out, r)
			})
		}
		w.boot()
		n.gateway.stop()
		old := n.site()
		known := n.moveWhileOff(old.stores...)
		n.populate(50)
		defer old.comeBack(known)()
		for step := range 3 { // until no partition is where the root put it
			m := old.state().Map(n.name)
			old.repairBy(func(p record.Partition) (from, to string) {
				free := func(s placement.Node) bool { return !m.Holds(s.Name, p) && !m.Root().Holds(s.Name, p) }
				return m.Root().Replicas(p)[step], m.Stores[slices.IndexFunc(m.Stores, free)].Name
			})
		}
		old.populate(5)
		slow.Store(true)
		n.tell(old)
		for range 20 {
			time.Sleep(500 * time.Millisecond)
			if status, err := n.api().Status(w.Context()); err == nil && status.Observations[n.name] < 50 {
				w.Fatalf("a default read counts %d of 50 saved reports", status.Observations[n.name])
			}
		}
		slow.Store(false)
		w.await(time.Minute, n.holds(counts{n.name: 55}))
	})
}

func TestAMoveFromAFolderThatMissedRepairsWaitsForNoDeadStore(t *testing.T) {
	inEachMove(t, func(w *world, move wayToMove) {
		n := w.found("norvale", 5)
		w.boot()
		n.populate(50)
		for range 2 {
			m, dead := n.state().Map(n.name), n.stores[len(n.stores)-1]
			dead.stop()
			n.stores = n.stores[:len(n.stores)-1]
			n.repairBy(func(p record.Partition) (from, to string) {
				if !m.Holds(dead.name, p) {
					return "", ""
				}
				return dead.name, n.stores[slices.IndexFunc(n.stores, func(s *machine) bool { return !m.Holds(s.name, p) })].name
			})
		}
		repaired := n.state().Map(n.name).ID
		move.begin(n, 2)
		move.finish(n, repaired, 50)
	})
}

// repairAway gives every replica of a store to the others.
func (n *network) repairAway(dead *machine) {
	m := n.state().Map(n.name)
	n.repairBy(func(p record.Partition) (from, to string) {
		if !m.Holds(dead.name, p) {
			return "", ""
		}
		return dead.name, n.stores[slices.IndexFunc(n.stores, func(s *machine) bool { return !m.Holds(s.name, p) })].name
	})
}

// moveToEmptyMachine stops a store, and starts it elsewhere with the documents of the operator's folder.
func (n *network) moveToEmptyMachine(i int) {
	n.signMove(i)
	n.launch(n.stores[i], n.operator.State.Documents())
}

// signMove stops a store, and gives it an empty machine. It starts nothing.
func (n *network) signMove(i int) { n.signMoveSaying(i, false) }

func (n *network) signMoveSaying(i int, empty bool) {
	gone := n.stores[i]
	gone.stop()
	n.stores[i] = &machine{name: "new-" + gone.name, disk: emptyDisk(i)}
	n.must(n.operator.Move(admin.Spec{Name: gone.name, Role: trust.RoleStore, Address: n.stores[i].name + ":1", URL: "https://" + n.stores[i].name + ":2", Empty: empty}))
	n.operator.Nodes[n.stores[i].name] = n.operator.Nodes[gone.name]
}

func (n *network) allReady() error {
	for _, m := range n.stores {
		if !m.Store.Ready() || m.Store.Emptied() {
			return fmt.Errorf("%s is not ready", m.name)
		}
	}
	return nil
}

// A lost disk and a further repair both come before the stores have settled again what the move put in doubt.
func TestAfterAMoveFromAFolderThatMissedRepairsNothingWaitsForTheDead(t *testing.T) {
	inEachMove(t, func(w *world, move wayToMove) {
		n := w.found("norvale", 7)
		w.boot()
		n.populate(50)
		m := n.state().Map(n.name)
		for _, name := range m.Replicas(m.Held(n.stores[0].name)[0]) {
			if i := slices.IndexFunc(n.stores, func(s *machine) bool { return s.name == name }); i > 0 {
				dead := n.stores[i]
				dead.stop()
				n.stores = slices.Delete(n.stores, i, i+1)
				n.repairAway(dead)
			}
		}
		m = n.state().Map(n.name)
		to := n.stores[slices.IndexFunc(n.stores, func(s *machine) bool { return !m.Holds(s.name, 0) })]
		next := &placement.Repair{Parent: m.ID, Number: 3, Moves: []placement.Move{{From: m.Replicas(0)[0], To: to.name}}}
		n.halt()
		move.begin(n, 0)
		for _, s := range n.stores[1:] {
			n.launch(s, append(n.operator.State.Documents(), metadata.NewRepair(n.identity(), next), metadata.NewBegun(n.identity(), next.ID())))
		}
		move.finish(n, next.ID(), 50)
	})
}

// holdUpNewMachines keeps the machines that stores have moved to from giving copies and handing over, while a flag is set.
func (n *network) holdUpNewMachines(slow *atomic.Bool) {
	n.wrap = func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if slow.Load() && isHeldUp(r) {
				rpc.WriteError(out, rpc.ErrUnavailable)
				return
			}
			next.ServeHTTP(out, r)
		})
	}
}

func isHeldUp(r *http.Request) bool {
	if strings.HasSuffix(r.URL.Path, "store/holds") {
		return strings.Contains(r.Host, "new-") || strings.Contains(r.Host, "added-") && !strings.HasPrefix(rpc.Caller(r.Context()).Node, "added-")
	}
	return strings.HasSuffix(r.URL.Path, "/fetch") && strings.Contains(r.Host, "new-")
}

// cutFrom sets the way between the network's stores and some other machines.
func (n *network) cutFrom(cut memnet.Cut, others ...*machine) {
	for _, m := range n.stores {
		for _, other := range others {
			n.net.Cut(m.name, other.name, cut)
			n.net.Cut(other.name, m.name, cut)
		}
	}
}

// neverCountsFewerThan reads for a while. A read may fail.
func (n *network) neverCountsFewerThan(saved int64) {
	for start := time.Now(); time.Since(start) < 15*time.Second; time.Sleep(100 * time.Millisecond) {
		if status, err := n.api().Status(n.Context()); err == nil && status.Observations[n.name] < saved {
			n.Fatalf("a default read counts %d of %d saved reports", status.Observations[n.name], saved)
		}
	}
}

func TestAStoreThatMissedAMoveAndRepairedWithTheOldMachinesHidesNoReport(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 7)
		stayed := n.stores[6]
		var slow atomic.Bool
		n.holdUpNewMachines(&slow)
		w.boot()
		n.gateway.stop()
		old := n.site()
		stayed.stop()
		n.stores = slices.Clone(n.stores[:6])
		n.repairAway(stayed)
		w.must(n.operator.Add(n.state().Documents()...))
		atMove := n.state().Map(n.name)
		known := n.operator.State.Documents()
		n.halt()
		var unaware []memdisk.Image
		for _, m := range n.stores {
			unaware = append(unaware, m.disk.Copy())
			n.launch(m, known)
		}
		for i, m := range n.stores {
			w.await(time.Minute, n.allReady)
			n.moveToEmptyMachine(i)
			m.disk.Restore(unaware[i])
		}
		w.await(time.Minute, n.allReady)
		n.populate(50)

		n.cutFrom(memnet.Reset, stayed)
		defer old.comeBack(known)()
		for step := range 3 { // the store that stayed gets every partition, and then the other replicas move too
			m := old.state().Map(n.name)
			old.repairBy(func(p record.Partition) (from, to string) {
				for _, s := range m.Stores {
					if !m.Holds(s.Name, p) && !atMove.Holds(s.Name, p) {
						to = s.Name
					}
				}
				return atMove.Replicas(p)[step], to
			})
		}
		slow.Store(true)
		n.cutFrom(memnet.Whole, stayed)
		n.neverCountsFewerThan(50)
		slow.Store(false)
		w.await(time.Minute, n.holds(counts{n.name: 50}))
		w.await(time.Minute, n.settledOn(old.state().Map(n.name).ID))
	})
}
