package store_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

func TestADefaultReadShowsOnlyWhatIsSaved(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		lucky, full, dead := n.stores[0], n.stores[1], n.stores[2]
		n.save(n.report("crew", 2, "bridge/1", "open"))
		closure := n.report("crew", 2, "bridge/1", "closed")
		dead.stop()
		full.disk.SetRoom(0)
		if lucky.Store.Save(w.Context(), []record.Record{closure}) == nil {
			w.Fatal("one disk of three saved a report")
		}
		reader := n.client(n.operator.OperatorToken(), lucky)
		if fact, err := reader.Fact(w.Context(), "bridge/1", "status"); err == nil {
			w.Errorf("a default read shows %v, which one disk holds", fact.Value)
		}
		if fact, err := reader.Fact(w.Context(), "bridge/1", "status", client.Stale()); err != nil || !fact.Stale {
			w.Errorf("a stale read gives %+v, %v", fact, err)
		}

		// Once it has been shown, it outlives that disk.
		full.disk.SetRoom(-1)
		fact, err := reader.Fact(w.Context(), "bridge/1", "status")
		w.must(err)
		images := n.snapshot()
		images[0] = nil
		n.rollBack(images)
		if after := n.fact("bridge/1"); fact.Value.Text != "closed" || after.Value != fact.Value {
			w.Errorf("the bridge was shown as %v, and then as %v", fact.Value, after.Value)
		}
	})
}

func TestAReadDoesNotWaitForAReplicaToCatchUpOnWhatIsSaved(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		full := n.stores[2]
		full.disk.SetRoom(0)
		n.save(n.report("crew", 2, "bridge/1", "closed"))
		time.Sleep(3 * time.Second)
		n.stores[1].stop()
		if fact := n.fact("bridge/1"); fact.Value.Text != "closed" {
			w.Errorf("the bridge is %v", fact.Value)
		}
	})
}

func TestABackupOfFullDisksLeavesOutWhatNoMajorityTook(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		time.Sleep(5 * time.Second)
		for i, lucky := range n.stores {
			for _, m := range n.stores {
				m.disk.SetRoom(0)
			}
			lucky.disk.SetRoom(-1)
			_ = lucky.Store.Save(w.Context(), []record.Record{n.report("crew", 2, fmt.Sprint("line/", i), "open")}) // it has no majority
			lucky.disk.SetRoom(0)
		}
		n.backup()
	})
}

func TestReplicasThatAgreeExportWithNoSecondRound(t *testing.T) {
	for name, copies := range map[string]int{"three replicas": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.found("norvale", copies), w.found("tessaly", 1)
				var insisted, compared atomic.Int64
				a.wrap = func(next http.Handler) http.Handler {
					return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
						if strings.HasSuffix(r.URL.Path, "store/holds") {
							body, _ := io.ReadAll(r.Body)
							if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte("Fetch")) {
								insisted.Add(1)
							}
						} else if strings.HasSuffix(r.URL.Path, "store/compare") {
							compared.Add(1)
						}
						next.ServeHTTP(out, r)
					})
				}
				w.must(a.operator.Change(admin.Change{Copies: copies}))
				w.link(a, b)
				w.boot()
				a.settle(2)
				w.await(time.Minute, b.imported(a, a.now()))
				time.Sleep(5 * time.Second)
				insisted.Store(0)
				a.populate(50)
				w.await(time.Minute, b.holds(counts{a.name: 50}))
				if insisted.Load() > 0 || compared.Load() == 0 {
					w.Errorf("%d calls asked what is saved, beside %d comparisons", insisted.Load(), compared.Load())
				}
			})
		})
	}
}

func TestAPartitionsLoneSurvivorThatHasRestartedSendsWhatWasSaved(t *testing.T) {
	inWorld(t, func(w *world) {
		const bridges = 40
		a, b := w.pair(5)
		w.cut(a, b, memnet.Reset)
		layout, alone := a.state().Map(a.name), 0
		for i := range bridges {
			thing := fmt.Sprint("bridge/", i)
			a.save(a.report("crew", 2, thing, "closed"))
			if p := record.PartitionOf(thing); layout.Holds(a.stores[3].name, p) && layout.Holds(a.stores[4].name, p) {
				alone++
			}
		}
		if alone < 5 {
			w.Fatalf("only %d reports will have one replica left", alone)
		}
		time.Sleep(5 * time.Second)
		a.stores[3].stop()
		a.stores[4].stop()
		for _, m := range a.stores[:3] {
			a.restart(m, asItIs)
		}
		w.cut(a, b, memnet.Whole)
		w.await(time.Minute, b.holds(counts{a.name: bridges}))
	})
}
