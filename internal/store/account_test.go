package store_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/flood"
	"example.org/entente/internal/testkit/memnet"
)

// hand makes a partner's own call, through both gateways, to a store of its choice.
func (n *network) hand(to *network, store int, docs ...metadata.Document) {
	type message struct {
		Documents []metadata.Document `cbor:"3,keyasint,omitempty"`
	}
	at := n.stores[0].Store.Routes.Endpoint(n.gateway.name, to.name, to.stores[store].name)
	if _, err := rpc.Method[message, message]("docs").Call(n.Context(), at, message{docs}); err != nil {
		n.Error(err)
	}
}

// race hands a document each to the first and the last store at once.
func (n *network) race(to *network, first, last []metadata.Document) {
	var both sync.WaitGroup
	both.Go(func() { n.hand(to, 0, first...) })
	both.Go(func() { n.hand(to, len(to.stores)-1, last...) })
	both.Wait()
}

func (n *network) flooder() *flood.Flooder {
	f, err := flood.New(n.operator)
	n.must(err)
	return f
}

// worksAtHome checks that a network which has been restarted takes writes, orders them across the restart, and answers.
func (n *network) worksAtHome() {
	n.Helper()
	n.save(n.report("crew-a", 3, "bridge/9", "closed"))
	time.Sleep(5 * time.Second)
	n.halt()
	n.start()
	time.Sleep(time.Hour)
	n.save(n.report("crew-b", 3, "bridge/9", "open"))
	if f := n.fact("bridge/9"); f.Status != "settled" || f.Value.Text != "open" {
		n.Errorf("an hour after a restart, a reopened bridge is %s %s (%s)", f.Status, f.Value.Text, f.Rule)
	}
	n.must(onePicture(n)())
	n.enrol(n.source("crew-b"))
	n.must(n.api().Revoke(n.Context(), "crew-b"))
	if n.weight("bridge/9", "crew-b") != 0 {
		n.Error("a revocation takes no weight")
	}
}

func TestAPartnerAtTheEdgeOfABudgetSplitsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(4)
		w.await(time.Minute, home.imported(partner, time.Time{}))
		partner.save(partner.report("chief", 4, "bridge/1", "closed"), partner.report("chief", 4, "bridge/2", "open"))
		flooder := partner.flooder()
		for i := range 4 {
			partner.hand(home, 0, flooder.Document("retirement", i))
		}
		time.Sleep(10 * time.Second)
		if len(home.state().Overdrawn()) > 0 || home.weight("bridge/2", "chief") == 0 {
			w.Fatal("the partner is within its budget, and does not count")
		}
		partner.race(home, []metadata.Document{flooder.Document("retirement", 4)}, []metadata.Document{flooder.Document("retirement", 5)})
		time.Sleep(30 * time.Second)
		w.must(errors.Join(onePicture(home)(), home.raised("partner_overdrawn", true)()))
		if home.fact("bridge/1").Value.Text != "closed" || home.weight("bridge/2", "chief") != 0 {
			w.Errorf("of an overdrawn partner, the closure gives %q and the all-clear weighs %d", home.fact("bridge/1").Value.Text, home.weight("bridge/2", "chief"))
		}
	})
}

func TestRivalRotationsSplitNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner := w.pair(6)
		w.await(time.Minute, home.imported(partner, time.Time{}))
		rival := func(i int) []metadata.Document {
			root, rotation := partner.operator.State.Rotate(partner.operator.Root)
			return []metadata.Document{rotation, metadata.NewRevocation(root, fmt.Sprint("crew", i))}
		}
		partner.race(home, rival(0), rival(1))
		time.Sleep(time.Minute)
		w.must(onePicture(home)())
		settled := home.status().PolicyVersion
		if len(home.state().Revoked()) != 1 {
			w.Errorf("revoked: %v", home.state().Revoked())
		}
		// Whoever has the old root now tries a store that has lost its disk, until a digest is lower.
		last := home.stores[5]
		last.stop()
		last.disk.Restore(nil)
		home.isolate(last, memnet.Reset)
		w.net.Cut(last.name, home.gateway.name, memnet.Whole)
		w.net.Cut(home.gateway.name, last.name, memnet.Whole)
		home.launch(last, home.operator.State.Documents())
		for i := range 20 {
			partner.hand(home, 5, rival(2+i)...)
			if len(last.Board.State().Revoked()) > 0 && !last.Board.State().SourceRevoked(partner.name, home.state().Revoked()[0].Name) {
				w.Fatal("a store that could reach no peer vouched for a rival")
			}
		}
		home.isolate(last, memnet.Whole)
		time.Sleep(time.Minute)
		partner.hand(home, 5, rival(99)...)
		if w.await(time.Minute, onePicture(home)); home.status().PolicyVersion != settled {
			w.Error("a later rival changed the policy")
		}
		w.must(home.raised("rival_rotation", true)())
	})
}

func TestAnOriginWaitsAtEachLimitOfItsAccount(t *testing.T) {
	for name, limits := range map[string]quota.Amount{"bytes": {Bytes: 100}, "sources": {Sources: 1}, "eras": {Eras: 1}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				home, third, origin := w.triangle()
				origin.populate(10)
				w.await(time.Minute, home.holds(counts{origin.name: 10}))
				time.Sleep(5 * time.Second)
				home.publish(home.state().NewLimits(home.operator.Root, origin.name, limits))
				w.await(time.Minute, home.raised("account_full", true))
				w.cut(home, origin, memnet.Reset)
				origin.populate(10)
				third.populate(5)
				home.populate(3)
				w.await(time.Minute, third.holds(counts{origin.name: 20, third.name: 5, home.name: 3}))
				time.Sleep(time.Minute)
				status := home.status()
				// Each store has an account of its own, and one that has admitted nothing has seen no era.
				if held := status.Observations[origin.name]; held < 10 || held == 20 || status.Observations[third.name] != 5 {
					w.Errorf("home holds %v", status.Observations)
				}
				home.publish(home.state().NewLimits(home.operator.Root, origin.name, quota.Amount{}))
				w.await(time.Minute, home.holds(counts{origin.name: 20, third.name: 5, home.name: 3}))
				w.must(home.raised("account_full", false)())
			})
		})
	}
}

func TestHomeWorksWithAPartnerAtEveryLimit(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner, third := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
		w.link(home, partner)
		w.link(home, third)
		w.boot()
		w.await(time.Minute, home.imported(partner, time.Time{}))

		// Each stamp that is ahead makes home publish the proof, and the partner begin another era.
		const hour = int32(time.Hour / record.Tick)
		for i := 0; home.stores[0].Store.Account(partner.name).Check() == nil; i++ {
			if i == 100 {
				w.Fatalf("the account is still open: %+v", home.stores[0].Store.Account(partner.name))
			}
			var ahead []record.Record
			for k := range 4 {
				r := partner.report("chief", 4, fmt.Sprint("road/x", i), "open")
				r.Stamp.Earliest, r.Stamp.Latest = r.Stamp.Earliest+hour, r.Stamp.Latest+hour
				r.Extra = &record.Extra{Note: strings.Repeat(fmt.Sprint(k), 62_000)}
				ahead = append(ahead, r)
			}
			partner.save(ahead...)
			time.Sleep(16 * time.Second)
		}
		home.publish(home.state().NewLimits(home.operator.Root, partner.name, quota.Amount{Bytes: 1, Sources: 1, Eras: 1}))
		flooder := partner.flooder()
		for _, kind := range append(flood.Kinds(), flood.FinalKinds()...) {
			for _, batch := range flooder.Fill(kind, false) {
				partner.hand(home, 0, batch...)
			}
		}
		for _, budget := range home.state().Budgets(partner.name) {
			if budget.Spent <= budget.Limit || budget.Spent > budget.Limit+trust.MaxDocument {
				w.Errorf("home holds %+v", budget)
			}
		}
		w.must(errors.Join(home.raised("account_full", true)(), home.raised("partner_overdrawn", true)(), home.raised("budget_half_spent", false)()))

		// The third network hears of the flood only through home.
		w.await(5*time.Minute, third.raised("partner_overdrawn", true))
		w.cut(home, partner, memnet.Reset)
		home.worksAtHome()
		accounts, err := home.api().Accounts(w.Context())
		if w.must(err); !accounts.Accounts[partner.name].Full || accounts.Accounts[third.name].Full {
			w.Errorf("accounts: %+v", accounts)
		}
		w.await(5*time.Minute, func() error {
			if held := third.status().Observations[home.name]; held != 2 || !third.state().SourceRevoked(home.name, "crew-b") {
				return fmt.Errorf("the third network holds %d of home's reports, or lacks its revocation", held)
			}
			return nil
		})
		exported := 0
		w.must(home.api().Observations(w.Context(), func(o *client.Saved) error {
			if o.Network == home.name {
				exported++
			}
			return nil
		}))
		if exported != 2 {
			w.Errorf("an export has %d of home's reports", exported)
		}
	})
}

func TestAtThreeQuartersOfItsBudgetARevocationStillEndsTheToken(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		thief := n.client(n.enrol(n.source("thief")), n.stores...)
		n.save(n.report("thief", 2, "bridge/1", "open"))
		flooder := n.flooder()
		n.publish(flooder.Credential()...)
		for i := range 26 {
			if n.publish(flooder.Document("revocation", i)); i == 17 {
				w.must(errors.Join(n.raised("budget_half_spent", true)(), n.raised("budget_spent", false)()))
			}
		}
		if err := n.api().Revoke(w.Context(), "thief"); !client.Refused(err) || !strings.Contains(err.Error(), "budget_scale") {
			w.Errorf("revoking gave %v", err)
		}
		if _, err := thief.Time(w.Context()); !client.Refused(err) {
			w.Errorf("its token gave %v", err)
		}
		w.must(n.raised("budget_spent", true)())
		text, err := n.operator.Draft()
		w.must(errors.Join(err, n.operator.Sign(append([]byte("budget_scale = 2\n"), text...))))
		n.publish(n.operator.State.Documents()...)
		time.Sleep(10 * time.Second)
		if w.must(n.raised("budget_spent", false)()); n.weight("bridge/1", "thief") != 0 {
			w.Error("with room in the budget, the revoked source still has weight")
		}
	})
}

func TestEmptyFetchesDoNotStopPacking(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.found("norvale", 1), w.found("tessaly", 1)
		w.link(n, partner)
		w.boot()
		w.await(time.Minute, n.imported(partner, time.Time{}))
		to := partner.stores[0].Store.Routes.Endpoint(partner.gateway.name, n.name, n.stores[0].name)
		for i := range 150 {
			stream, err := store.CallFetch.Open(w.Context(), to, store.FetchRequest{Spans: []frontier.Span{{Log: frontier.Log{Origin: "nobody"}, Range: frontier.Range{To: 5000}}}})
			w.must(err)
			_, err = io.Copy(io.Discard, stream)
			if w.must(errors.Join(err, stream.Close())); i == 0 {
				n.populate(1000)
			}
			time.Sleep(4 * time.Second)
		}
		if unpacked := n.stores[0].Store.Stats().Unpacked; unpacked > 0 {
			w.Errorf("after 10 minutes, %d records are unpacked", unpacked)
		}
	})
}

func TestWhatAThirdNetworkGaveEachOfTwoHoldsUpNothingBetweenThem(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b, third := w.found("norvale", 1), w.found("tessaly", 1), w.found("ostia", 1)
		w.link(a, b)
		w.link(a, third)
		w.link(b, third)
		w.boot()
		w.await(time.Minute, onePicture(a, b, third))
		w.cut(a, b, memnet.Reset)
		flooder := third.flooder()
		third.stores[0].stop() // or it would relay to each what it gave the other
		for i := range 12 {
			[]*network{a, b}[i%2].publish(flooder.Document("retirement", i))
		}
		w.cut(a, third, memnet.Reset)
		w.cut(b, third, memnet.Reset)
		// A restart forgets what is news, so the revocation must be found by comparing.
		a.publish(metadata.NewRevocation(a.identity(), "crew"))
		a.halt()
		a.start()
		w.cut(a, b, memnet.Whole)
		w.await(2*time.Minute, onePicture(a, b))
		time.Sleep(time.Minute)
		sent := w.net.Bytes(a.gateway.name, b.gateway.name)
		if time.Sleep(10 * time.Minute); w.net.Bytes(a.gateway.name, b.gateway.name)-sent > 500_000 {
			w.Errorf("an idle link carried %d bytes in 10 minutes", w.net.Bytes(a.gateway.name, b.gateway.name)-sent)
		}
	})
}
