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
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/testkit/memnet"
)

// idsAt returns some roads whose partitions are all held by just those stores.
func (n *network) idsAt(count int, stores ...*machine) (ids []string) {
	m := n.state().Map(n.name)
	for i := 0; len(ids) < count; i++ {
		id := fmt.Sprint("road/", i)
		if !slices.ContainsFunc(stores, func(s *machine) bool { return !m.Holds(s.name, record.PartitionOf(id)) }) {
			ids = append(ids, id)
		} else if i > 100_000 {
			n.Fatal("no partition has those replicas")
		}
	}
	return ids
}

// A restarted store may have forgotten a closure that only an absent one has.
// Some ids of a pair judge it themselves, and others take their rows from the far one.
func TestAnExportIsUnconfirmedOnceALinkedIDsPartitionIs(t *testing.T) {
	const pairs = 8
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		w.boot()
		reader, restarted, gone := n.stores[0], n.stores[3], n.stores[4]
		near, far := n.idsAt(pairs, n.stores[:3]...), n.idsAt(pairs, n.stores[2:]...)
		request := query.ExportRequest{HomeOnly: true}
		for i := range pairs {
			n.save(n.report("crew", 4, far[i], "open"))
			n.saveLinks([2]string{near[i], far[i]})
			request.Partitions = append(request.Partitions, record.PartitionOf(near[i]))
		}
		time.Sleep(time.Minute)

		rows := 0
		w.must(query.New(reader.Store).Export(w.Context(), request, func(began answer.Freshness, _ []string) {
			if began.Unconfirmed {
				w.Fatal("the export begins unconfirmed, so this shows nothing")
			}
			n.sever(restarted, gone, memnet.Reset)
			n.restart(restarted, asItIs)
			time.Sleep(10 * time.Second)
			gone.stop()
			n.sever(restarted, gone, memnet.Whole)
			time.Sleep(10 * time.Second)
			for _, id := range far { // so that another reader's round takes new copies
				n.save(n.report("patrol", 4, id, "open"))
			}
			w.await(time.Minute, func() error { _, err := n.at(reader).Facts(w.Context()); return err })
		}, func(page answer.Page) error {
			for _, f := range page.Facts {
				if rows++; f.Clear || !page.Unconfirmed {
					w.Errorf("the export has %s with clear %t and unconfirmed %t", f.Thing, f.Clear, page.Unconfirmed)
				}
			}
			return nil
		}))
		if rows != pairs {
			w.Errorf("the export has %d rows, want %d", rows, pairs)
		}

		n.restart(gone, asItIs)
		w.await(time.Minute, func() error {
			page, err := n.at(reader).Facts(w.Context(), client.Param("thing", strings.Join(near, ",")))
			if err == nil && (page.Unconfirmed || slices.ContainsFunc(page.Facts, func(f answer.Summary) bool { return !f.Clear })) {
				err = fmt.Errorf("with every store back, the list is %+v", page)
			}
			return err
		})
	})
}

// The store that is asked counts its own partitions at once, and the others count theirs after the link has come.
func TestAStatusThatMeetsTheFirstLinkHasNoJointDigest(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		n.wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "query/status") {
					time.Sleep(300 * time.Millisecond)
				}
				next.ServeHTTP(out, r)
			})
		}
		w.boot()
		pair := [2]string{n.idsAt(1, n.stores[:3]...)[0], n.idsAt(1, n.stores[2:]...)[0]}
		n.save(n.report("crew", 2, pair[0], "closed"), n.report("crew", 2, pair[1], "open"))
		time.Sleep(10 * time.Second)

		var linking sync.WaitGroup
		defer linking.Wait()
		linking.Go(func() { time.Sleep(100 * time.Millisecond); n.saveLinks(pair) })
		status, err := n.at(n.stores[0]).Status(w.Context())
		if w.must(err); status.Observations[n.name] != 3 {
			w.Fatalf("the status counts %v, and not one statement of the two, so this shows nothing", status.Observations)
		} else if status.JointDigest != "" {
			w.Error("the status has a joint digest, though only one id's rows have the link")
		}
	})
}

// Readers at three stores list without a pause, so that each closure meets lists at every stage.
func TestEveryStoreOfFiveListsAClosureOfALinkedIDAtOnce(t *testing.T) {
	const pairs = 24
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		var calls atomic.Int64
		n.wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "query/list") {
					time.Sleep(time.Duration(calls.Add(1)%2) * 200 * time.Millisecond)
				}
				next.ServeHTTP(out, r)
			})
		}
		w.boot()
		var all [][2]string
		for i := range pairs {
			all = append(all, [2]string{fmt.Sprint("bridge/nv-", i), fmt.Sprint("bridge/tg-", i)})
			n.save(n.report("crew", 2, all[i][0], "open"))
		}
		n.saveLinks(all...)
		time.Sleep(10 * time.Second)

		for _, pair := range all {
			var readers sync.WaitGroup
			for _, m := range n.stores[:3] {
				readers.Go(func() {
					if _, err := n.at(m).Facts(w.Context(), client.Param("hazard", "true"), client.Limit(1)); err != nil {
						w.Error(err)
					}
				})
			}
			time.Sleep(100 * time.Millisecond)
			n.save(n.report("crew", 2, pair[0], "closed"))
			readers.Wait()
			for _, m := range n.stores {
				page, err := n.at(m).Facts(w.Context(), client.Param("thing", pair[0]+","+pair[1]))
				if w.must(err); len(page.Facts) == 0 || slices.ContainsFunc(page.Facts, func(f answer.Summary) bool { return !f.Hazard }) {
					w.Errorf("%s has been closed, and %s then lists %+v", pair[0], m.name, page.Facts)
				}
			}
		}
	})
}
