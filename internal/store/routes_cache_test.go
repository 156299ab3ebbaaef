package store_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

// Whoever asks, and whether the answer is a page, a stream or an error, no cache may keep it.
func TestNoRoutesAnswerMayBeCached(t *testing.T) {
	inWorld(t, func(world *world) {
		n := world.found("norvale", 3)
		world.boot()
		w := walk{network: n, at: n.stores[2], entries: n.routeEntries(), guarded: []string{"road/1", "road/unreported"}, then: n.now()}
		for _, path := range []string{"/v1/nothing", "/ogc", "/ogc/collections", "/field/stores"} {
			w.entries = append(w.entries, routeEntry{method: http.MethodGet, path: path, samples: []string{""}})
		}
		n.save(n.report("witness", 2, "road/1", "open"))
		tokens, statuses := n.tokensOfEachRole("good-"), map[int]bool{}
		tokens["nobody"] = ""
		forbidsCaching := func(a walked) bool {
			statuses[a.status] = true
			return a.header == nil || slices.Equal(a.header.Values("Cache-Control"), []string{"no-store"})
		}
		w.each("with a majority", tokens, "", forbidsCaching)
		n.isolate(w.at, memnet.Reset)
		time.Sleep(30 * time.Second)
		w.only(func(e routeEntry) bool { return e.ReadOnly }).each("alone", tokens, "", forbidsCaching)
		for _, status := range []int{http.StatusOK, http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusServiceUnavailable} {
			if !statuses[status] {
				w.Errorf("no answer was a %d", status)
			}
		}
	})
}
