package gossip

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func TestPublishNeedsAMajorityAndReachesAll(t *testing.T) {
	inWorld(t, 3, []string{"norvale"}, func(w *world) {
		one := w.nodes["norvale-s0"]
		token := must(one.id.Token(trust.Claims{Role: trust.RoleSource, Name: "crew", Authority: "Roads", Level: "officer"}))
		must(w.nodes["norvale-s1"].CheckToken(token))
		w.stop("norvale-s2")
		doc := metadata.NewRevocation(one.id, "crew")
		check(one.Publish(w.t.Context(), doc))
		w.await(0, doc, "norvale-s1", "norvale-g")
		if _, err := w.nodes["norvale-s1"].CheckToken(token); !errors.Is(err, metadata.ErrRevoked) {
			t.Errorf("a revoked token: %v", err)
		}
		w.stop("norvale-s1")
		late := metadata.NewRevocation(one.id, "other")
		if err := one.Publish(w.t.Context(), late); !errors.Is(err, rpc.ErrUnavailable) {
			t.Errorf("with no majority: %v", err)
		}
		if err := one.Publish(w.t.Context(), late[1:]); !errors.Is(err, rpc.ErrRefused) {
			t.Errorf("a broken document: %v", err)
		}
		w.stop("norvale-s0")
		w.start("norvale-s1")
		w.await(0, doc, "norvale-s1") // from its own disk
		w.start("norvale-s0")
		w.start("norvale-s2")
		w.await(time.Second, late, "norvale-s1", "norvale-s2")
	})
}

func TestAFullDiskDoesNotCountButStillRevokes(t *testing.T) {
	inWorld(t, 3, []string{"norvale"}, func(w *world) {
		one, two := w.nodes["norvale-s0"], w.nodes["norvale-s1"]
		w.stop("norvale-s2")
		two.disk.full.Store(true)
		doc := metadata.NewRevocation(one.id, "crew")
		if err := one.Publish(w.t.Context(), doc); !errors.Is(err, rpc.ErrUnavailable) {
			t.Errorf("saved on one disk of three: %v", err)
		}
		w.await(0, doc, "norvale-s1")
		two.disk.full.Store(false)
		check(one.Publish(w.t.Context(), doc))
		w.stop("norvale-s0")
		w.stop("norvale-s1")
		w.start("norvale-s1")
		w.await(0, doc, "norvale-s1")
	})
}

func TestDamagedAndWipedDisksRefill(t *testing.T) {
	inWorld(t, 3, []string{"norvale"}, func(w *world) {
		one := w.nodes["norvale-s0"]
		check(one.Publish(w.t.Context(), revocations(one.id, "crew", 20)...))
		synctest.Wait()
		for _, damage := range []func([]byte) []byte{
			func([]byte) []byte { return nil },
			func(b []byte) []byte { return b[:len(b)-500] },
			func(b []byte) []byte { b[len(b)-900] ^= 4; return b },
		} {
			w.stop("norvale-s1")
			path := filepath.Join(string(w.nodes["norvale-s1"].disk.Dir), FileName)
			check(os.WriteFile(path, damage(must(os.ReadFile(path))), 0o600))
			w.start("norvale-s1")
			synctest.Wait()
			if got := trust.Split(must(os.ReadFile(path))); len(got) != len(one.State().Held()) || w.nodes["norvale-s1"].sum() != one.sum() {
				t.Errorf("the file has %d documents of %d", len(got), len(one.State().Held()))
			}
		}
	})
}

func TestGossipRepairsWhatAPushMissed(t *testing.T) {
	inWorld(t, 30, []string{"norvale"}, func(w *world) {
		one := w.nodes["norvale-s7"]
		doc := metadata.NewRevocation(one.id, "crew")
		one.take([]metadata.Document{doc}, (*metadata.State).Add)
		w.await(time.Minute, doc)
		before := w.homeCalls.Load()
		time.Sleep(time.Minute)
		if calls := w.homeCalls.Load() - before; calls > 30*20 {
			t.Errorf("30 idle stores made %d calls in a minute", calls)
		}
	})
}

func TestANewStoreIsBelievedByOneThatMissedItsCredential(t *testing.T) {
	inWorld(t, 3, []string{"norvale"}, func(w *world) {
		n := w.networks["norvale"]
		check(n.Rekey("norvale-s0"))
		w.stop("norvale-s0")
		w.start("norvale-s0")
		one := w.nodes["norvale-s0"]
		check(one.Publish(w.t.Context(), metadata.NewRevocation(one.id, "crew")))
	})
}

func TestAStoreLearnsThatItIsDrained(t *testing.T) {
	inWorld(t, 4, []string{"norvale"}, func(w *world) {
		n, staying, leaving := w.networks["norvale"], w.nodes["norvale-s0"], w.nodes["norvale-s3"]
		check(n.Change(admin.Change{Drain: []string{"norvale-s3"}}))
		check(staying.Publish(w.t.Context(), n.State.Documents()...))
		if leaving.Drained() {
			t.Error("before it has handed over")
		}
		check(staying.Publish(w.t.Context(), metadata.NewSettled(staying.id, n.State.LatestMap().ID)))
		if !leaving.Drained() || staying.Drained() {
			t.Error("after the map is settled")
		}
	})
}

func TestRoundTripsAtLinkUp(t *testing.T) {
	for _, c := range []struct{ shared, fresh, trips int }{{0, 20, 1}, {1500, 20, 2}, {0, 600, 6}} {
		inWorld(t, 3, []string{"norvale", "tessaly"}, func(w *world) {
			a, b := w.nodes["norvale-s2"], w.nodes["tessaly-s2"]
			if c.shared > 0 {
				old := revocations(a.id, "old", c.shared)
				check(a.Publish(w.t.Context(), old...))
				check(b.Publish(w.t.Context(), old...))
			}
			// As after a restart, no store remembers what is new.
			ours, theirs := revocations(a.id, "new", c.fresh), revocations(b.id, "new", c.fresh)
			check(a.Publish(w.t.Context(), ours...))
			check(b.Publish(w.t.Context(), theirs...))
			synctest.Wait()
			a.takeNews("tessaly")
			b.takeNews("norvale")
			time.Sleep(time.Minute)
			w.link("norvale", "tessaly")
			time.Sleep(time.Duration(c.trips)*roundTrip + 10*time.Millisecond)
			for _, doc := range slices.Concat(ours, theirs) {
				w.await(0, doc)
			}
			t.Logf("%+v: %d bytes", c, w.linkBytes.Load())
		})
	}
}

func TestLinkUpWithBothFirstEnvoysDead(t *testing.T) {
	inWorld(t, 5, []string{"norvale", "tessaly"}, func(w *world) {
		w.stop("norvale-s0")
		w.stop("tessaly-s0")
		doc := metadata.NewRevocation(w.nodes["norvale-s0"].id, "crew")
		must(w.nodes["norvale-s4"].spread(w.t.Context(), []metadata.Document{doc}, w.nodes["norvale-s4"].State()))
		w.nodes["norvale-s4"].take([]metadata.Document{doc}, (*metadata.State).Add)
		w.link("norvale", "tessaly")
		w.await(envoyGap+3*roundTrip, doc, "tessaly-s1", "tessaly-g")
	})
}

func TestNewsCrossesInHalfARoundTripAndPausesStayHome(t *testing.T) {
	inWorld(t, 5, []string{"norvale", "tessaly"}, func(w *world) {
		w.link("norvale", "tessaly")
		time.Sleep(2 * roundTrip)
		a := w.nodes["norvale-s4"]
		doc, home := metadata.NewRevocation(a.id, "crew"), a.State().NewRateCap(a.id, "tessaly", 1e6)
		check(a.Publish(w.t.Context(), doc, home))
		w.await(roundTrip/2, doc)
		check(a.SyncWith(w.t.Context(), a.c.Routes.Endpoint("norvale-g", "tessaly", "")))
		if w.crossed(home) {
			t.Error("a home-only document went over the link")
		}
	})
}

func TestRelayInAChainFallsSilent(t *testing.T) {
	inWorld(t, 3, []string{"norvale", "tessaly", "ostia"}, func(w *world) {
		w.link("norvale", "tessaly")
		w.link("tessaly", "ostia")
		time.Sleep(2 * roundTrip)
		a := w.nodes["norvale-s0"]
		doc := metadata.NewRevocation(a.id, "crew")
		check(a.Publish(w.t.Context(), doc))
		w.await(roundTrip, doc)
		time.Sleep(time.Minute)
		before := w.linkBytes.Load()
		time.Sleep(10 * time.Minute)
		rate := (w.linkBytes.Load() - before) * 8 / 600 / 2
		if t.Logf("idle: %d bit/s a link", rate); rate > 1500 {
			t.Error("over budget")
		}
	})
}

func TestAJoinerIsLearntOverTheLink(t *testing.T) {
	inWorld(t, 3, []string{"norvale", "tessaly"}, func(w *world) {
		a, b, c := w.networks["norvale"], w.networks["tessaly"], newNetwork("ostia", 3)
		check(admin.Agree(nil, a, b, c))
		check(w.nodes["norvale-s0"].Publish(w.t.Context(), a.State.Documents()...))
		w.link("norvale", "tessaly")
		time.Sleep(3 * roundTrip)
		if s := w.nodes["tessaly-g"].State(); len(s.Partners()) != 2 || s.Map("ostia") == nil {
			t.Errorf("partners are %v", s.Partners())
		}
	})
}

func TestSyncWithCoalesces(t *testing.T) {
	inWorld(t, 1, []string{"norvale", "tessaly"}, func(w *world) {
		w.link("norvale", "tessaly")
		time.Sleep(2 * roundTrip)
		a, before, done := w.nodes["norvale-s0"], w.linkCalls.Load(), make(chan error)
		for range 50 {
			go func() { done <- a.SyncWith(w.t.Context(), a.c.Routes.Endpoint("norvale-g", "tessaly", "")) }()
		}
		for range 50 {
			check(<-done)
		}
		if calls := w.linkCalls.Load() - before; calls > 2 {
			t.Errorf("50 callers made %d calls", calls)
		}
	})
}

func revocations(id *trust.Identity, prefix string, n int) []metadata.Document {
	docs := make([]metadata.Document, n)
	for i := range docs {
		docs[i] = metadata.NewRevocation(id, fmt.Sprint(prefix, i))
	}
	return docs
}
