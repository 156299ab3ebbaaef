package store_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
)

func TestAnEmptiedStoreVouchesForNoOldDisk(t *testing.T) {
	for _, story := range []string{"it returns later", "all start together", "it has been drained"} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				old, behind, lost := n.stores[0], n.stores[1], n.stores[2]
				n.save(n.report("crew", 4, thing, "open"))
				time.Sleep(3 * time.Second)
				behind.stop()
				image := old.disk.Copy()
				n.save(n.report("crew", 4, thing, "closed"))
				lost.stop()
				old.stop()
				old.disk.Restore(image)
				lost.disk.Restore(nil)
				n.launch(old, n.operator.State.Documents())
				n.launch(behind, n.operator.State.Documents())
				if story != "all start together" {
					time.Sleep(20 * time.Second)
				}
				if story == "it has been drained" {
					n.stores = n.stores[:2]
					n.install(n.add(1, lost.name)[0])
					n.settle(2)
				}
				n.launch(lost, n.operator.State.Documents())
				defer lost.stop()
				for range 300 {
					if fact, err := n.at(old).Fact(w.Context(), thing, "status"); err == nil && (fact.Clear || !fact.Unconfirmed) {
						w.Fatalf("the closed bridge is %+v, with %+v", fact.Summary, fact.Freshness)
					}
					time.Sleep(100 * time.Millisecond)
				}
				w.must(n.api().AcceptLoss(w.Context()))
				n.answersAfterLoss(metadata.Accepted)
			})
		})
	}
}

func TestAnOperatorDeclaresARollbackThatNothingShows(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		for rollbacks := 1; rollbacks <= 2; rollbacks++ {
			time.Sleep(5 * time.Second)
			images := n.snapshot()
			n.save(n.report("crew", 4, thing, "closed"))
			n.rollBack(images)
			for _, m := range n.stores { // a client may put one call to each
				w.await(time.Minute, func() error { return n.at(m).AcceptRollback(w.Context()) })
			}
			if n.answersAfterLoss(metadata.Accepted); len(n.state().Losses()) != rollbacks {
				w.Fatalf("after %d rollbacks the losses are %+v", rollbacks, n.state().Losses())
			}
		}
	})
}

func TestAnEarlierBackupShowsARollbackToTheNext(t *testing.T) {
	for _, stores := range []int{1, 3, 7} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", stores)
				w.boot()
				n.save(n.report("crew", 4, thing, "open"))
				images := n.snapshot()
				n.save(n.report("crew", 4, thing, "closed"))
				var monday bytes.Buffer
				w.must(n.api().Backup(w.Context(), &monday))
				n.rollBack(images)
				time.Sleep(5 * time.Second)
				if n.api().BackupAfter(w.Context(), io.Discard, bytes.NewReader(monday.Bytes())) == nil {
					w.Error("a backup was added to one that has more than the network")
				}
				n.suspectsALoss()
				_, err := n.api().Restore(w.Context(), &monday)
				if w.must(err); n.fact(thing).Value.Text != "closed" || len(n.state().Suspicions()) > 0 {
					w.Errorf("after the restore the bridge is %+v", n.fact(thing))
				}
			})
		})
	}
}

func TestACrewThatARollbackForgotShowsIt(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		time.Sleep(3 * time.Second)
		images := n.snapshot()
		time.Sleep(20 * time.Second)
		device := n.newCrew()
		device.reportThrough(n.stores...)
		n.rollBack(images)
		time.Sleep(5 * time.Second)
		_ = device.tryReport(n.stores...) // it is refused
		n.refusesAsLost("has been rolled back")
	})
}
