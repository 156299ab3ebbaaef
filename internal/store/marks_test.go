package store_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// restart starts a store again on its disk, after a change to that, and gives it time to refill.
func (n *network) restart(m *machine, change func(*memdisk.Disk)) {
	m.stop()
	change(m.disk)
	n.launch(m, n.operator.State.Documents())
	time.Sleep(5 * time.Second)
}

func asItIs(*memdisk.Disk)    {}
func emptied(d *memdisk.Disk) { d.Restore(nil) }

func backTo(image memdisk.Image) func(*memdisk.Disk) {
	return func(d *memdisk.Disk) { d.Restore(image) }
}

func (n *network) isWhole(reports int64) {
	n.Helper()
	if s := n.status(); s.Loss != nil || s.Observations[n.name] != reports {
		n.Errorf("the status counts %v, want %d, with the loss %+v", s.Observations, reports, s.Loss)
	}
}

func TestAnOldDiskThatRemembersAPeersFormerOneIsNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		time.Sleep(3 * time.Second)
		image := n.stores[1].disk.Copy()
		n.restart(n.stores[2], asItIs)
		n.populate(20)
		n.restart(n.stores[2], emptied)
		n.populate(20)
		n.restart(n.stores[1], backTo(image))
		n.isWhole(60)
	})
}

func TestAStoreThatWasOffWhileOthersGotNewDisksIsNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		w.must(n.operator.Change(admin.Change{Copies: 5}))
		w.boot()
		n.settle(2)
		n.populate(20)
		time.Sleep(3 * time.Second)
		n.stores[4].stop()
		for _, m := range n.stores[1:4] {
			n.restart(m, asItIs)
			n.restart(m, emptied)
		}
		n.restart(n.stores[4], asItIs)
		n.isWhole(20)
	})
}

func TestADiskFromBeforeARefillIsStillCaught(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		m := n.stores[1]
		n.restart(m, emptied)
		image := m.disk.Copy()
		n.restart(m, emptied)
		n.populate(20)
		n.stores[2].stop()
		n.restart(m, backTo(image))
		if m.Store.Ready() {
			w.Error("a disk that has gone back counts beside one peer")
		}
	})
}

func TestADoubtThatAFullDiskCannotSaveComesBack(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		m := n.stores[1]
		time.Sleep(3 * time.Second)
		image := m.disk.Copy()
		n.restart(m, asItIs)
		n.stores[2].stop()
		n.populate(20)
		n.restart(m, func(d *memdisk.Disk) { d.Restore(image); d.SetRoom(0) })
		n.restart(m, func(d *memdisk.Disk) { d.SetRoom(-1) })
		if m.Store.Ready() {
			w.Error("a restart made an old disk count")
		}
	})
}

func TestStartsThatFailAreNoLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		time.Sleep(3 * time.Second)
		n.halt()
		m := n.stores[0]
		before := m.disk.Copy()["state"]
		_, err := node.New(node.Config{Identity: n.identity(), Disk: m.disk.Mount(), Clock: host.SystemClock(), Log: slog.New(slog.DiscardHandler)})
		if w.must(err); string(m.disk.Copy()["state"]) != string(before) {
			w.Error("a start that never listened took one of the lives that the disk remembers")
		}
	})
}

func TestACrashInADropIsNoSecondLostDisk(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.stores[0].Store.BeginDrop(record.PartitionOf(thing))
		n.save(n.report("crew", 2, thing, "closed"))
		time.Sleep(3 * time.Second)
		images := n.snapshot()
		images[1] = nil
		n.rollBack(images)
		n.isWhole(1)
	})
}

func TestARollbackIsDeclaredWhenADriveShowsIt(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		time.Sleep(3 * time.Second)
		images := a.snapshot()
		a.populate(20)
		w.await(time.Minute, b.holds(counts{a.name: 20}))
		w.cut(a, b, memnet.Reset)
		a.rollBack(images)
		a.carryIn(b.carryOut(a, true))
		a.refusesAsLost("has been rolled back")
	})
}

func TestARollbackIsDeclaredAfterAnEarlierLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.loseEveryDisk()
		for range 2 { // the second follows a rollback
			a.refusesAsLost("accept-loss")
			board := a.stores[0].Board
			again := board.State().OpenLosses()[0]
			again.Life++ // another store that started in the same second has declared it too
			w.must(board.Publish(w.Context(), metadata.NewLoss(a.identity(), again)))
			w.must(a.api().AcceptLoss(w.Context()))
			time.Sleep(5 * time.Second)
			images, held := a.snapshot(), b.status().Observations[a.name]
			a.populate(20)
			w.await(time.Minute, b.holds(counts{a.name: held + 20}))
			a.rollBack(images)
		}
		a.refusesAsLost("has been rolled back")
	})
}

func TestAnEmptyDiskDoesNotTakeItsFirstMapForTheNetwork(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		first, folder := n.stores[0], n.operator.State.Documents()
		n.populate(20)
		reports := []record.Record{n.report("crew", 2, "bridge/1", "closed")}
		for _, m := range n.add(2) {
			n.install(m)
		}
		n.settle(2)
		n.halt()
		first.disk.Restore(nil)
		n.launch(first, folder)
		time.Sleep(10 * time.Minute)
		if first.Store.Save(w.Context(), reports) == nil {
			w.Error("one store of three called a report saved")
		}
		for _, m := range n.stores[1:] {
			n.launch(m, n.operator.State.Documents())
		}
		time.Sleep(10 * time.Second)
		n.isWhole(20)
	})
}

func TestAnEmptiedNetworkOfOneStoreWaitsForItsOperator(t *testing.T) {
	for _, how := range []string{metadata.Restored, metadata.Accepted} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(1)
				a.populate(50)
				dismissed, file := a.dismiss(), a.backup()
				w.await(time.Minute, b.holds(counts{a.name: 50}))
				followed, err := a.api().Changes(w.Context())
				w.must(err)
				w.await(time.Minute, b.imported(a, time.Time{}))
				for _, disk := range []func(*memdisk.Disk){emptied, asItIs} {
					a.restart(a.stores[0], disk)
					point := b.status().Imports[a.name].AsOf
					a.refusesAsLost("it has lost its data")
					time.Sleep(30 * time.Second)
					if now := b.status().Imports[a.name].AsOf; now != nil && (point == nil || now.After(*point)) {
						w.Errorf("the partner's import point has moved on to %s", now)
					}
					if _, err := dismissed.Status(w.Context(), client.Stale()); err == nil {
						w.Error("a revoked reader is back in")
					}
				}
				if how == metadata.Accepted {
					w.must(a.api().AcceptLoss(w.Context()))
				} else {
					a.restore(file)
					if _, err := dismissed.Status(w.Context()); !client.Refused(err) {
						w.Errorf("the revoked reader gets %v", err)
					}
				}
				a.answersAfterLoss(how)
				if _, err := a.api().Changes(w.Context(), client.Cursor(followed.Cursor)); !client.StartAgain(err) {
					w.Errorf("a follower from before the loss gets %v", err)
				}
				a.populate(2)
				w.await(time.Minute, func() error { return errors.Join(a.holds(counts{a.name: 52})(), b.holds(counts{a.name: 52})()) })
				w.await(time.Minute, b.imported(a, a.now()))
			})
		})
	}
}

// The lost run's wall clock was ahead of that of the stores which have been put back.
func TestARollbackIsDeclaredWhateverTheWallClocksSay(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		time.Sleep(5 * time.Second)
		w.cut(a, b, memnet.Reset)
		lost := block.Set{
			Span:    frontier.Span{Log: frontier.Log{Origin: a.name, Life: frontier.NewLife(time.Now().Add(time.Hour), 1), Partition: record.PartitionOf(thing)}, Range: frontier.Range{To: 1}},
			Records: []record.Record{a.report("crew", 2, thing, "closed")},
		}
		sealed := lost.Pack()
		sealed.Seal = lost.Sign(a.identity())
		b.carryIn(rewrite(b, a.carryOut(b, true), func(all []archive.Entry) []archive.Entry {
			return slices.Insert(all, 1, archive.Entry{Block: &sealed})
		}))
		a.rollBack(a.snapshot())
		w.cut(a, b, memnet.Whole)
		a.refusesAsLost("has been rolled back")
	})
}

func (w *world) rollBackFiveWithOneAway(reports int) *network {
	a, b := w.found("norvale", 5), w.found("tessaly", 3)
	w.must(a.operator.Change(admin.Change{Copies: 5}))
	w.link(a, b)
	w.boot()
	a.settle(2)
	images := a.snapshot()
	a.populate(reports)
	w.await(time.Minute, b.holds(counts{a.name: int64(reports)}))
	a.halt()
	a.stores = a.stores[:4]
	a.rollBack(images)
	return a
}

func TestARollbackOfFiveIsDeclaredWithOneAway(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.rollBackFiveWithOneAway(300)
		w.await(time.Minute, n.alarmed("has been rolled back"))
		if s, err := n.api().Status(w.Context()); err == nil {
			w.Errorf("four old disks answer with %v", s.Observations)
		}
	})
}

func TestACarriedImportPointOutlivesAnyOneDisk(t *testing.T) {
	for lost := range 3 {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.found("norvale", 3), w.found("tessaly", 3)
				w.boot()
				b.populate(20)
				before := b.now()
				time.Sleep(time.Second)
				a.carryIn(b.carryOut(a, false))
				images := a.snapshot()
				images[lost] = nil
				a.rollBack(images)
				w.await(10*time.Second, a.imported(b, before))
			})
		})
	}
}
