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

func TestEachReplicaJudgesAnImportForItself(t *testing.T) {
	inWorld(t, func(w *world) {
		const facts = 2 * logstore.SmallBlock
		origin, n := w.apart(1, 0)
		records := slices.Repeat([]record.Record{origin.report("crew", 2, "road/1", "closed")}, facts)
		for i := range records {
			records[i].Attribute, records[i].Seq = fmt.Sprint("lane-", i), uint64(1000+i)
		}
		origin.save(records...)
		time.Sleep(10 * time.Second)
		w.cut(origin, n, memnet.Whole)
		n.merges(origin, 10*time.Second)
		for _, m := range n.stores {
			if judged := m.Store.Judged(); judged < facts {
				w.Errorf("%s shows %d facts, and has judged %d", m.name, facts, judged)
			}
			if m.Store.TakesAnothersWord() {
				w.Errorf("%s has not unpacked the blocks itself", m.name)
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
