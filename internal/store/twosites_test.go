package store_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/model/mvregister"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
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
	n.publish(metadata.NewStatement(origin.identity(), "map-in-force", wire.MustMarshal(struct {
		mvregister.Edit
		Map placement.ID
	}{mvregister.Edit{Nonce: "former site"}, former}), true))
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
	second.operator = &admin.Network{Nodes: map[string]*nodefolder.Node{second.gateway.name: n.operator.Nodes[n.gateway.name]}}
	second.launch(second.gateway, n.operator.State.Documents())
	// This stands for the site's own stores.
	h := n.net.Start("second-store", n.identity().Proof.Peer())
	routes := route.New(h, slog.New(slog.DiscardHandler))
	routes.SetGateways(map[string]string{n.gateway.name: second.gateway.name + ":1"})
	ctx, cancel := context.WithCancel(n.Context())
	n.running.Go(func() { routes.Run(ctx) })
	second.stores = []*machine{{stop: sync.OnceFunc(func() { cancel(); h.Kill() })}}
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

func TestTheHoldOnASecondSiteOutlastsTheGatewayThatMetIt(t *testing.T) {
	for _, story := range []string{"restarted", "drained"} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, n := w.pair(1)
				w.await(time.Minute, n.imported(origin, time.Time{}))
				second := origin.secondSite()
				time.Sleep(30 * time.Second)
				mark := origin.now()
				held := func(when string) {
					if n.imported(origin, mark)() == nil {
						w.Fatalf("the import point has moved %s", when)
					}
				}
				n.gateway.stop()
				second.halt()
				if story == "restarted" {
					n.launch(n.gateway, n.operator.State.Documents())
					time.Sleep(30 * time.Second)
					held("before the second site could dial again")
					w.await(time.Minute, n.imported(origin, mark))
					return
				}
				for _, m := range n.stores {
					n.restart(m, asItIs)
				}
				time.Sleep(4 * time.Minute)
				file := origin.carryOut(n, true)
				n.carryIn(file)
				held("by a drive")
				w.must(n.alarmed("Start the gateway, or drain it")())
				w.must(n.operator.Change(admin.Change{Drain: []string{n.gateway.name}}))
				n.sync()
				time.Sleep(90 * time.Second)
				n.carryIn(file)
				w.must(n.imported(origin, mark)())
				w.must(n.raised("network_copied", false)())
			})
		})
	}
}

func TestADriveMovesThePointOfANetworkThatWentBackOnce(t *testing.T) {
	for story, linked := range map[string]bool{"with no link": false, "unless a link can show a second site": true} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, n := w.hearsOfAFormerSite()
				mark := origin.now()
				if linked {
					w.cut(origin, n, memnet.Whole)
				}
				time.Sleep(10 * time.Second)
				n.carryIn(origin.carryOut(n, true))
				if err := n.imported(origin, mark)(); (err != nil) != linked {
					w.Errorf("the check of the import point gives %v", err)
				}
			})
		})
	}
}

// moveGateway starts the gateway on another machine, and returns the one that it has left.
func (n *network) moveGateway(published bool) (old *machine) {
	old, n.gateway = n.gateway, &machine{name: "new-gateway", targets: n.gateway.targets}
	n.must(n.operator.Move(admin.Spec{Name: old.name, Role: trust.RoleGateway, Address: n.gateway.name + ":1"}))
	if published {
		n.sync()
	}
	n.operator.Nodes[n.gateway.name] = n.operator.Nodes[old.name]
	n.launch(n.gateway, n.operator.State.Documents())
	return old
}

func TestTheMachineThatAGatewayHasLeftIsNoSecondSite(t *testing.T) {
	// Among many stores, gossip is slower than two gateways' dials.
	for story, stores := range map[string]int{"published": 3, "offline": 24, "out of reach": 3} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, n := w.pair(stores)
				w.await(time.Minute, n.imported(origin, time.Time{}))
				if story == "out of reach" {
					for _, m := range origin.stores {
						w.net.Cut(m.name, origin.gateway.name, memnet.Reset)
						w.net.Cut(origin.gateway.name, m.name, memnet.Reset)
					}
					time.Sleep(5 * time.Second)
				}
				defer origin.moveGateway(story != "offline").stop()
				time.Sleep(10 * time.Second)
				w.await(30*time.Second, n.imported(origin, origin.now()))
			})
		})
	}
}

func TestAGatewayGoesOnUnderAnotherNameForItsMachine(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.pair(1)
		alias := w.net.Start("alias", rpc.Peer{})
		defer alias.Kill()
		alias.Serve("1", origin.gateway.Home)
		w.cut(origin, n, memnet.Reset)
		w.must(origin.operator.Move(admin.Spec{Name: origin.gateway.name, Role: trust.RoleGateway, Address: "alias:1"}))
		origin.sync()
		w.cut(origin, n, memnet.Whole)
		w.await(30*time.Second, n.imported(origin, origin.now()))
	})
}

func TestAFormerSiteThatHasHandedOverHoldsNoPoint(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.pair(3)
		old := origin.site()
		origin.halt()
		known := origin.moveWhileOff(old.stores...)
		old.gateway = origin.moveGateway(true)
		w.await(time.Minute, n.imported(origin, origin.now()))
		defer old.halt()
		old.comeBack(known)
		old.populate(5)
		old.launch(old.gateway, known)
		time.Sleep(10 * time.Second)
		mark := origin.now()
		time.Sleep(30 * time.Second)
		if n.imported(origin, mark)() == nil {
			w.Fatal("the import point has moved while there are two sites")
		}
		origin.tell(old)
		w.await(2*time.Minute, n.imported(origin, mark))
		w.must(n.holds(counts{origin.name: 5})())
	})
}

func TestAStoreThatWasDownLearnsOfASecondSiteFromItsPeers(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.found("norvale", 1), w.found("tessaly", 3)
		w.link(origin, n)
		w.boot()
		w.await(time.Minute, n.imported(origin, time.Time{}))
		n.stores[2].stop()
		second := origin.secondSite()
		time.Sleep(30 * time.Second)
		mark := origin.now()
		n.gateway.stop()
		second.halt()
		n.restart(n.stores[2], asItIs)
		time.Sleep(5 * time.Second)
		n.carryIn(origin.carryOut(n, true))
		time.Sleep(5 * time.Second)
		if n.imported(origin, mark)() == nil {
			w.Fatal("a drive has moved the import point")
		}
		n.launch(n.gateway, n.operator.State.Documents())
		time.Sleep(30 * time.Second)
		if n.imported(origin, mark)() == nil {
			w.Fatal("the import point has moved before the second site could dial again")
		}
		w.await(time.Minute, n.imported(origin, mark))
	})
}

func TestAStoreThatMissedAGatewaysMoveMakesNoSecondSite(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.pair(3)
		w.await(time.Minute, n.imported(origin, time.Time{}))
		late, known := origin.stores[2], origin.operator.State.Documents()
		late.stop()
		old := origin.moveGateway(true)
		defer old.stop()
		time.Sleep(10 * time.Second)

		// This stands for the store until it hears of the move.
		h := w.net.Start("late-store", origin.identity().Proof.Peer())
		defer h.Kill()
		routes := route.New(h, slog.New(slog.DiscardHandler))
		routes.SetGateways(map[string]string{old.name: old.name + ":1"})
		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
		defer cancel()
		routes.Run(ctx)

		origin.launch(late, known)
		time.Sleep(10 * time.Second)
		w.await(30*time.Second, n.imported(origin, origin.now()))
		w.must(n.raised("network_copied", false)())
	})
}
