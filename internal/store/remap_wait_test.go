package store_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
)

// staysOn checks that the last map to have settled is still of one version after a while.
func (n *network) staysOn(version int) {
	n.Helper()
	time.Sleep(20 * time.Second)
	if got := n.state().MapsInUse()[0].Version; got != version {
		n.Fatalf("map %d has settled", got)
	}
}

// beginLatest begins the latest map, as if all its stores had just answered.
func (n *network) beginLatest() {
	_ = n.stores[0].Board.Publish(n.Context(), metadata.NewBegun(n.identity(), n.operator.State.LatestMap().ID)) // it spreads in any case
}

func TestAReplacedStoreServesUntilItsSuccessorRuns(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(200)
		successor := n.add(1, n.stores[1].name)[0]
		n.staysOn(1)
		n.kill(n.stores[2].name)
		time.Sleep(5 * time.Second)
		n.populate(200)
		n.install(successor)
		n.settle(2)
		n.kill(n.stores[1].name)
		w.must(n.holds(counts{n.name: 400})())
	})
}

func TestAMapIsNotSettledByTheDeathOfTheStoreThatItAdds(t *testing.T) {
	inWorld(t, func(w *world) {
		w.repairAfter = 2 * time.Second
		n := w.found("norvale", 3)
		w.boot()
		n.populate(200)
		dead := n.add(1, n.stores[1].name)[0]
		n.beginLatest()
		n.staysOn(1)
		n.install(n.add(1, dead.name)[0])
		n.settle(3)
		n.kill(n.stores[1].name)
		w.must(n.holds(counts{n.name: 200})())
	})
}

func TestAnAddedStoreThatDiesWhileItCopiesIsRepaired(t *testing.T) {
	inWorld(t, func(w *world) {
		w.repairAfter = 40 * time.Second
		n := w.found("norvale", 3)
		w.boot()
		dead := n.add(1)[0]
		n.beginLatest()
		n.staysOn(1)
		w.await(2*time.Minute, func() error {
			if m := n.state().MapsInUse()[0]; m.Version != 2 || len(m.Held(dead.name)) > 0 {
				return fmt.Errorf("map %s is the last to have settled", m.ID)
			}
			return nil
		})
	})
}

func TestADiskThatIsLostWhileADeadStoreIsDrainedRefills(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 4)
		w.boot()
		n.populate(500)
		time.Sleep(3 * time.Second)
		lost, slow, dead := n.stores[1], n.stores[2], n.stores[3]
		n.kill(dead.name)
		time.Sleep(3 * time.Second)
		slow.disk.SetSyncTime(2 * time.Second)
		go n.add(0, dead.name)
		for n.stores[0].Store.Stats().MapVersion < 2 || lost.Store.Stats().MapVersion < 2 || n.stores[0].Store.Stats().NotReady > 0 {
			time.Sleep(time.Millisecond)
		}
		n.restart(lost, emptied)
		slow.disk.SetSyncTime(time.Millisecond)
		n.settle(2)
		w.await(time.Minute, n.allReady)
		n.isWhole(500)
	})
}
