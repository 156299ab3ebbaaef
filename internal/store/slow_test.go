package store_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/memnet"
)

// uploads has four callers at each of some stores save batches for a time. It returns how many records were saved, and how many were not.
func (n *network) uploads(lasting time.Duration, at []*machine) (saved, failed int64) {
	const rows = 100
	var good, bad atomic.Int64
	var callers sync.WaitGroup
	end := time.Now().Add(lasting)
	for i, m := range slices.Repeat(at, 4) {
		n.seq++
		report := record.Record{Attribute: "status", Value: record.TextValue("open"), ObservedAt: record.NoReading,
			Teller: record.Intern(n.name, fmt.Sprint("crew ", n.seq), "b1", "crews", "crew")}
		callers.Go(func() {
			for ; time.Now().Before(end); time.Sleep(time.Second) {
				batch := make([]record.Record, rows)
				for j := range batch {
					report.Seq++
					report.Thing = fmt.Sprint("road/", i*rows+j)
					batch[j] = report
				}
				if errors.Join(m.Store.Save(n.Context(), batch)...) == nil {
					good.Add(rows)
				} else {
					bad.Add(rows)
				}
			}
		})
	}
	callers.Wait()
	return good.Load(), bad.Load()
}

// delay sets how long the messages of some stores take to reach the others.
func (n *network) delay(path memnet.Path, stores ...*machine) {
	for _, from := range stores {
		for _, to := range n.stores {
			if to != from {
				n.net.Set(from.name, to.name, path)
			}
		}
	}
}

// delayCalls has the stores that start from now on answer some calls late.
func (n *network) delayCalls(by time.Duration, which func(*http.Request) bool) {
	n.wrap = func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if which(r) {
				host.Sleep(r.Context(), by)
			}
			honest.ServeHTTP(out, r)
		})
	}
}

func (n *network) appended() (copies int64) {
	time.Sleep(10 * time.Second) // for the slowest replicas
	for _, m := range n.stores {
		copies += m.Store.Stats().Appended
	}
	return copies
}

func TestASlowWriterIsPassedOverUntilItIsQuickAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 6)
		w.boot()
		slow, others := n.stores[0], n.stores[1:]
		healthy, _ := n.uploads(10*time.Second, others)
		n.delay(memnet.Path{Delay: 400 * time.Millisecond}, slow)
		noticing, _ := n.uploads(4*time.Second, others)
		during, failed := n.uploads(10*time.Second, others)
		if during < healthy*9/10 || failed > 0 || !slow.Store.PassedOver() {
			w.Errorf("saved %d beside a slow store, against %d; %d failed; it knows: %v", during, healthy, failed, slow.Store.PassedOver())
		}
		n.delay(memnet.Path{Delay: time.Millisecond}, slow)
		after, _ := n.uploads(15*time.Second, others)
		if slow.Store.PassedOver() {
			w.Error("it is still passed over")
		}
		if saved, copies := healthy+noticing+during+after, n.appended(); copies > 3*saved {
			w.Errorf("%d records took %d places", saved, copies)
		}
	})
}

// An all-clear is looked at behind a barrier, before it is saved and after.
func TestAnAllClearWaitsForNoStoreThatIsPassedOver(t *testing.T) {
	inWorld(t, func(w *world) {
		const delay = 300 * time.Millisecond
		n, _ := w.pair(6)
		slow, others := n.stores[0], n.stores[1:]
		// Like one that is short of processor time, it answers pings at once and all else late.
		n.delayCalls(delay, func(r *http.Request) bool { return !strings.HasSuffix(r.URL.Path, "ping") })
		n.restart(slow, asItIs)
		crew := n.crewAt(others[len(others)-1])
		n.uploads(5*time.Second, others)
		for i := range 100 {
			w.must(crew.Observe(client.Observation{Thing: fmt.Sprint("bridge/", i), Attribute: "status", Value: client.Text("open")}))
		}
		began, saved := time.Now(), 0
		w.must(crew.Flush(w.Context(), func(_ *client.Entry, r client.Result) {
			if r.Saved() {
				saved++
			}
		}))
		if took := time.Since(began); saved != 100 || took >= delay {
			w.Errorf("saving %d of 100 took %s", saved, took)
		}
	})
}

func TestStoresThatAreAllBusyNeitherRefuseNorRepeatWrites(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 6)
		w.boot()
		n.delay(memnet.Path{Delay: 50 * time.Millisecond, Jitter: 300 * time.Millisecond}, n.stores...)
		n.uploads(10*time.Second, n.stores)
		n.delay(memnet.Path{Delay: 50 * time.Millisecond, Jitter: 900 * time.Millisecond}, n.stores...)
		before := n.appended()
		saved, failed := n.uploads(time.Minute, n.stores)
		if copies := n.appended() - before; failed > 0 || copies > 3*saved {
			w.Errorf("%d records were saved in %d places, and %d failed", saved, copies, failed)
		}
	})
}

func TestReadsAvoidASlowDiskUnlessAllAreSlow(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		slow := n.stores[2]
		slow.disk.SetSyncTime(5 * time.Second)
		reader := n.client(n.operator.OperatorToken(), slow)
		read := func(thing string) time.Duration {
			start := time.Now()
			fact, err := reader.Fact(w.Context(), thing, "status")
			if w.must(err); fact.Value.Text != "closed" {
				w.Errorf("%s is %v", thing, fact.Value)
			}
			return time.Since(start)
		}
		for i := range 20 {
			thing := fmt.Sprint("road/", i)
			n.save(n.report("crew", 2, thing, "closed"))
			time.Sleep(600 * time.Millisecond)
			if took := read(thing); took > time.Second {
				w.Errorf("read %d took %v", i, took)
			}
		}
		for _, m := range n.stores {
			m.disk.SetSyncTime(time.Second)
		}
		for i := range 5 {
			thing := fmt.Sprint("bridge/", i)
			n.save(n.report("crew", 2, thing, "closed"))
			read(thing)
		}
	})
}

func TestAWriterThatIsSlowAgainIsPassedOverForLonger(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 6)
		w.boot()
		slow, others := n.stores[0], n.stores[1:]
		n.uploads(5*time.Second, others)
		for spell, stillOut := range []bool{false, true} {
			n.delay(memnet.Path{Delay: 400 * time.Millisecond}, slow)
			n.uploads(4*time.Second, others)
			n.delay(memnet.Path{Delay: time.Millisecond}, slow)
			if n.uploads(12*time.Second, others); slow.Store.PassedOver() != stillOut {
				w.Errorf("12 s after slow spell %d, it is passed over: %t", spell+1, !stillOut)
			}
		}
		if n.uploads(20*time.Second, others); slow.Store.PassedOver() {
			w.Error("it is still passed over")
		}
	})
}
