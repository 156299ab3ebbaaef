package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// A drag has the calls of a network's rounds each take so long, as they do when they carry a storm's groups.
type drag struct{ delay atomic.Int64 }

func (d *drag) set(delay time.Duration) { d.delay.Store(int64(delay)) }

func (d *drag) wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "query/labels") || strings.HasSuffix(r.URL.Path, "query/guests") {
			select {
			case <-time.After(time.Duration(d.delay.Load())):
			case <-r.Context().Done():
				return
			}
		}
		next.ServeHTTP(out, r)
	})
}

func roadPairs(count int) (pairs [][2]string) {
	for i := range count {
		pairs = append(pairs, [2]string{fmt.Sprint("road/a", i), fmt.Sprint("road/b", i)})
	}
	return pairs
}

// keepReporting saves a report under one end of each pair at intervals, until stop, so that no round finds its work done.
func (n *network) keepReporting(pairs [][2]string, end int, every time.Duration) (stop func()) {
	var stopped atomic.Bool
	var writing sync.WaitGroup
	writing.Go(func() {
		for ; !stopped.Load(); time.Sleep(every) {
			n.closeAll(pairs, end)
		}
	})
	return func() { stopped.Store(true); writing.Wait() }
}

func (n *network) closeAll(pairs [][2]string, end int) {
	var records []record.Record
	for _, pair := range pairs {
		records = append(records, n.report("crew", 2, pair[end], "closed"))
	}
	n.save(records...)
}

// A round here lasts longer than a client waits in silence, as in the real storm. One that gave up and asked again would never be answered.
func TestAStormOfLinkedIDsMergesThoughEachRoundOutlastsAClientsTimeout(t *testing.T) {
	const promised = 10 * time.Minute
	inWorld(t, func(w *world) {
		var slow drag
		a, b := w.found("norvale", 5), w.found("tessaly", 1)
		a.wrap = slow.wrap
		w.link(a, b)
		w.boot()
		pairs := roadPairs(32)
		a.saveLinks(pairs...)
		b.saveLinks(pairs...)
		time.Sleep(10 * time.Second)
		w.cut(a, b, memnet.Reset)
		b.closeAll(pairs, 1)
		slow.set(16 * time.Second)
		defer a.keepReporting(pairs, 0, 10*time.Second)()
		w.cut(a, b, memnet.Whole)

		merge, end := context.WithTimeout(w.Context(), promised)
		defer end()
		var readers sync.WaitGroup
		for _, m := range a.stores[:2] {
			readers.Go(func() {
				api := a.at(m)
				status, err := api.Status(merge)
				for merge.Err() == nil && (err != nil || status.Observations[b.name] < int64(3*len(pairs))) {
					time.Sleep(time.Second)
					status, err = api.Status(merge)
				}
				var page *client.Page
				if err == nil {
					page, err = api.Facts(merge, client.Param("hazard", "true"))
				}
				if err != nil || len(page.Facts) < len(pairs) {
					w.Errorf("%s has not shown the merge within %v: %v", m.name, promised, err)
				}
			})
		}
		readers.Wait()
	})
}

// slowlyLinked returns five stores with linked ids. The first store does not hold the first id of the last pair.
func (w *world) slowlyLinked(slow *drag) (n *network, pairs [][2]string) {
	n = w.found("norvale", 5)
	n.wrap = slow.wrap
	w.boot()
	pairs = append(roadPairs(32), [2]string{n.idsAt(1, n.stores[2:]...)[0], n.idsAt(1, n.stores[:3]...)[0]})
	n.saveLinks(pairs...)
	n.closeAll(pairs, 0)
	time.Sleep(20 * time.Second) // for the hosts to be chosen
	return n, pairs
}

func (n *network) impatient(m *machine, timeout time.Duration) *client.Client {
	c, err := client.New(client.Config{URLs: []string{"https://" + m.name + ":2"}, Token: n.operator.OperatorToken(), Transport: n.clients, Timeout: timeout})
	n.must(err)
	return c
}

func TestACallerWaitsForOtherStoresRoundsWhileThoseMoveOn(t *testing.T) {
	const timeout, delay = 12 * time.Second, 6 * time.Second
	inWorld(t, func(w *world) {
		var slow drag
		n, pairs := w.slowlyLinked(&slow)
		slow.set(delay)
		defer n.keepReporting(pairs, 1, delay/2)()
		api, far := n.impatient(n.stores[0], timeout), client.Param("thing", pairs[len(pairs)-1][0])
		time.Sleep(time.Second)
		began := time.Now()
		page, err := api.Facts(w.Context(), far)
		if w.must(err); len(page.Facts) != 1 || !page.Facts[0].Hazard || time.Since(began) <= timeout {
			w.Errorf("after %v, which should be over the timeout, the list has %+v", time.Since(began), page.Facts)
		}

		// Each of an export's pages makes a round too. Only the first few are slow, after its heading has been written.
		defer time.AfterFunc(2*time.Minute, func() { slow.set(0) }).Stop()
		var file bytes.Buffer
		exported, err := api.ExportLabelled(w.Context(), &file, "csv", far)
		if w.must(err); !strings.Contains(file.String(), "closed") || exported.PolicyVersion == "" {
			w.Errorf("the export is %q, with %+v", file.String(), exported)
		}
	})
}

func TestACallerGivesUpOnARoundThatHasStoppedAndSoDoesTheRound(t *testing.T) {
	const timeout = 10 * time.Second
	inWorld(t, func(w *world) {
		var slow drag
		n, pairs := w.slowlyLinked(&slow)
		slow.set(time.Hour)
		n.closeAll(pairs, 1)
		began := time.Now()
		if _, err := n.impatient(n.stores[0], timeout).Status(w.Context()); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) > 2*timeout {
			w.Errorf("the status ended after %v, with %v", time.Since(began), err)
		}
		slow.set(0)
		w.await(3*time.Minute, func() error { _, err := n.at(n.stores[0]).Status(w.Context()); return err })
	})
}

// Each store asks every other for its hosts' rows several times in a round, and reports come between any two of those calls.
func TestHostsAreJudgedOnceForAListHoweverOftenTheirRowsAreAskedFor(t *testing.T) {
	const delay = 4 * time.Second
	inWorld(t, func(w *world) {
		var slow drag
		n, pairs := w.slowlyLinked(&slow)
		slow.set(delay)
		defer n.keepReporting(pairs, 1, 3*time.Second)()
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		_, err := n.impatient(n.stores[0], time.Hour).Status(w.Context())
		// Labels and copies, of claims and then of rows.
		if w.must(err); time.Since(began) >= 5*delay {
			w.Errorf("the status took %v, with calls of %v", time.Since(began), delay)
		}
	})
}

func TestOneStoreAnswersTheQueueWhileGroupsAreDue(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		var spread atomic.Bool
		n.wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "query/totals") || strings.HasSuffix(r.URL.Path, "query/queue") {
					spread.Store(true)
				}
				next.ServeHTTP(out, r)
			})
		}
		w.boot()
		pairs := roadPairs(8)
		n.saveLinks(pairs...)
		for _, due := range []bool{false, true} {
			if time.Sleep(time.Minute); due {
				n.closeAll(pairs, 0)
			}
			spread.Store(false)
			_, err := n.at(n.stores[0]).Queue(w.Context())
			if w.must(err); spread.Load() == due {
				w.Errorf("with groups due (%t), the queue was spread over the stores: %t", due, spread.Load())
			}
		}
	})
}
