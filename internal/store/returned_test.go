package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/admin"
)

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
				n.answersAfterLoss(metadata.Restored)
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
	n.publish(metadata.NewLoss(n.identity(), metadata.Loss{Disks: []string{"gone/0/0"}, Partitions: all, Life: uint64(frontier.NewLife(ahead, 1)), At: ahead}))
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
		w.await(time.Minute, a.alarmed("has been rolled back"))
	})
}

func TestALossExcusesNoRollbackOfAStoreThatRanOnThroughIt(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		a.acceptsBadBlocks(record.PartitionOf("bridge/77"))
		images := a.snapshot()
		a.save(a.report("crew", 2, "bridge/77", "closed"))
		w.await(time.Minute, b.holds(counts{a.name: 1}))
		a.rollBack(images)
		w.await(time.Minute, a.alarmed("has been rolled back"))
	})
}

func TestARetryIsKnownAcrossTheLifeThatALossBegins(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		first := n.report("crew", 2, "bridge/77", "closed")
		n.save(first)
		n.acceptsALossOnAFastClock()
		n.save(n.report("other", 2, "bridge/77", "closed"))
		before := n.appended()
		if n.save(first); n.appended() != before || n.status().Observations[n.name] != 2 {
			w.Errorf("%d records are appended, and the status is %+v", n.appended()-before, n.status())
		}
	})
}

// fiveLoseOneReport rolls back some of five stores past a report that has crossed. The last is away from then on.
func (w *world) fiveLoseOneReport(old ...int) (n *network, away *machine) {
	n, partner := w.found("norvale", 5), w.found("tessaly", 3)
	w.must(n.operator.Change(admin.Change{Copies: 5}))
	w.link(n, partner)
	w.boot()
	n.settle(2)
	n.populate(20)
	w.await(time.Minute, partner.holds(counts{n.name: 20}))
	images := n.snapshot()
	for i, m := range n.stores[:4] {
		if !slices.Contains(old, i) {
			m.stop()
			images[i] = m.disk.Copy()
		}
	}
	n.save(n.report("crew", 2, "bridge/77", "closed"))
	w.await(time.Minute, partner.holds(counts{n.name: 21}))
	away, n.stores = n.stores[4], n.stores[:4]
	away.stop()
	if n.rollBack(images); slices.Contains(old, 4) {
		away.disk.Restore(images[4])
	}
	return n, away
}

// suspectsALoss checks that the network pages, and that every store answers with the label.
func (n *network) suspectsALoss() {
	n.Helper()
	n.await(2*time.Minute, n.alarmed("may have been rolled back"))
	n.must(n.raised("data_lost", true)())
	n.await(time.Minute, func() error {
		for _, m := range n.stores {
			if s, err := n.at(m).Status(n.Context()); err != nil || s.Stale || s.Loss == nil || !s.Loss.Suspected || s.Loss.Ended != "" {
				return fmt.Errorf("%s answers %+v: %w", m.name, s, err)
			}
		}
		return nil
	})
}

func TestOneReportShowsARollbackOfFiveWithOneAway(t *testing.T) {
	inWorld(t, func(w *world) {
		n, away := w.fiveLoseOneReport(0, 1, 2, 3, 4)
		n.suspectsALoss()
		w.await(time.Minute, n.holds(counts{n.name: 21}))
		n.stores = append(n.stores, away)
		n.restart(away, asItIs)
		w.await(time.Minute, n.holds(counts{n.name: 21}))
		n.suspectsALoss() // though it now has the report, from its peers
		w.must(n.api().AcceptLoss(w.Context()))
		n.answersAfterLoss(metadata.Accepted)
	})
}

func TestASuspicionEndsWhenTheStoreThatWasAwayHasTheReport(t *testing.T) {
	inWorld(t, func(w *world) {
		n, away := w.fiveLoseOneReport(0, 1)
		n.suspectsALoss()
		n.stores = append(n.stores, away)
		n.restart(away, asItIs)
		w.await(time.Minute, n.raised("data_lost", false))
		w.await(time.Minute, n.holds(counts{n.name: 21}))
		n.isWhole(21)
	})
}
