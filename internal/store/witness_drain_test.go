package store_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/testkit/memdisk"
)

// A drainedWitness is a network of three whose last report, and the token of its receipt, only a store that is away recalls.
// Of the two that run, the first has gone back to an old disk, and the second was off.
type drainedWitness struct {
	*network
	away   *machine
	device *crew
}

// drainTheOnlyWitness signs a map that replaces the store that is away. The new store is yet to be started.
func (w *world) drainTheOnlyWitness(signer int) (d drainedWitness, added *machine) {
	return w.drainTheOnlyWitnessAfter(signer, func(*network) {})
}

func (w *world) drainTheOnlyWitnessAfter(signer int, first func(*network)) (d drainedWitness, added *machine) {
	n := w.found("norvale", 3)
	w.boot()
	first(n)
	d = drainedWitness{n, n.stores[2], n.newCrew()}
	time.Sleep(3 * time.Second)
	image := n.stores[0].disk.Copy()
	n.stores[1].stop()
	time.Sleep(20 * time.Second)
	d.device.reportThrough(n.stores[signer])
	n.halt()
	n.stores = n.stores[:2:2]
	n.rollBack([]memdisk.Image{image, n.stores[1].disk.Copy()})
	return d, n.add(1, d.away.name)[0]
}

func (d drainedWitness) showToken() {
	late := *d.device
	_ = late.tryReport(d.stores[1]) // the old disk may be doubted before this is saved
	time.Sleep(20 * time.Second)
}

// handOverAndStop runs a drained store for just as long as the operator is told to.
func (n *network) handOverAndStop(drained *machine) {
	n.launch(drained, n.operator.State.Documents())
	defer drained.stop()
	n.await(time.Minute, func() error {
		if !n.state().HasHandedOver(drained.name) {
			return fmt.Errorf("%s has not handed over", drained.name)
		}
		return nil
	})
}

func TestATokenThatOnlyADrainedStoreRecallsShowsNoRollback(t *testing.T) {
	for whose, signer := range map[string]int{"the old disk's": 0, "the drained store's": 2} {
		for _, when := range []string{"before the move", "after the move", "after the hand-over"} {
			t.Run(whose+" "+when, func(t *testing.T) {
				inWorld(t, func(w *world) {
					d, added := w.drainTheOnlyWitness(signer)
					reach := func(stage string) {
						if stage == when {
							d.showToken()
						}
					}
					reach("before the move")
					d.install(added)
					time.Sleep(20 * time.Second)
					reach("after the move")
					d.handOverAndStop(d.away)
					reach("after the hand-over")
					time.Sleep(20 * time.Second)
					if state := d.state(); len(state.Losses())+len(state.Suspicions()) > 0 {
						w.Fatalf("nothing is lost, but %d losses are declared and %d suspected", len(state.Losses()), len(state.Suspicions()))
					}
					if fact := d.fact(fmt.Sprint("refuge/", d.device.sent)); fact.Value.Text != "closed" || fact.Loss != nil {
						w.Errorf("the report is shown as %+v", fact)
					}
				})
			})
		}
	}
}

func TestADrainedStoreThatLacksATokenTooHidesNoRollback(t *testing.T) {
	for _, stores := range []int{3, 7} {
		for story, early := range map[string]bool{"while it is away": true, "after its hand-over": false} {
			t.Run(fmt.Sprint(stores, " ", story), func(t *testing.T) {
				inWorld(t, func(w *world) {
					n := w.found("norvale", stores)
					w.boot()
					d := drainedWitness{n, n.stores[stores-1], n.newCrew()}
					time.Sleep(3 * time.Second)
					d.away.stop()
					n.stores = n.stores[:stores-1]
					images := n.snapshot()
					time.Sleep(20 * time.Second)
					d.device.reportThrough(n.stores[0])
					n.rollBack(images)
					n.install(n.add(1, d.away.name)[0])
					n.settle(2)
					if early {
						d.showToken()
						n.suspectsALoss()
					}
					if n.handOverAndStop(d.away); early {
						time.Sleep(20 * time.Second)
						n.suspectsALoss()
					}
					d.showToken()
					n.refusesAsLost("has been rolled back")
				})
			})
		}
	}
}

// The drained store recalls the token, but the others have also lost what they saved without it.
func TestADrainedStoreThatRecallsATokenHidesNoRollbackOfAMajority(t *testing.T) {
	for _, stores := range []int{3, 7} {
		for story, synced := range map[string]bool{"it knows that it has left": true, "it does not": false} {
			t.Run(fmt.Sprint(stores, " ", story), func(t *testing.T) {
				inWorld(t, func(w *world) {
					n := w.found("norvale", stores)
					w.boot()
					d := drainedWitness{n, n.stores[stores-1], n.newCrew()}
					time.Sleep(3 * time.Second)
					images := n.snapshot()
					n.populate(100)
					time.Sleep(20 * time.Second)
					d.device.reportThrough(n.stores[0])
					d.away.stop()
					n.stores = n.stores[:stores-1]
					n.populate(10)
					n.rollBack(images)
					n.install(n.add(1, d.away.name)[0])
					if n.settle(2); synced {
						n.sync()
					}
					d.showToken()
					n.handOverAndStop(d.away)
					time.Sleep(time.Minute)
					w.must(n.raised("data_lost", true)())
				})
			})
		}
	}
}
