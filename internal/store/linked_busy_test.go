package store_test

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

func TestReadsOfABusyLinkedFactTakeTurnsAndShowEveryEarlierWrite(t *testing.T) {
	const witnesses, readers = 3000, 40
	inWorld(t, func(w *world) {
		a := w.small(3)
		a.saveLinks([2]string{"road/a1", "road/b1"}, [2]string{"road/a2", "road/b2"})
		var records []record.Record
		for i := range witnesses {
			records = append(records, a.report(fmt.Sprint("crew-", i), 2, "road/b1", "closed"))
		}
		a.save(append(records, a.report("crew", 2, "road/b2", "closed"))...)

		var turns []func()
		for _, m := range a.stores {
			for range min(runtime.GOMAXPROCS(0), runtime.NumCPU()) {
				turns = append(turns, store.TakeTurn(m.Store))
			}
		}
		var reads sync.WaitGroup
		var answered atomic.Int64
		for i := range readers {
			if i == readers/2 {
				a.fact("road/a2") // a small group needs no turn
				if answered.Load() > 0 {
					w.Error("a large group was read without a turn")
				}
				for _, done := range turns {
					done()
				}
			}
			id := []string{"road/a1", "road/b1"}[i%2]
			a.save(a.report(fmt.Sprint("late-", i), 2, id, "closed"))
			reads.Go(func() {
				fact, err := a.at(a.stores[0]).Fact(w.Context(), id, "status")
				if answered.Add(1); err != nil {
					w.Errorf("read %d: %v", i, err)
				} else if fact.Thing != id || fact.InputCount <= witnesses+i || !fact.Hazard || len(fact.SameAs) != 1 {
					w.Errorf("read %d, of %s: %+v", i, id, fact.Summary)
				}
			})
			time.Sleep(time.Millisecond)
		}
		reads.Wait()
	})
}
