package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// kill stops some stores for good.
func (n *network) kill(names ...string) {
	n.stores = slices.DeleteFunc(slices.Clone(n.stores), func(m *machine) bool {
		dead := slices.Contains(names, m.name)
		if dead {
			m.stop()
		}
		return dead
	})
}

// failsOnlyWhere writes and reads a thing in each of a quarter of the partitions, and checks that both fail just where they should.
func (n *network) failsOnlyWhere(stopped func(record.Partition) bool) {
	var reports []record.Record
	var have record.PartitionSet
	for i := 0; len(reports) < record.Partitions/4; i++ {
		thing := fmt.Sprint("road/", i)
		if p := record.PartitionOf(thing); !have[p] {
			have[p], reports = true, append(reports, n.report("crew", 2, thing, "open"))
		}
	}
	if !slices.ContainsFunc(reports, func(r record.Record) bool { return stopped(record.PartitionOf(r.Thing)) }) {
		n.Fatal("no thing is in a stopped partition")
	}
	ctx, cancel := context.WithTimeout(n.Context(), 4*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for i, r := range reports {
		calls.Go(func() {
			p, at := record.PartitionOf(r.Thing), n.stores[i%len(n.stores)]
			written := errors.Join(at.Store.Save(ctx, []record.Record{r})...)
			if _, read := n.at(at).Fact(ctx, r.Thing, "status"); (written != nil) != stopped(p) || (read != nil) != stopped(p) {
				n.Errorf("partition %d is stopped: %t. The write gave %v, and the read %v", p, stopped(p), written, read)
			}
		})
	}
	calls.Wait()
}

func TestAPartitionWithNoMajorityHoldsUpNoOtherCallOrRepair(t *testing.T) {
	inWorld(t, func(w *world) {
		w.repairAfter = 2 * time.Second
		n := w.found("norvale", 24)
		w.boot()
		n.populate(500)
		w.await(time.Minute, func() error { // as a client's first write does, which populate passes by
			if i := slices.IndexFunc(n.stores, func(m *machine) bool { return !m.API.Reader.Speller.Indexed() }); i >= 0 {
				return fmt.Errorf("%s has yet to index the network's names", n.stores[i].name)
			}
			return nil
		})
		all, root := n.stores, n.state().Map(n.name)
		pair := root.Replicas(record.PartitionOf("road/0"))[1:]
		stopped := func(p record.Partition) bool { return root.Holds(pair[0], p) && root.Holds(pair[1], p) }
		n.kill(pair...)
		time.Sleep(5 * time.Second)
		n.failsOnlyWhere(stopped)

		// Both die that another partition's majority began with, one after the other.
		other := record.Partition(slices.IndexFunc(root.Partitions[:], func(names []string) bool {
			return !slices.ContainsFunc(root.ReplicasOfAny(record.PartitionsWhere(stopped)), func(name string) bool { return slices.Contains(names, name) })
		}))
		for _, dead := range root.Replicas(other)[1:] {
			n.kill(dead)
			w.await(time.Minute, func() error {
				now := n.state().Map(n.name)
				for _, m := range n.stores {
					if len(now.Held(dead)) > 0 || !m.Store.Ready() && !slices.ContainsFunc(now.Held(m.name), stopped) {
						return fmt.Errorf("%s has not been made up for under map %s", dead, now.ID)
					}
				}
				return nil
			})
		}
		n.failsOnlyWhere(stopped)

		back := all[slices.IndexFunc(all, func(m *machine) bool { return m.name == pair[0] })]
		n.launch(back, n.operator.State.Documents())
		n.stores = append(n.stores, back)
		w.await(time.Minute, func() error {
			if now := n.state().Map(n.name); len(now.Held(pair[1])) == 0 {
				return n.settledOn(now.ID)()
			}
			return fmt.Errorf("%s has not been replaced", pair[1])
		})
		if got := n.status().Observations[n.name]; got < 500 || len(n.state().Losses()) > 0 {
			w.Errorf("%d reports are left, with the losses %v", got, n.state().Losses())
		}
	})
}

func TestAPartnerFindsPartitionsThatHaveNoStandIn(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(7)
		for step := range 3 {
			m := a.state().Map(a.name)
			a.repairBy(func(p record.Partition) (from, to string) {
				free := slices.DeleteFunc(slices.Clone(m.Stores), func(s placement.Node) bool { return m.Holds(s.Name, p) || m.Root().Holds(s.Name, p) })
				return m.Root().Replicas(p)[step], free[int(p)%len(free)].Name
			})
		}
		if callable := a.state().Map(a.name).Callable(); !slices.ContainsFunc(callable[:], func(names []string) bool { return len(names) == 0 }) {
			w.Fatal("the roster still leads to every partition")
		}
		a.populate(2000)
		saved := a.now()
		w.await(30*time.Second, b.holds(counts{a.name: 2000}))
		w.await(30*time.Second, b.imported(a, saved))
	})
}

func TestAReplacedStoreThatReturnsOnAnOldDiskIsMendedBeforeTheNextRepair(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		w.boot()
		back := n.stores[4]
		image := back.disk.Copy()
		n.populate(500)
		time.Sleep(3 * time.Second)
		n.kill(back.name)
		n.repairAway(back)
		back.disk.Restore(image)
		n.launch(back, n.operator.State.Documents())
		n.stores = append(n.stores, back)
		w.await(10*time.Second, n.alarmed("saw acknowledged"))
		w.await(10*time.Second, n.allReady)
	})
}
