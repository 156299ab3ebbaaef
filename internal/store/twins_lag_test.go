package store_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/entente/internal/model/record"
)

// The closure stands for part of a backlog, which only one replica has so far.
func TestAReplicaThatLagsHidesNoTwinThatAnotherHasPassed(t *testing.T) {
	const plain, odd = "bridge/a7", "bridge/A7"
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		replicas := n.operator.State.LatestMap().Replicas(record.PartitionOf(plain))
		launched := 0
		var busy atomic.Bool
		n.wrap = func(honest http.Handler) http.Handler {
			ahead := n.stores[launched].name == replicas[0]
			launched++
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if ahead && busy.Load() && strings.HasSuffix(r.URL.Path, "query/versions") {
					http.Error(out, "busy", http.StatusServiceUnavailable)
				} else {
					honest.ServeHTTP(out, r)
				}
			})
		}
		w.boot()
		reader := n.at(n.stores[slices.IndexFunc(n.stores, func(m *machine) bool { return !slices.Contains(replicas, m.name) })])
		n.writerOf(plain)[0].Store.Imagine(n.report("crew", 4, plain, "closed"))
		_, err := reader.Status(w.Context())
		w.must(err)

		busy.Store(true) // so the odd name's plain form is first looked for at a replica that lacks it
		n.save(n.report("crew", 4, odd, "open"))
		_, err = reader.Contested(w.Context())
		w.must(err)
		busy.Store(false)
		queue, err := reader.Contested(w.Context())
		if w.must(err); len(queue.Facts) != 1 || queue.Facts[0].Thing != odd {
			w.Errorf("beside a closed twin, the queue is %+v", queue.Facts)
		}
	})
}
