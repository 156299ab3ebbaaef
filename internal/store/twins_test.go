package store_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

func TestAReplicaThatHasJustStartedHidesNoTwin(t *testing.T) {
	inWorld(t, func(w *world) {
		const bridges = 60
		a, b := w.pair(6)
		var open, closed []record.Record
		for i := range bridges {
			open = append(open, a.report("crew", 4, fmt.Sprint("bridge/A", i), "open"))
			closed = append(closed, b.report("crew", 4, fmt.Sprint("bridge/a", i), "closed"))
		}
		a.save(open...)
		time.Sleep(10 * time.Second)
		away := a.stores[5]
		a.isolate(away, memnet.Reset)
		b.save(closed...)
		time.Sleep(20 * time.Second)
		for _, m := range a.stores[:5] {
			m.stop()
		}
		a.isolate(away, memnet.Whole)
		for _, m := range a.stores[:5] {
			a.launch(m, a.operator.State.Documents())
		}
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			_, _ = a.at(away).Fact(w.Context(), "bridge/A0", "status") // each read follows the new names
		}
		for i := range bridges {
			fact, err := a.at(away).Fact(w.Context(), fmt.Sprint("bridge/A", i), "status")
			if w.must(err); mayBeClearButForAge(fact) {
				w.Errorf("%s is clear", fact.Thing)
			}
		}
	})
}
