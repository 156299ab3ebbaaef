package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/storage/run"
	"example.org/entente/internal/testkit/memnet"
)

// importsLanes has a network import one large block, once all but its first few stores have been killed. It returns the facts in it.
func importsLanes(w *world, alive int) (_ *network, facts int64) {
	facts = 2 * logstore.SmallBlock
	origin, n := w.apart(1, 0)
	records := slices.Repeat([]record.Record{origin.report("crew", 2, "road/1", "closed")}, int(facts))
	for i := range records {
		records[i].Attribute, records[i].Seq = fmt.Sprint("lane-", i), uint64(1000+i)
	}
	origin.save(records...)
	for _, m := range n.stores[alive:] {
		n.kill(m.name)
	}
	time.Sleep(10 * time.Second)
	w.cut(origin, n, memnet.Whole)
	time.Sleep(10 * time.Second) // a read would judge for itself
	return n, facts
}

func TestTwoReplicasJudgeAnImportAndTheThirdBorrows(t *testing.T) {
	inWorld(t, func(w *world) {
		n, facts := importsLanes(w, 3)
		var judges, unpackers int
		for _, m := range n.stores {
			stats := m.Store.Stats()
			if m.Store.Judged() >= facts {
				judges++
			} else if stats.BorrowedVerdicts < facts {
				w.Errorf("%s has judged %d facts of %d, and borrowed %d", m.name, m.Store.Judged(), facts, stats.BorrowedVerdicts)
			}
			if stats.BorrowedRecords == 0 {
				unpackers++
			}
			if got, want := m.Store.Totals(), n.stores[0].Store.Totals(); got != want || got.Facts < facts {
				w.Errorf("%s has the totals %+v, and the first store %+v", m.name, got, want)
			}
		}
		if judges != 2 || unpackers != 2 {
			w.Errorf("%d replicas judged, and %d unpacked", judges, unpackers)
		}
	})
}

func TestNoReplicaTakesTheWordOfOneOther(t *testing.T) {
	inWorld(t, func(w *world) {
		n, facts := importsLanes(w, 2)
		for _, m := range n.stores[:2] {
			if stats := m.Store.Stats(); m.Store.Judged() < facts || stats.BorrowedRecords+stats.BorrowedVerdicts > 0 || m.Store.TakesAnothersWord() {
				w.Errorf("%s has judged %d facts of %d, and has %+v", m.name, m.Store.Judged(), facts, stats)
			}
		}
	})
}

func TestOnlyAPictureThatWasWrongRaisesAnAlarm(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		n.stores[0].Store.NoteSpoiled(run.ErrDamaged)
		w.must(n.raised("picture_wrong", false)())
		n.stores[0].Store.NoteSpoiled(fmt.Errorf("%w: a verdict", picture.ErrWrong))
		w.must(n.raised("picture_wrong", true)())
	})
}

func TestEachReplicaDecodesASummaryForItself(t *testing.T) {
	inWorld(t, func(w *world) {
		_, n := w.summarised(closedBridge)
		for _, m := range n.stores {
			if m.Store.TakesAnothersWord() {
				w.Errorf("%s has not decoded the rows itself", m.name)
			}
		}
	})
}
