package store_test

import (
	"testing"
	"time"

	"entente/internal/charter"
	"entente/internal/control/setting"
	"entente/internal/found"
	"entente/internal/memnet"
	"entente/internal/placement"
	"entente/internal/wire"
)

// hearsOfAFormerSite boots two networks and cuts their link. Then the second hears that the first runs under a map that it has left.
func (w *world) hearsOfAFormerSite() (origin, n *network) {
	origin, n = w.pair(3)
	former := origin.state().Map(origin.name).ID
	origin.install(origin.add(1)[0])
	origin.settle(2)
	w.await(time.Minute, n.imported(origin, origin.now()))
	w.cut(origin, n, memnet.Reset)
	origin.storm(20, 2000)
	time.Sleep(10 * time.Second)
	n.publish(charter.NewStatement(origin.identity(), "map-in-force", wire.MustMarshal(struct {
		setting.Edit
		Map placement.ID
	}{setting.Edit{Nonce: "former site"}, former}), true))
	time.Sleep(2 * time.Second)
	return origin, n
}

func TestNoPointMovesWhileANetworkMayHaveTwoSites(t *testing.T) {
	for story, restarts := range map[string]bool{"on a summary": false, "after a restart": true} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				if !restarts {
					w.lingering(time.Hour)
				}
				origin, n := w.hearsOfAFormerSite()
				if restarts {
					n.halt()
					n.start()
				}
				mark := origin.now()
				w.cut(origin, n, memnet.Whole)
				time.Sleep(40 * time.Second)
				// It is closed, so its points are those of its own partition.
				if at := n.fact("bridge/3").Imports[origin.name]; at.AsOf.After(mark) || at.UrgentAsOf != nil && at.UrgentAsOf.After(mark) {
					w.Fatalf("the points %+v have passed %v", at, mark)
				}
				if held := n.status().Observations[origin.name]; held != 2000 {
					w.Fatalf("%d reports have crossed meanwhile", held)
				}
				if !restarts {
					return
				}
				w.await(3*time.Minute, n.imported(origin, mark))
				time.Sleep(3 * time.Second)
				n.halt()
				n.start()
				w.await(time.Minute, n.imported(origin, origin.now()))
			})
		})
	}
}

// secondSite starts another gateway that dials as this network.
func (n *network) secondSite() *network {
	second := &network{world: n.world, name: n.name, gateway: &machine{name: "second-gateway", targets: n.gateway.targets}}
	second.operator = &found.Network{Nodes: map[string]*found.Node{second.gateway.name: n.operator.Nodes[n.gateway.name]}}
	second.launch(second.gateway, n.operator.State.Documents())
	return second
}

func TestARelayPassesOnTheReportsOfTwoSitesButNoPoint(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, relay, far := w.found("norvale", 1), w.found("tessaly", 1), w.found("aldmoor", 1)
		w.link(origin, relay)
		w.link(relay, far)
		w.boot()
		w.await(time.Minute, far.imported(origin, time.Time{}))
		second := origin.secondSite()
		defer second.halt()
		time.Sleep(30 * time.Second)
		mark := origin.now()
		origin.populate(5)
		time.Sleep(90 * time.Second)
		if w.must(far.holds(counts{origin.name: 5})()); relay.imported(origin, mark)() == nil {
			w.Fatal("the relay's own import point has moved")
		}
		if far.imported(origin, mark)() == nil {
			w.Error("the import point beyond the relay has moved")
		}
		second.halt()
		w.await(2*time.Minute, far.imported(origin, mark))
	})
}

func TestNoPointMovesWhileASecondSiteDials(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.pair(1)
		w.await(time.Minute, n.imported(origin, time.Time{}))
		second := origin.secondSite()
		defer second.halt()
		time.Sleep(30 * time.Second)
		mark := origin.now()
		origin.populate(5)
		time.Sleep(90 * time.Second)
		n.carryIn(origin.carryOut(n, true))
		if w.must(n.holds(counts{origin.name: 5})()); n.imported(origin, mark)() == nil {
			w.Error("the import point has moved, though the second site may have saved reports")
		}
		second.halt()
		w.await(2*time.Minute, n.imported(origin, mark))
	})
}
