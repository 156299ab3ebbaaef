package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

// Five stores hear of each other's points by repair, and seven by the waves of the lease.
func TestAnAllClearsPointWaitsForATwinThatIsCrossingToAnotherStore(t *testing.T) {
	for _, stores := range []int{5, 7} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n, origin := w.found("norvale", stores), w.found("tessaly", 1)
				var plain, odd string
				replicas := func(thing string) []string { return n.operator.State.LatestMap().Replicas(record.PartitionOf(thing)) }
				for i := 0; odd == "" || slices.Contains(replicas(plain), replicas(odd)[0]); i++ {
					plain, odd = fmt.Sprint("bridge/a", i), fmt.Sprint("bridge/A", i)
				}
				var held atomic.Bool
				n.wrap = func(honest http.Handler) http.Handler {
					return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
						if held.Load() && strings.HasSuffix(r.URL.Path, "store/write") {
							body, _ := io.ReadAll(r.Body)
							if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(odd)) { // its pointer, without which it cannot be taken in
								http.Error(out, "busy", http.StatusServiceUnavailable)
								return
							}
						}
						honest.ServeHTTP(out, r)
					})
				}
				w.link(n, origin)
				w.boot()
				n.save(n.report("crew", 4, plain, "open"))
				reader := n.at(n.stores[slices.IndexFunc(n.stores, func(m *machine) bool { return !slices.Contains(replicas(odd), m.name) })])
				passes := func(at time.Time, wantClear bool) error {
					f, err := reader.Fact(w.Context(), plain, "status")
					if err == nil && (f.Clear != wantClear || f.Imports[origin.name].AsOf == nil || !f.Imports[origin.name].AsOf.After(at)) {
						err = errors.New("its point is behind, or it shows: " + f.Sentence)
					}
					return err
				}
				began := origin.now()
				w.await(time.Minute, func() error { return passes(began, true) })

				held.Store(true)
				origin.save(origin.report("crew", 4, odd, "closed"))
				closed := origin.now()
				for range 15 {
					if time.Sleep(time.Second); passes(closed, true) == nil {
						w.Fatal("it is clear as of a time after its twin was closed")
					}
				}
				held.Store(false)
				w.await(5*time.Minute, func() error { return passes(closed, false) })
			})
		})
	}
}
