package store_test

import (
	"fmt"
	"testing"
	"time"

	"entente/client"
	"entente/internal/record"
)

func TestADefaultReadShowsOnlyWhatIsSaved(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		lucky, full, dead := n.stores[0], n.stores[1], n.stores[2]
		n.save(n.report("crew", 2, "bridge/1", "open"))
		closure := n.report("crew", 2, "bridge/1", "closed")
		dead.stop()
		full.disk.SetRoom(0)
		if lucky.Store.Save(w.Context(), []record.Record{closure}) == nil {
			w.Fatal("one disk of three saved a report")
		}
		reader := n.client(n.operator.OperatorToken(), lucky)
		if fact, err := reader.Fact(w.Context(), "bridge/1", "status"); err == nil {
			w.Errorf("a default read shows %v, which one disk holds", fact.Value)
		}
		if fact, err := reader.Fact(w.Context(), "bridge/1", "status", client.Stale()); err != nil || !fact.Stale {
			w.Errorf("a stale read gives %+v, %v", fact, err)
		}

		// Once it has been shown, it outlives that disk.
		full.disk.SetRoom(-1)
		fact, err := reader.Fact(w.Context(), "bridge/1", "status")
		w.must(err)
		images := n.snapshot()
		images[0] = nil
		n.rollBack(images)
		if after := n.fact("bridge/1"); fact.Value.Text != "closed" || after.Value != fact.Value {
			w.Errorf("the bridge was shown as %v, and then as %v", fact.Value, after.Value)
		}
	})
}

func TestAReadDoesNotWaitForAReplicaToCatchUpOnWhatIsSaved(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		full := n.stores[2]
		full.disk.SetRoom(0)
		n.save(n.report("crew", 2, "bridge/1", "closed"))
		time.Sleep(3 * time.Second)
		n.stores[1].stop()
		if fact := n.fact("bridge/1"); fact.Value.Text != "closed" {
			w.Errorf("the bridge is %v", fact.Value)
		}
	})
}

func TestABackupOfFullDisksLeavesOutWhatNoMajorityTook(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		time.Sleep(5 * time.Second)
		for i, lucky := range n.stores {
			for _, m := range n.stores {
				m.disk.SetRoom(0)
			}
			lucky.disk.SetRoom(-1)
			_ = lucky.Store.Save(w.Context(), []record.Record{n.report("crew", 2, fmt.Sprint("line/", i), "open")}) // it has no majority
			lucky.disk.SetRoom(0)
		}
		n.backup()
	})
}
