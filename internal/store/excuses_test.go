package store_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"entente/internal/charter"
	"entente/internal/record"
)

func (n *network) backupThrough(m *machine) []byte {
	var file bytes.Buffer
	n.must(m.Store.Backup(n.Context(), &file))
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
				n.answersAfterLoss(charter.Restored)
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
		if first.Store.Backup(w.Context(), io.Discard) == nil {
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

func TestARestoreDoesNotDeclareABadBlockAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		// This leaves the disk as if the block had held the report.
		n.acceptsBadBlocks(record.PartitionOf("bridge/77"))
		images := n.snapshot()
		n.save(n.report("crew", 2, "bridge/77", "closed"))
		file := n.backup()
		time.Sleep(3 * time.Second)
		n.rollBack(images)
		if loaded := n.restore(file); loaded.Added != 1 {
			w.Errorf("restored %+v", loaded)
		}
		n.answersAfterLoss(charter.Accepted)
	})
}
