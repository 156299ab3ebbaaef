package sim

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/cluster/selfrepair"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

var (
	manyStores = flag.Int("stores", 9, "the size of the network in TestStoresDieOneAfterAnother")
	deaths     = flag.Int("deaths", 5, "how many of those die")
)

func TestSelfRepairUnderFaults(t *testing.T) { eachSeed(t, "1", repairStory) }

func (n *network) inZone(zone string) []*machine {
	zones := n.operator.State.LatestMap().Zones()
	return slices.DeleteFunc(slices.Clone(n.allStores()), func(m *machine) bool { return zones[m.name] != zone })
}

func (m *machine) mapInForce() *placement.Map { return m.running().Board.State().Map(m.network.name) }

// raises is a check that some store that runs has an alarm.
func (n *network) raises(kind alarm.Kind) func() error {
	return func() error {
		for _, m := range n.allStores() {
			if running := m.running(); running != nil && slices.ContainsFunc(running.Alarms.List(), func(a alarm.Alarm) bool { return a.Kind == kind.Name }) {
				return nil
			}
		}
		return fmt.Errorf("no store has raised %s", kind.Name)
	}
}

// The first to die are all the stores that the partner knows to hold some thing.
func TestStoresDieOneAfterAnother(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		w.zones, w.repairAfter = 3, 3*time.Second
		w.build(pair, shape{*manyStores, 3, 1})
		a := w.networks[0]
		stop := w.load()
		doomed, roster := a.replicas(w.things[0]), a.operator.State.LatestMap().ID
		for len(a.allStores()) > *manyStores-*deaths && !t.Failed() {
			if len(doomed) == 0 {
				doomed = append(doomed, oneOf(w.random, a.allStores()...))
			}
			if a.canLose(doomed[0]) {
				a.loseForGood(doomed[0])
			}
			doomed = doomed[1:]
		}
		stop()
		a.devices[0].report(50)
		w.converge()
		if seen := w.networks[1].stores[0].running().Board.State().Map(a.name).ID; seen != roster {
			t.Errorf("the partner has been told of map %s", seen)
		}
		a.countRepairs()
	})
}

func TestOneZoneIsLostAfterAnother(t *testing.T) {
	for _, zones := range []int{3, 4} {
		t.Run(fmt.Sprint(zones, "_zones"), func(t *testing.T) {
			eachSeed(t, "1", func(w *world) {
				w.zones, w.repairAfter = zones, 3*time.Second
				w.build(pair, shape{2 * zones, 3, 1})
				a := w.networks[0]
				// With no zone to spare, a partition stays at two copies.
				repairRan := a.repaired
				if zones == 3 {
					repairRan = a.raises(selfrepair.AlarmCopiesShort)
				}
				stop := w.load()
				away := a.inZone("zone-0")
				over := a.trouble(away...)
				for _, m := range away {
					m.stop(true)
				}
				w.must(w.await(time.Minute, repairRan))
				a.enrol(true).report(50)
				if m := a.inZone("zone-1")[0].mapInForce(); m.Repaired() != (zones > 3) {
					t.Errorf("map %s is in force", m.ID)
				}
				for _, m := range away {
					m.start()
				}
				w.must(w.await(time.Minute, a.ready))
				for _, m := range a.inZone("zone-1") {
					a.destroy(m)
				}
				over()
				w.sleep(recovery)
				w.must(w.await(time.Minute, repairRan))
				stop()
				w.converge()
			})
		})
	}
}

func TestOnlyTheMajoritysSideOfACutRepairs(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		w.zones, w.repairAfter = 4, 2*time.Second
		w.build(pair, shape{8, 3, 1})
		a := w.networks[0]
		cut := func(side []*machine, how memnet.Cut) {
			for _, m := range side {
				for _, other := range a.machines() {
					if !slices.Contains(side, other) {
						w.cutBoth(m.name, other.name, how)
					}
				}
			}
		}
		signedNothing := func(side []*machine) {
			for _, m := range side {
				if last := m.running().Board.State().LastRepair(); last > 0 {
					t.Errorf("%s holds repair %d", m.name, last)
				}
			}
		}
		half := slices.Concat(a.inZone("zone-0"), a.inZone("zone-1"))
		cut(half, memnet.Silent)
		w.sleep(20 * time.Second)
		signedNothing(a.allStores())

		cut(a.inZone("zone-1"), memnet.Whole)
		cut(a.inZone("zone-0"), memnet.Silent)
		w.sleep(20 * time.Second)
		signedNothing(a.inZone("zone-0"))
		if unused := a.inZone("zone-2")[0].mapInForce().Unused(); len(unused) != 2 {
			t.Errorf("the majority has replaced %v, and not one zone", unused)
		}
	})
}

func TestAStoreThatComesBackKeepsItsCopyUntilTheRootSigns(t *testing.T) {
	eachSeed(t, "1", func(w *world) {
		w.repairAfter = 2 * time.Second
		w.build(pair, shape{4, 3, 1})
		a := w.networks[0]
		a.enrol(true).report(2000)
		back, peer := a.replicas(w.things[0])[0], a.replicas(w.things[0])[1]
		w.sleep(10 * time.Second)
		// The store is asked as a peer would ask it, since a deleted copy's bytes linger on its disk.
		held := func() [2]uint64 {
			const fingerprints rpc.Method[[]record.Partition, [][2]uint64] = "store/fingerprints"
			to := rpc.At(peer.running().Store.Transport, back.name, back.name+":"+homePort)
			prints, err := fingerprints.Call(w.ctx, to, []record.Partition{record.PartitionOf(w.things[0])})
			w.must(err)
			return prints[0]
		}
		before := held()
		back.stop(false)
		w.must(w.await(time.Minute, a.repaired))
		back.start()
		w.must(w.await(time.Minute, a.raises(selfrepair.AlarmStoreUnused)))
		if w.sleep(time.Minute); held() != before {
			t.Error("it has deleted its copy")
		}

		// The operator's folder has not heard of the repair.
		a.change(admin.Change{})
		a.publish()
		w.must(w.await(time.Minute, func() error { return errors.Join(a.inForce(a.operator.State.LatestMap().ID), a.ready()) }))
		if a.raises(selfrepair.AlarmStoreUnused)() == nil {
			t.Error("it is still unused")
		}
		w.converge()
	})
}
