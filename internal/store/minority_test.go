package store_test

import (
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
)

// refusesAndPages checks that a default read is refused, that a stale one is labelled and whole, and that an alarm is raised.
func (n *network) refusesAndPages(alarm string, reports int64) {
	n.Helper()
	n.await(time.Minute, n.raised(alarm, true))
	if s, err := n.api().Status(n.Context()); err == nil {
		n.Errorf("a default read gives %+v", s)
	}
	if s, err := n.at(n.stores[0]).Status(n.Context(), client.Stale()); err != nil || !s.Stale || s.Observations[n.name] != reports {
		n.Errorf("a stale read gives %+v, %v", s, err)
	}
}

// The two may have been the only holders of the last reports, and nothing on the third can show that they were not.
func TestOneWholeStoreOfThreeRefusesAndPages(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		time.Sleep(3 * time.Second)
		n.stores[2].stop()
		n.restart(n.stores[1], emptied)
		n.refusesAndPages("no_majority", 20)
		n.restart(n.stores[2], emptied)
		n.refusesAndPages("data_lost", 20)
		w.must(n.api().AcceptLoss(w.Context()))
		n.answersAfterLoss(metadata.Accepted)
	})
}

func TestAStoreThatIsEmptiedInAMoveBesideADeadOneRefusesAndPages(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		time.Sleep(3 * time.Second)
		dead := n.stores[2]
		dead.stop()
		added := n.add(1, dead.name)[0]
		n.stores[1].stop()
		n.install(added)
		n.restart(n.stores[1], emptied)
		n.refusesAndPages("no_majority", 20)
		n.restart(dead, asItIs)
		n.settle(2)
		n.isWhole(20)
	})
}
