package store_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/federation/pull"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
)

// idleBits returns what the busiest link of a chain carries in a second, both ways together.
func (w *world) idleBits(chain []*network) int64 {
	const seconds = 40
	bytes := func() (each []int64) {
		for i, b := range chain[1:] {
			a := chain[i]
			each = append(each, w.net.Bytes(a.gateway.name, b.gateway.name)+w.net.Bytes(b.gateway.name, a.gateway.name))
		}
		return each
	}
	before := bytes()
	time.Sleep(seconds * time.Second)
	after := bytes()
	for i := range after {
		after[i] -= before[i]
	}
	return slices.Max(after) * 8 / seconds
}

func TestImportPointsCrossThreeRelaysCheaply(t *testing.T) {
	inWorld(t, func(w *world) {
		want := counts{}
		for i, name := range []string{"norvale", "tessaly", "aldmoor", "brisca", "ostia"} {
			if n := w.found(name, []int{1, 3, 3, 1, 1}[i]); i > 0 {
				w.link(w.networks[i-1], n)
			}
			want[name] = 100
		}
		w.boot()
		for _, n := range w.networks {
			n.populate(100)
		}
		first, last := w.networks[0], w.networks[4]
		start := time.Now()
		w.await(time.Minute, last.imported(first, first.now()))
		if got := last.status().Observations[first.name]; got != 100 {
			w.Errorf("the import point has passed 100 reports, and %d are held", got)
		}
		w.Logf("the import point crossed three relays in %s", time.Since(start))
		w.await(time.Minute, first.holds(want))
		time.Sleep(45 * time.Second) // for each to learn what the others hold
		bits := w.idleBits(w.networks)
		if w.Logf("%d bit/s on the busiest idle link", bits); bits >= 10_000 {
			w.Fail()
		}
	})
}

func TestTwoIdleNetworksAskForNoInventory(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.found("norvale", 3), w.found("tessaly", 3)
		var asked atomic.Int64
		b.wrap = func(h http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == rpc.Version+string(catalog.Call) {
					asked.Add(1)
				}
				h.ServeHTTP(w, r)
			})
		}
		w.link(a, b)
		w.boot()
		a.populate(100)
		time.Sleep(70 * time.Second)
		before := asked.Load()
		if w.Logf("%d bit/s on the idle link", w.idleBits(w.networks)); before == 0 || asked.Load() != before {
			w.Errorf("asked %d times after a write, and %d times more when idle", before, asked.Load()-before)
		}
	})
}

func TestARelayCannotAdvanceAnImportPoint(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, relay, victim := w.found("norvale", 1), w.found("tessaly", 1), w.found("aldmoor", 3)
		// The relay withholds the origin's records, and tells each of these lies about them.
		var lie atomic.Pointer[func(*inventory.Inventory) *inventory.Update]
		calls := http.NewServeMux()
		handleFetches(calls, func(context.Context, store.FetchRequest, io.Writer) error { return nil })
		handleInventories(calls, func(ctx context.Context, req catalog.Request) (*inventory.Update, error) {
			home := rpc.Endpoint{Transport: w.net.Start("", relay.identity().Proof.Peer()), URL: "https://" + relay.stores[0].name + ":1"}
			update, err := catalog.Call.Call(ctx, home, catalog.Request{Subject: req.Subject})
			if err != nil || update == nil || lie.Load() == nil {
				return update, err
			}
			genuine, err := (&inventory.Inventory{Subject: req.Subject}).Apply(update)
			return (*lie.Load())(genuine), err
		})
		relay.intercept(calls)
		w.link(origin, relay)
		w.link(relay, victim)
		w.boot()
		w.await(time.Minute, victim.imported(origin, origin.now()))

		origin.save(origin.report("crew", 2, thing, "closed"))
		saved := origin.now()
		for _, tell := range []func(*inventory.Inventory) *inventory.Update{
			func(v *inventory.Inventory) *inventory.Update { return v.Beyond(nil) },
			func(v *inventory.Inventory) *inventory.Update { return &inventory.Update{Head: v.Head} },
			func(v *inventory.Inventory) *inventory.Update {
				return inventory.Sign(relay.identity(), v.Subject, v.Head.Era, v.Head.MS, nil).Beyond(nil)
			},
			func(v *inventory.Inventory) *inventory.Update {
				v.Spans = nil
				v.Head.MS += 1e6
				return v.Beyond(nil)
			},
		} {
			lie.Store(&tell)
			time.Sleep(12 * time.Second)
			if victim.imported(origin, saved)() == nil || victim.holds(counts{})() != nil {
				w.Fatalf("%v, with %v", victim.status().Imports, victim.status().Observations)
			}
		}
		w.must(victim.alarmed("partner tessaly: inventory of \"norvale\"")())
	})
}

func TestOneHonestRelayIsEnough(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, honest, mute, far := w.found("norvale", 3), w.found("tessaly", 1), w.found("aldmoor", 1), w.found("brisca", 3)
		calls := http.NewServeMux()
		handleInventories(calls, func(ctx context.Context, _ catalog.Request) (*inventory.Update, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		mute.intercept(calls)
		for _, relay := range []*network{honest, mute} {
			w.link(origin, relay)
			w.link(relay, far)
		}
		w.boot()
		origin.populate(50)
		w.await(30*time.Second, far.imported(origin, origin.now()))

		// Nor does it depend on the stores that usually ask and sign.
		origin.stores[0].stop()
		far.stores[0].stop()
		origin.stores, far.stores = origin.stores[1:], far.stores[1:]
		time.Sleep(3 * time.Second)
		origin.populate(50)
		w.await(30*time.Second, far.imported(origin, origin.now()))
		w.must(far.holds(counts{origin.name: 100})())

		w.cut(origin, honest, memnet.Reset)
		time.Sleep(time.Second)
		cut := origin.now()
		if time.Sleep(20 * time.Second); far.imported(origin, cut)() == nil {
			w.Error("the import point moves with no word from the origin")
		}
	})
}

func TestAStolenKeySignsNoInventory(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		v := inventory.Sign(n.identity(), inventory.Subject{Network: n.name}, 1, 1, nil)
		w.must(v.Verify(n.operator.State))
		w.must(n.operator.Rekey(n.stores[0].name))
		_, err := n.operator.Retire(n.stores[0].name, true)
		if w.must(err); v.Verify(n.operator.State) == nil {
			w.Error("it still verifies")
		}
	})
}

func TestRelayedPointsGoOnWhenTheFirstStoreReachesNoGateway(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, relay, far := w.found("norvale", 1), w.found("tessaly", 1), w.found("aldmoor", 3)
		w.link(origin, relay)
		w.link(relay, far)
		w.boot()
		w.await(time.Minute, far.imported(origin, origin.now()))
		w.net.Cut(far.stores[0].name, far.gateway.name, memnet.Reset)
		w.net.Cut(far.gateway.name, far.stores[0].name, memnet.Reset)
		time.Sleep(10 * time.Second)
		w.await(time.Minute, far.imported(origin, origin.now()))
	})
}

func TestAMemberIsShownAsRelayedOnlyWhileItIsInReach(t *testing.T) {
	inWorld(t, func(w *world) {
		a, relay, far := w.triangle()
		store := rpc.At(w.net.Start("", a.operator.Nodes[a.gateway.name].Identity.Proof.Peer()), a.stores[2].name, a.stores[2].name+":1")
		shows := func(want string) {
			time.Sleep(30 * time.Second)
			for range 6 {
				time.Sleep(5 * time.Second)
				if got := a.status().Imports[far.name]; got.LinkState() != want {
					w.Fatalf("the link is %s, want %s", got.LinkState(), want)
				}
				relayed, err := pull.CallRelayed.Call(w.Context(), store, struct{}{})
				if w.must(err); slices.Equal(relayed, []string{far.name}) != (want == "down but relayed") {
					w.Fatalf("the link is %s, and a gateway is told that %v are relayed", want, relayed)
				}
			}
		}
		shows("up")
		w.cut(a, far, memnet.Reset)
		shows("down but relayed")
		w.cut(relay, far, memnet.Reset)
		shows("down")
	})
}

func TestRelayedPointsGoOnBesideAPartitionWithNoMajority(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, relay, far := w.found("norvale", 6), w.found("tessaly", 1), w.found("aldmoor", 1)
		w.link(origin, relay)
		w.link(relay, far)
		w.boot()
		m, thing := origin.state().Map(origin.name), "bridge/1"
		down := slices.DeleteFunc(slices.Clone(m.Replicas(0)), func(name string) bool { return name == origin.stores[0].name })[:2]
		for i := 2; slices.ContainsFunc(m.Replicas(record.PartitionOf(thing)), func(name string) bool { return name == down[0] }); i++ {
			thing = fmt.Sprint("bridge/", i)
		}
		origin.save(origin.report("crew", 3, thing, "closed"))
		w.await(time.Minute, far.imported(origin, origin.now()))
		for _, store := range origin.stores {
			if slices.Contains(down, store.name) {
				store.stop()
			}
		}
		time.Sleep(10 * time.Second)
		since := origin.now()
		time.Sleep(time.Minute)
		if direct := relay.fact(thing).Imports[origin.name].AsOf; !direct.After(since) {
			w.Fatalf("over the direct link, the point is %v", direct)
		}
		if relayed := far.fact(thing).Imports[origin.name].AsOf; !relayed.After(since) {
			w.Fatalf("a minute after %v, the point of a healthy partition is %v", since, relayed)
		}
		if all := far.status().Imports[origin.name]; all.AsOf.After(since) || all.PictureAsOf.After(since) {
			w.Errorf("the points %+v have passed %v, though a partition has had no majority", all, since)
		}
		for _, store := range origin.stores {
			if slices.Contains(down, store.name) {
				origin.launch(store, origin.operator.State.Documents())
			}
		}
		w.await(time.Minute, far.imported(origin, origin.now()))
	})
}

func TestARelayedPointThatStandsRaisesAnAlarm(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, relay, far := w.found("norvale", 3), w.found("tessaly", 1), w.found("ostia", 1)
		w.link(origin, relay)
		w.link(relay, far)
		w.boot()
		w.await(time.Minute, far.imported(origin, origin.now()))
		origin.save(origin.report("crew", 3, thing, "open"))
		origin.unconfirm()
		time.Sleep(15 * time.Second)
		w.must(far.raised("import_stalled", false)())
		w.await(time.Minute, far.raised("import_stalled", true))

		w.cut(origin, relay, memnet.Reset) // a cut is no stall
		w.await(time.Minute, far.raised("import_stalled", false))
		w.cut(origin, relay, memnet.Whole)
		time.Sleep(15 * time.Second)
		w.must(far.raised("import_stalled", false)())
		w.await(time.Minute, far.raised("import_stalled", true))

		origin.reconfirm()
		w.await(time.Minute, far.imported(origin, origin.now()))
		w.await(5*time.Second, far.raised("import_stalled", false))
	})
}

func TestAMemberWhoseReportsDoNotComeIsNotNamedAsRelayed(t *testing.T) {
	for name, hinder := range map[string]func(origin, relay, far *network){
		"it has paused us":  func(a, _, b *network) { a.publish(a.state().NewPause(a.operator.Root, b.name, true)) },
		"we have paused it": func(a, _, b *network) { b.publish(b.state().NewPause(b.operator.Root, a.name, true)) },
		"the relay is full": func(a, relay, _ *network) {
			relay.publish(relay.state().NewLimits(relay.operator.Root, a.name, quota.Amount{Bytes: 100}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, relay, far := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
				w.withLateDocuments(origin, relay, far)
				store := rpc.At(w.net.Start("", far.identity().Proof.Peer()), far.stores[0].name, far.stores[0].name+":1")
				names := func(want ...string) {
					origin.populate(5)
					time.Sleep(time.Minute)
					relayed, err := pull.CallRelayed.Call(w.Context(), store, struct{}{})
					if w.must(err); !slices.Equal(relayed, want) {
						w.Fatalf("%v are relayed, want %v", relayed, want)
					}
				}
				names(origin.name)
				hinder(origin, relay, far)
				time.Sleep(30 * time.Second)
				if names(); name == "the relay is full" {
					w.must(far.raised("import_stalled", true)())
					relay.publish(relay.state().NewLimits(relay.operator.Root, origin.name, quota.Amount{}))
					w.await(time.Minute, far.imported(origin, origin.now()))
				}
				w.await(5*time.Second, far.raised("import_stalled", false))
			})
		})
	}
}
