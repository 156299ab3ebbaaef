package store_test

import (
	"errors"
	"testing"
	"time"
)

func TestARepairedNetworkBearsTheNextFailure(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		w.boot()
		n.populate(200)
		for _, dead := range n.stores[3:] {
			n.kill(dead.name)
			n.repairAway(dead)
		}
		n.kill(n.stores[2].name)
		time.Sleep(20 * time.Second)
		n.populate(200)
		w.must(n.holds(counts{n.name: 400})())
	})
}

func TestALossBesideARepairedStoreCanBeEnded(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		w.boot()
		n.populate(200)
		dead := n.stores[4]
		n.kill(dead.name)
		n.repairAway(dead)
		for _, m := range n.stores[1:3] {
			m.stop()
			m.disk.Restore(nil)
		}
		for _, m := range n.stores[1:3] {
			n.launch(m, n.operator.State.Documents())
		}
		w.await(time.Minute, func() error {
			if len(n.state().OpenLosses()) == 0 {
				return errors.New("no loss is declared")
			}
			return nil
		})
		time.Sleep(15 * time.Second)
		n.save(n.report("crew", 2, "bridge/1", "closed"))
		w.must(n.api().AcceptLoss(w.Context()))
		if got := n.fact("bridge/1").Value.Text; got != "closed" {
			w.Errorf("the bridge is %s", got)
		}
	})
}
