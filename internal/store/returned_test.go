package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"entente/internal/archive"
	"entente/internal/block"
	"entente/internal/charter"
	"entente/internal/frontier"
	"entente/internal/memnet"
	"entente/internal/record"
	"entente/internal/testkit/knownissue"
)

// A spare that was once started alone has a doubt from before the lost disk's last life, as has a new disk on a slow clock.
func TestAnUnsavedReportIsNoLossWhateverTheNewDisksDate(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		m := a.stores[0]
		part := func(cut memnet.Cut) {
			for _, other := range append(slices.Clone(a.stores[1:]), a.gateway) {
				w.net.Cut(m.name, other.name, cut)
				w.net.Cut(other.name, m.name, cut)
			}
		}
		m.stop()
		own := m.disk.Copy()
		part(memnet.Silent)
		a.restart(m, emptied)
		m.stop()
		spare := m.disk.Copy()
		part(memnet.Whole)
		a.restart(m, backTo(own))
		a.populate(5)
		w.await(time.Minute, b.holds(counts{a.name: 5}))

		unsaved := block.Set{
			Span:    frontier.Span{Log: frontier.Log{Origin: a.name, Life: m.Store.Life(), Partition: record.PartitionOf("bridge/77")}, Range: frontier.Range{To: 1}},
			Records: []record.Record{a.report("crew", 2, "bridge/77", "closed")},
		}
		sealed := unsaved.Pack()
		sealed.Seal = unsaved.Sign(a.identity())
		drive := rewrite(b, a.carryOut(b, true), func(all []archive.Entry) []archive.Entry {
			return slices.Insert(all, slices.IndexFunc(all, isBlock), archive.Entry{Block: &sealed})
		})
		time.Sleep(5 * time.Second)
		a.restart(m, backTo(spare))
		w.await(time.Minute, a.holds(counts{a.name: 5}))
		a.restart(a.stores[1], asItIs)
		a.restart(a.stores[2], asItIs)

		b.carryIn(drive)
		w.await(2*time.Minute, a.alarmed("has handed back reports"))
		w.await(time.Minute, a.holds(counts{a.name: 6}))
		a.isWhole(6)
	})
}

func TestABackupShowsARollbackWithAStoreAway(t *testing.T) {
	for away := range 3 { // one of which has sealed the backup's only report
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				images := n.snapshot()
				n.populate(1)
				file := n.backup()
				n.rollBack(images)
				n.stores[away].stop()
				n.stores = slices.Delete(n.stores, away, away+1)
				n.restore(file)
				n.answersAfterLoss(charter.Restored)
			})
		})
	}
}

// acceptsALossOnAFastClock leaves a network as if a store whose clock was an hour ahead had declared a loss.
func (n *network) acceptsALossOnAFastClock() {
	ahead, all := time.Now().Add(time.Hour), make([]record.Partition, record.Partitions)
	for p := range all {
		all[p] = record.Partition(p)
	}
	n.publish(charter.NewLoss(n.identity(), charter.Loss{Disks: []string{"gone/0/0"}, Partitions: all, Life: uint64(frontier.NewLife(ahead, 1)), At: ahead}))
	n.must(n.api().AcceptLoss(n.Context()))
	time.Sleep(3 * time.Second)
}

func TestALossOnAFastClockExcusesNoLaterRollback(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.acceptsALossOnAFastClock()
		images := a.snapshot()
		a.rollBack(images)
		a.populate(20)
		w.await(time.Minute, b.holds(counts{a.name: 20}))
		time.Sleep(3 * time.Second)
		if a.alarmed("has been rolled back")() == nil {
			w.Fatal("a rollback is declared before anything is lost")
		}
		a.rollBack(images)
		w.await(time.Minute, a.alarmed("has been rolled back"))
	})
}

func TestALossOnAFastClockExcusesNoRollbackOfStoresThatStartedEmpty(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.acceptsALossOnAFastClock()
		for _, m := range a.stores {
			a.restart(m, emptied)
			w.await(time.Minute, a.holds(counts{}))
		}
		time.Sleep(3 * time.Second)
		images := a.snapshot()
		a.populate(20)
		w.await(time.Minute, b.holds(counts{a.name: 20}))
		time.Sleep(3 * time.Second)
		a.rollBack(images)
		time.Sleep(time.Minute)
		knownissue.Shows(w.T, "wall-clock-excuses-a-rollback", a.alarmed("has been rolled back")() != nil, "no loss is declared")
	})
}
