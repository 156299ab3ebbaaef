package store_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
	"example.org/entente/internal/tool/admin"
)

var forsakenSeeds = flag.Uint64("forsaken-seeds", 6, "how many hand-overs from a site that had grown to try")

// The model: after a takeover on empty disks, the network has the stores that its own folder gave it, and all that either site confirmed.
func TestAHandOverLeavesTheNetworkOnItsOwnMachines(t *testing.T) {
	for seed := range *forsakenSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 5))
				toldLate, growsToo, oneDrained := seed%2 == 1, seed%3 == 1, random.IntN(2) == 0
				w.Log("told late", toldLate, "grows too", growsToo, "one drained", oneDrained)
				old := w.found("norvale", 3)
				w.boot()
				old.sync()
				n, founders := old.testRoom(), slices.Clone(old.stores)
				var drain []string
				if oneDrained {
					drain = []string{founders[2].name}
				}
				for _, m := range old.add(3, drain...) {
					old.install(m)
				}
				old.awaitMap(2)
				old.populate(50)
				time.Sleep(10 * time.Second)
				known := old.operator.State.Documents()
				old.halt()

				for _, m := range founders {
					n.stores = append(n.stores, n.copyOf(m, trust.RoleStore))
				}
				n.gateway = n.copyOf(old.gateway, trust.RoleGateway)
				if !toldLate {
					w.must(n.operator.TakeOver())
				}
				defer n.halt()
				if n.startOn(emptyDisk); toldLate {
					n.takeOver()
				}
				w.must(n.api().AcceptLoss(w.Context()))
				n.populate(100)
				if n.sync(); growsToo {
					m := &machine{name: "annex", disk: emptyDisk(0)}
					w.must(errors.Join(store.Provision(m.disk.Mount()), n.operator.Change(admin.Change{Add: []admin.Spec{{Name: m.name, Role: trust.RoleStore, Address: "annex:1", URL: "https://annex:2"}}})))
					n.sync()
					n.stores = append(n.stores, m)
					n.launch(m, n.operator.State.Documents())
					n.awaitMap(2)
				}
				own := n.state().LatestMap().ID

				stop := old.comeBack(known)
				if len(old.state().Rivals(n.operator.State.Documents())) > 0 {
					w.Error("a former machine takes the network's map for a rival")
				}
				n.tell(old)
				w.await(2*time.Minute, n.holds(counts{n.name: 150}))
				w.await(time.Minute, n.raised("former_store_serves", false))
				time.Sleep(30 * time.Second)
				stop()
				time.Sleep(5 * time.Second)
				if now := n.state().LatestMap().ID; now != own {
					w.Errorf("the network has gone from map %v to %v", own, now)
				}
				n.populate(1)
				w.must(n.holds(counts{n.name: 151})())
			})
		})
	}
}
