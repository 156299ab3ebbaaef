package store_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
)

func TestFollowersThatWaitDoNotEachLookAndAreAllTold(t *testing.T) {
	const followers, idle = 40, 20 * time.Second
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		var calls atomic.Int64
		n.wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "query/changes") {
					calls.Add(1)
				}
				next.ServeHTTP(out, r)
			})
		}
		w.boot()
		n.populate(100)
		api := n.at(n.stores[0])
		start, err := api.Changes(w.Context(), client.Param("from_now", "true"))
		w.must(err)
		each, began := calls.Load(), time.Now()
		var all sync.WaitGroup
		for i := range followers {
			all.Go(func() {
				time.Sleep(time.Duration(i) * 37 * time.Millisecond)
				news, err := api.Changes(w.Context(), client.Cursor(start.Cursor), client.Param("on", "hazard"), client.Param("wait", "50"))
				if late := time.Since(began) - idle; err != nil || len(news.Facts) != 1 || late > 1500*time.Millisecond {
					w.Errorf("%v after the closure, a follower has %+v, %v", late, news, err)
				}
			})
		}
		time.Sleep(idle)
		if reads := calls.Load() / each; reads > 2*followers+int64(4*idle/time.Second) {
			w.Errorf("%d idle followers made %d reads in %v", followers, reads, idle)
		}
		n.save(n.report("crew", 2, "bridge/north", "closed"))
		all.Wait()

		// One that comes back after an idle wait is shown what was saved in between, however short its next wait.
		news, err := api.Changes(w.Context(), client.Param("from_now", "true"))
		for i := 0; i < 12 && err == nil; i++ {
			saved := i % 3 / 2
			if time.Sleep(time.Duration(i) * 70 * time.Millisecond); saved > 0 {
				n.save(n.report("crew", 2, fmt.Sprint("bridge/south-", i), "closed"))
			}
			if news, err = api.Changes(w.Context(), client.Cursor(news.Cursor), client.Param("wait", "1")); err == nil && len(news.Facts) != saved {
				w.Errorf("poll %d has %d facts, after %d were saved", i, len(news.Facts), saved)
			}
		}
		w.must(err)
	})
}
