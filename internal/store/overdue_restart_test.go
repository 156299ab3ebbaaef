package store_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

// Twins are judged where they are asked for, which need not be a replica of either.
func TestAStoreThatHasJustStartedWaitsForTheTimeBeforeItAgesTwins(t *testing.T) {
	const plain, odd = "bridge/a7", "bridge/A7"
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		var heldUntil atomic.Int64
		n.wrap = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, "time/") {
					time.Sleep(time.Until(time.UnixMilli(heldUntil.Load())))
				}
				honest.ServeHTTP(out, r)
			})
		}
		w.boot()
		n.save(n.report("crew", 4, plain, "open"), n.report("crew", 4, odd, "open"))
		replicas := n.operator.State.LatestMap().Replicas(record.PartitionOf(odd))
		m := n.stores[slices.IndexFunc(n.stores, func(m *machine) bool { return !slices.Contains(replicas, m.name) })]
		for restarts := range 6 {
			fact, err := n.at(m).Fact(w.Context(), odd, "status")
			if w.must(err); fact.Overdue || !fact.Clear {
				w.Errorf("after %d restarts: %s", restarts, fact.Sentence)
			}
			time.Sleep(5 * time.Second)
			heldUntil.Store(time.Now().Add(1500 * time.Millisecond).UnixMilli())
			m.stop()
			n.launch(m, n.operator.State.Documents())
		}
	})
}
