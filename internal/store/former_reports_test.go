package store_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store/handover"
	"example.org/entente/internal/testkit/memnet"
)

var formerSeeds = flag.Uint64("former-seeds", 8, "how many former sites to have confirm a closure")

// The model: once the network has reached a former site that confirmed a closure, the bridge is closed or not clear, until an operator says otherwise.
func TestAClosureThatAFormerSiteConfirmedIsReadOrSaidToBeMissing(t *testing.T) {
	for seed := range *formerSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 6))
				rebuilt, handsOver, restarts := seed%2 == 0, seed%4 < 2, random.IntN(2) == 0
				takesOver := rebuilt || random.IntN(2) == 0
				w.Log("rebuilt", rebuilt, "takes over", takesOver, "restarts", restarts, "hands over", handsOver)
				old := w.found("norvale", 3)
				w.boot()
				old.sync()
				n, known := old.testRoom(), old.operator.State.Documents()
				old.halt()
				old.gateway = new(machine)
				for i, m := range old.stores {
					if n.stores = append(n.stores, n.copyOf(m, trust.RoleStore)); !rebuilt {
						n.stores[i].disk.Restore(m.disk.Copy())
					}
				}
				defer n.halt()
				n.comeBack(n.operator.State.Documents())
				old.comeBack(known)
				time.Sleep(10 * time.Second)
				if suspected := n.state().Suspicions(); len(suspected) > 0 {
					w.Fatalf("a former site that has confirmed nothing causes %+v", suspected)
				}
				old.save(old.report("crew", 4, thing, "closed"))
				if takesOver {
					n.takeOver()
				}
				if rebuilt {
					w.must(n.api().AcceptLoss(w.Context()))
				}
				n.save(n.report("patrol", 4, thing, "open"))
				time.Sleep(10 * time.Second)
				if restarts {
					old.halt()
					time.Sleep(10 * time.Second)
				}
				if fact := n.fact(thing); fact.Clear || fact.Loss == nil || !fact.Loss.Suspected {
					w.Fatalf("the bridge is clear: %t, with the loss %+v", fact.Clear, fact.Loss)
				}
				w.must(n.alarmed("its former machine")())
				if restarts {
					old.comeBack(known)
				}
				want := counts{n.name: 1}
				if handsOver {
					n.tell(old)
					want[n.name]++
				} else {
					w.must(n.api().AcceptLoss(w.Context()))
				}
				time.Sleep(30 * time.Second)
				w.must(n.holds(want)())
				w.must(n.raised("data_lost", false)())
				if handsOver && !rebuilt {
					n.isWhole(2)
				}
			})
		})
	}
}

// The closure is in a log that was begun before the network's loss.
func TestAFormerSitesClosureIsSaidToBeMissingAfterARestartOrARetirement(t *testing.T) {
	for _, way := range []string{"restarted", "retired", "restarted retired", "stolen"} {
		t.Run(way, func(t *testing.T) {
			inWorld(t, func(w *world) {
				old := w.found("norvale", 3)
				w.boot()
				old.sync()
				n, known := old.testRoom(), old.operator.State.Documents()
				old.gateway.stop()
				old.gateway = new(machine)
				for _, m := range old.stores {
					n.operator.Nodes[m.name] = new(*n.operator.Nodes[m.name]) // the former machine keeps its key
					w.must(n.operator.Rekey(m.name))
					n.stores = append(n.stores, n.copyOf(m, trust.RoleStore))
				}
				n.reachOf(old, memnet.Reset)
				defer n.halt()
				n.comeBack(n.operator.State.Documents())
				for i, m := range n.stores {
					former := old.stores[i].name
					proof := old.operator.Nodes[former].Identity.Proof
					m.gate.Store(new(func(r *http.Request) error {
						if r.URL.Hostname() != former || strings.HasSuffix(r.URL.Path, handover.Dismiss) {
							return nil
						}
						return m.Board.AdmitHome(proof)
					}))
				}
				n.takeOver()
				w.must(n.api().AcceptLoss(w.Context()))
				for _, m := range old.stores {
					if way != "restarted" {
						_, err := n.operator.Retire(m.name, way == "stolen")
						w.must(err)
					}
				}
				n.sync()
				file := n.backup()
				time.Sleep(10 * time.Second) // for every store to hear
				n.save(n.report("patrol", 4, thing, "open"))
				old.save(old.report("crew", 4, thing, "closed"))
				restart := func() {
					old.halt()
					old.comeBack(known)
				}
				if strings.HasPrefix(way, "restarted") {
					restart()
				}
				n.reachOf(old, memnet.Whole)
				time.Sleep(30 * time.Second)
				_, err := n.api().Restore(w.Context(), bytes.NewReader(file)) // which brings nothing of the former site's
				w.must(err)
				time.Sleep(10 * time.Second)
				if fact := n.fact(thing); fact.Clear != (way == "stolen") || fact.Loss.Suspected == fact.Clear {
					w.Fatalf("the bridge is clear: %t, with the loss %+v", fact.Clear, fact.Loss)
				}
				w.must(n.api().AcceptLoss(w.Context()))
				if way == "restarted" { // a machine that has heard of its retirement does not start
					restart()
				}
				time.Sleep(30 * time.Second)
				w.must(n.raised("data_lost", false)())
			})
		})
	}
}
