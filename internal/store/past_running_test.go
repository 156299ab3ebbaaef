package store_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// Each call that a comparison makes to another store is held up, while home reports the opposite of what it did before.
func TestOwnReportsAreNoChangeOfAMergeThatGoesOn(t *testing.T) {
	t.Run("records", func(t *testing.T) { reportDuringAComparison(t, false) })
	t.Run("a summary", func(t *testing.T) { reportDuringAComparison(t, true) })
}

func reportDuringAComparison(t *testing.T, summarised bool) {
	inWorld(t, func(w *world) {
		if summarised {
			w.lingering(time.Hour)
		}
		b, a := w.found("tessaly", 1), w.found("norvale", 5)
		w.between = memnet.Path{Delay: 50 * time.Millisecond, BytesPerSecond: 2000, Fair: true}
		var slow atomic.Bool
		a.wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if slow.Load() && strings.Contains(r.URL.Path, "query/past/members") {
					time.Sleep(300 * time.Millisecond)
				}
				next.ServeHTTP(out, r)
			})
		}
		w.link(a, b)
		w.boot()
		var roads []string
		officer := a.officer()
		for i := range 6 {
			roads = append(roads, fmt.Sprint("road/own-", i), thingsOfPartition(record.PartitionOf(fmt.Sprint("road/own-", i)), "lane", 1)[0])
			a.sayOf(officer, "same", roads[2*i], fmt.Sprint("road/other-", i))
		}
		time.Sleep(30 * time.Second)
		w.cut(a, b, memnet.Reset)
		time.Sleep(10 * time.Second)
		w.must(b.stores[0].Store.Revoke(w.Context(), "rogue", true, true)) // so that every thing is compared
		b.populate(map[bool]int{false: 20_000, true: 500}[summarised])
		w.cut(a, b, memnet.Whole)
		time.Sleep(15 * time.Second)
		merges, err := a.api().Merges(w.Context())
		if w.must(err); len(merges.Merges) == 0 || merges.Merges[0].Ended != nil {
			w.Fatalf("the merges are %+v", merges.Merges)
		}
		slow.Store(true)
		done := make(chan struct{})
		go func() {
			defer close(done)
			for turn := range 100 {
				for _, road := range roads {
					a.save(a.report("gauge", 2, road, []string{"open", "closed", "restricted"}[turn%3]))
				}
				time.Sleep(100 * time.Millisecond)
			}
		}()
		time.Sleep(time.Second)
		page, err := a.api().MergeChanges(w.Context(), merges.Merges[0].ID, nil, client.Param("kind", "road,lane"), client.Limit(10_000))
		<-done
		w.must(err)
		for _, f := range page.Facts {
			if slices.Contains(roads, f.Thing) || strings.HasPrefix(f.Thing, "road/other-") {
				w.Errorf("the merge lists %+v", f)
			}
		}
	})
}
