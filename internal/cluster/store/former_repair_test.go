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
	inWorld(t, func(w *world) {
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
		repaired, gone := n.state().Map(n.name).ID, n.stores[2]
		gone.stop()
		w.must(n.operator.Move(admin.Spec{Name: gone.name, Role: trust.RoleStore, Address: "elsewhere:1", URL: "https://elsewhere:2"}))
		n.stores[2] = &machine{name: "elsewhere", disk: emptyDisk(2)}
		n.operator.Nodes["elsewhere"] = n.operator.Nodes[gone.name]
		n.launch(n.stores[2], n.operator.State.Documents())
		w.await(time.Minute, n.holds(counts{n.name: 50}))
		w.await(time.Minute, n.settledOn(repaired))
		if losses := n.state().Losses(); len(losses) > 0 || n.state().Moves() != 1 {
			w.Errorf("after %d moves, the losses are %v", n.state().Moves(), losses)
		}
	})
}
