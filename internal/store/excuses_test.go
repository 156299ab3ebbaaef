package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memdisk"
)

func (n *network) backupThrough(m *machine) []byte {
	var file bytes.Buffer
	n.must(m.Backups.Backup(n.Context(), &file))
	return file.Bytes()
}

func TestOneBadDiskHidesNoRollbackFromARestore(t *testing.T) {
	for _, story := range []string{"an older snapshot", "a healed block", "no snapshot"} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				first := n.stores[0]
				older := first.disk.Copy()
				n.populate(20)
				if story == "a healed block" {
					first.Store.FindBadBlock(0)
				}
				time.Sleep(30 * time.Second)
				images := n.snapshot()
				switch story {
				case "an older snapshot":
					images[0] = older
				case "no snapshot":
					images[0] = nil
				}
				n.populate(20)
				file := n.backupThrough(first)
				n.rollBack(images)
				n.restore(file)
				n.answersAfterLoss(metadata.Restored)
			})
		})
	}
}

func TestARestoreBesideTwoWholeDisksDeclaresNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		time.Sleep(10 * time.Second)
		first, others := n.stores[0], n.stores[1:]
		file := n.backupThrough(first)
		for _, m := range others {
			m.disk.SetRoom(0)
		}
		if first.Store.Save(w.Context(), []record.Record{n.report("crew", 2, "bridge/77", "closed")}) == nil {
			w.Fatal("one disk of three has saved a report")
		}
		if first.Backups.Backup(w.Context(), io.Discard) == nil {
			w.Error("a backup has a report that was not saved, which a restore would take for a loss")
		}
		first.stop()
		for _, m := range others {
			m.disk.SetRoom(-1)
		}
		n.restart(first, emptied)
		n.restore(file)
		n.isWhole(20)
	})
}

// acceptsBadBlocks has every store find one in a partition, which is a loss.
func (n *network) acceptsBadBlocks(p record.Partition) {
	for _, m := range n.stores {
		m.Store.FindBadBlock(p)
	}
	n.acceptsTheLoss()
}

func (n *network) acceptsTheLoss() {
	n.await(time.Minute, n.alarmed("may have lost"))
	n.must(n.api().AcceptLoss(n.Context()))
	time.Sleep(10 * time.Second)
}

func TestABadBlockInOnePartitionExcusesNoRollbackOfASoleStore(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(1)
		a.acceptsBadBlocks(0)
		images := a.snapshot()
		a.populate(20)
		w.await(time.Minute, b.holds(counts{a.name: 20}))
		time.Sleep(3 * time.Second)
		a.rollBack(images)
		w.await(time.Minute, a.alarmed("has been rolled back"))
	})
}

func TestABadBlockExcusesNoRollbackOfALaterLife(t *testing.T) {
	for name, stores := range map[string]int{"one store": 1, "three": 3} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(stores)
				a.acceptsBadBlocks(record.PartitionOf("bridge/77"))
				images := a.snapshot()
				a.rollBack(images)
				a.save(a.report("crew", 2, "bridge/77", "closed"))
				w.await(time.Minute, b.holds(counts{a.name: 1}))
				time.Sleep(3 * time.Second)
				a.rollBack(images)
				w.await(time.Minute, a.alarmed("has been rolled back"))
			})
		})
	}
}

// losesAReportToBadBlocks saves a report, and then leaves every disk as if an unreadable block had held it.
func (n *network) losesAReportToBadBlocks(meanwhile func()) {
	images := n.snapshot()
	n.save(n.report("crew", 2, "bridge/77", "closed"))
	meanwhile()
	n.gateway.stop()
	for _, m := range n.stores {
		m.stop()
	}
	for i, m := range n.stores {
		n.restart(m, backTo(images[i]))
	}
	n.acceptsBadBlocks(record.PartitionOf("bridge/77"))
	n.launch(n.gateway, n.operator.State.Documents())
}

func TestARestoreDoesNotDeclareABadBlockAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		var file []byte
		n.losesAReportToBadBlocks(func() { file = n.backup() })
		if loaded := n.restore(file); loaded.Added != 1 {
			w.Errorf("restored %+v", loaded)
		}
		n.answersAfterLoss(metadata.Accepted)
	})
}

func TestABadBlockExcusesNoRollbackThatABackupShowsOfALaterReport(t *testing.T) {
	for name, restarted := range map[string]bool{"the same process": false, "a later one": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 1)
				w.boot()
				n.acceptsBadBlocks(record.PartitionOf("bridge/77"))
				images := n.snapshot()
				if restarted {
					n.rollBack(images)
				}
				n.save(n.report("crew", 2, "bridge/77", "closed"))
				file := n.backup()
				time.Sleep(3 * time.Second)
				n.rollBack(images)
				n.restore(file)
				if loss := n.status().Loss; !loss.RolledBack {
					w.Errorf("the last loss is %+v", loss)
				}
			})
		})
	}
}

func TestALossOfOnePartitionHidesNoRollbackOfTheRest(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		time.Sleep(3 * time.Second)
		images := n.snapshot()
		n.populate(20)
		file := n.backup()
		time.Sleep(3 * time.Second)
		n.rollBack(images)
		n.acceptsBadBlocks(0)
		n.restore(file)
		if loss := n.status().Loss; !loss.RolledBack {
			w.Errorf("the last loss is %+v", loss)
		}
	})
}

func TestARestoreDoesNotDeclareARetiredStoresBadBlockAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		var file []byte
		n.losesAReportToBadBlocks(func() { file = n.backup() })
		old, keys := n.stores[0], n.identity().Keyring()
		n.install(n.add(1, old.name)[0])
		n.stores = n.stores[1:]
		n.settle(2)
		old.stop()
		w.must(n.operator.Add(n.state().Documents()...))
		_, err := n.operator.Retire(old.name, false)
		w.must(err)
		n.publish(n.operator.State.Documents()...)
		opened, err := archive.Readdress(bytes.NewReader(file), keys, []trust.PublicKey{n.identity().PublicKey()})
		w.must(err)
		if loaded, err := n.api().Restore(w.Context(), opened); err != nil || loaded.Added != 1 {
			w.Errorf("restored %+v, %v", loaded, err)
		}
		n.answersAfterLoss(metadata.Accepted)
	})
}

func TestHealedBlocksExcuseNoRollbackOfTheSameLife(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		for _, m := range a.stores {
			m.Store.FindBadBlock(0)
			time.Sleep(30 * time.Second)
		}
		images := a.snapshot()
		a.populate(20)
		w.await(time.Minute, b.holds(counts{a.name: 20}))
		time.Sleep(3 * time.Second)
		a.rollBack(images)
		a.refusesAsLost("has been rolled back")
	})
}

func TestADeclaredLossIsNoRollbackWhenItIsHandedBack(t *testing.T) {
	for name, stores := range map[string]int{"one store": 1, "three": 3} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(stores)
				a.losesAReportToBadBlocks(func() { w.await(time.Minute, b.holds(counts{a.name: 1})) })
				w.await(time.Minute, a.holds(counts{a.name: 1}))
				a.answersAfterLoss(metadata.Accepted)
			})
		})
	}
}

func TestAnEarlierLossHidesNoRollbackWhileTheSealerIsAway(t *testing.T) {
	for away := range 3 { // one of which has written the report that is lost
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				n.populate(1)
				file, sealer := n.backup(), n.stores[away]
				n.rollBack(make([]memdisk.Image, 3))
				n.restore(file)
				time.Sleep(10 * time.Second)
				n.rollBack(n.snapshot())
				n.populate(20)
				for _, m := range n.stores { // so that each remembers the others' lives
					n.must(errors.Join(m.Store.Save(w.Context(), []record.Record{n.report("crew", 2, "road/77", "open")})...))
				}
				time.Sleep(30 * time.Second)
				images := n.snapshot()
				n.save(n.report("crew", 2, "bridge/77", "closed"))
				file = n.backupThrough(sealer)
				sealer.stop()
				n.stores = slices.Delete(n.stores, away, away+1)
				n.rollBack(slices.Delete(images, away, away+1))
				n.restore(file)
				if loss := n.status().Loss; !loss.RolledBack {
					w.Errorf("the last loss is %+v", loss)
				}
			})
		})
	}
}
