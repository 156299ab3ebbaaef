package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memdisk"
)

// confirms is a check that some stores show an open bridge as clear, by itself and in a list; or else as not, in answers that say why.
func (n *network) confirms(want bool, at ...*machine) func() error {
	return func() error {
		for _, m := range at {
			fact, err := n.at(m).Fact(n.Context(), thing, "status")
			if err != nil {
				return err
			}
			list, err := n.at(m).Facts(n.Context())
			if err != nil {
				return err
			}
			anyClear := slices.ContainsFunc(list.Facts, func(f answer.Summary) bool { return f.Clear })
			if fact.Clear != want || fact.Unconfirmed == want || anyClear != want || list.Unconfirmed == want {
				return fmt.Errorf("%s shows %+v with %+v, and lists %+v with %+v", m.name, fact.Summary, fact.Freshness, list.Facts, list.Freshness)
			}
		}
		return nil
	}
}

func TestAnOldDiskBesideAnAbsentStoreGivesNoAllClear(t *testing.T) {
	for _, end := range []string{"it returns", "it is replaced"} {
		t.Run(end, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				old, behind, absent := n.stores[0], n.stores[1], n.stores[2]
				time.Sleep(3 * time.Second)
				behind.stop()
				image := old.disk.Copy()
				n.save(n.report("crew", 2, "bridge/77", "closed"))
				absent.stop()
				n.restart(old, backTo(image))
				n.restart(behind, asItIs)
				n.save(n.report("crew", 4, thing, "open"))
				w.must(n.confirms(false, old, behind)())
				if end == "it returns" {
					n.restart(absent, asItIs)
					n.isWhole(2)
				} else {
					n.stores = n.stores[:2]
					n.install(n.add(1, absent.name)[0])
					n.settle(2)
					n.save(n.report("crew", 4, thing, "open"))
					w.must(n.confirms(false, n.stores...)())
					w.must(n.api().AcceptLoss(w.Context()))
				}
				w.await(10*time.Second, n.confirms(true, n.stores...))
			})
		})
	}
}

func TestARollingRestartLeavesEveryAnswerConfirmed(t *testing.T) {
	for _, stores := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", stores)
				w.boot()
				for _, m := range slices.Repeat(n.stores, 2) {
					n.populate(20)
					if m.stop(); stores > 1 && n.status().Unconfirmed {
						w.Errorf("answers are unconfirmed while %s is down", m.name)
					}
					n.launch(m, n.operator.State.Documents())
					if w.await(time.Minute, n.allReady); n.status().Unconfirmed {
						w.Errorf("answers are unconfirmed once %s is back", m.name)
					}
				}
			})
		})
	}
}

// replicasOf returns the stores that hold a thing.
func (n *network) replicasOf(thing string) []*machine {
	return slices.DeleteFunc(slices.Clone(n.stores), func(m *machine) bool { return !n.state().Map(n.name).Holds(m.name, record.PartitionOf(thing)) })
}

// rollBackOnly puts some stores back to their images in a snapshot, while the others run on.
func (n *network) rollBackOnly(some []*machine, images []memdisk.Image) {
	for _, m := range some {
		m.stop()
	}
	time.Sleep(time.Second)
	for _, m := range some {
		m.disk.Restore(images[slices.Index(n.stores, m)])
		n.launch(m, n.operator.State.Documents())
	}
	time.Sleep(10 * time.Second)
}

func TestStoresOutsideAGroupShowItsRollback(t *testing.T) {
	for _, stores := range []int{6, 9} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", stores)
				w.boot()
				n.save(n.report("crew", 4, thing, "open"))
				images := n.snapshot()
				n.save(n.report("crew", 4, thing, "closed"))
				time.Sleep(2 * time.Second)
				n.rollBackOnly(n.replicasOf(thing), images)
				if fact, err := n.api().Fact(w.Context(), thing, "status"); err == nil {
					w.Fatalf("the closed bridge is %v", fact.Value)
				}
				w.must(n.api().AcceptLoss(w.Context()))
				n.answersAfterLoss(metadata.Accepted)
			})
		})
	}
}

// Nothing is written but in the last instant, so no mark shows the rollback. The era outlives one of the groups.
func TestADeviceShowsTheRollbackOfAGroup(t *testing.T) {
	for signer := range 2 {
		t.Run(fmt.Sprint(signer), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 6)
				w.boot()
				m := n.state().Map(n.name)
				var group, others []*machine
				for _, store := range n.stores {
					if m.Holds(store.name, m.Held(n.stores[signer].name)[0]) {
						group = append(group, store)
					} else {
						others = append(others, store)
					}
				}
				device := n.newCrew()
				time.Sleep(2 * time.Minute)
				images := n.snapshot()
				time.Sleep(20 * time.Second)
				device.reportThrough(group[0])
				n.rollBackOnly(group, images)
				_ = device.tryReport(others[0])
				n.suspectsALoss()
				if got, want := n.state().Suspicions()[0].Partitions, m.Held(group[0].name); !slices.Equal(got, want) {
					w.Errorf("partitions %v are suspected, and not %v", got, want)
				}
			})
		})
	}
}

func TestTheTokenOfAnEmptiedStoreShowsARollbackOfTheOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		device := n.newCrew()
		time.Sleep(3 * time.Second)
		images := n.snapshot()
		time.Sleep(20 * time.Second)
		device.reportThrough(n.stores[0])
		images[0] = nil
		n.rollBack(images)
		device.reportThrough(n.stores...)
		n.suspectsALoss()
	})
}

func TestATokenShowsNoRollbackOnceItsWitnessesHaveBeenRefilledInTurn(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		device := n.newCrew()
		time.Sleep(3 * time.Second)
		image := n.stores[0].disk.Copy()
		n.stores[1].stop()
		time.Sleep(20 * time.Second)
		device.reportThrough(n.stores[0])
		n.halt()
		n.rollBack(append([]memdisk.Image{image}, n.snapshot()[1:]...))
		time.Sleep(5 * time.Second)
		n.restart(n.stores[2], emptied)
		device.reportThrough(n.stores[1])
		time.Sleep(20 * time.Second)
		n.isWhole(0)
	})
}

func TestADrainedWitnessIsHeardBesideAReplicaThatOnceHadANewDiskOrIsSilent(t *testing.T) {
	for _, silent := range []bool{false, true} {
		t.Run(fmt.Sprint("silent ", silent), func(t *testing.T) {
			inWorld(t, func(w *world) {
				d, added := w.drainTheOnlyWitnessAfter(0, func(n *network) {
					if !silent {
						n.restart(n.stores[1], emptied)
					}
				})
				d.install(added)
				if time.Sleep(20 * time.Second); silent {
					d.stores[1].stop()
					time.AfterFunc(20*time.Second, func() { d.launch(d.stores[1], d.operator.State.Documents()) })
				}
				d.handOverAndStop(d.away)
				time.Sleep(30 * time.Second)
				d.showToken()
				d.isWhole(0)
			})
		})
	}
}
