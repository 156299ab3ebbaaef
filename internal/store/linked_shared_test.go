package store_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
)

// Each call of a round is slow here, so that statuses come far faster than rounds end. With a round for each, none is answered before its client gives up.
func TestStatusesThatWaitShareARoundThatBeginsAfterThem(t *testing.T) {
	const readers, delay = 16, 700 * time.Millisecond
	inWorld(t, func(w *world) {
		a := w.found("norvale", 5)
		var slow atomic.Bool
		a.wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if slow.Load() && strings.HasSuffix(r.URL.Path, "query/labels") {
					time.Sleep(delay)
				}
				began := time.Now()
				if next.ServeHTTP(out, r); strings.HasSuffix(r.URL.Path, "query/versions") && time.Since(began) >= delay {
					w.Error("a call for versions has waited for a round")
				}
			})
		}
		w.boot()
		var pairs [][2]string
		for n := range readers {
			pairs = append(pairs, [2]string{fmt.Sprint("road/a", n), fmt.Sprint("road/b", n)})
		}
		a.saveLinks(pairs...)
		time.Sleep(10 * time.Second)
		slow.Store(true)

		var unanswered atomic.Int64
		for n, pair := range pairs {
			a.save(a.report("crew", 2, pair[n%2], "closed"))
			unanswered.Add(1)
			go func() {
				defer unanswered.Add(-1)
				status, err := a.at(a.stores[1]).Status(w.Context())
				if err != nil {
					w.Errorf("status %d: %v", n, err)
				} else if status.Facts <= int64(n) {
					w.Errorf("a status counts %d facts, and %d were saved before it began", status.Facts, n+1)
				}
			}()
			time.Sleep(100 * time.Millisecond)
		}
		for n := 0; unanswered.Load() > 0; n++ { // so that no round finds its work done
			a.save(a.report("crew", 2, pairs[n%readers][n/readers%2], "closed"))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// Some stores begin their part of a status late, and by then hold a report that the others have not judged.
func TestAReportThatComesDuringAListIsInTheNextUnderBothIDs(t *testing.T) {
	const pairs = 12
	inWorld(t, func(w *world) {
		a := w.found("norvale", 7)
		var calls atomic.Int64
		a.wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "query/status") && calls.Add(1) > 1 {
					time.Sleep(300 * time.Millisecond)
				}
				next.ServeHTTP(out, r)
			})
		}
		w.boot()
		var all [][2]string
		for n := range pairs {
			all = append(all, [2]string{fmt.Sprint("road/a", n), fmt.Sprint("road/b", n)})
			a.save(a.report("crew", 2, all[n][0], "open"))
		}
		a.saveLinks(all...)
		time.Sleep(10 * time.Second)

		reader := a.at(a.stores[1])
		for _, pair := range all {
			var reading sync.WaitGroup
			calls.Store(0)
			reading.Go(func() {
				if _, err := reader.Status(w.Context()); err != nil {
					w.Error(err)
				}
			})
			time.Sleep(150 * time.Millisecond)
			a.save(a.report("crew", 2, pair[0], "closed"))
			reading.Wait()
			page, err := reader.Facts(w.Context(), client.Limit(2*pairs))
			w.must(err)
			for _, id := range pair {
				if !slices.ContainsFunc(page.Facts, func(f answer.Summary) bool { return f.Thing == id && f.Hazard }) {
					w.Errorf("%s has been closed, and the next list shows no hazard under %s", pair[0], id)
				}
			}
		}
	})
}
