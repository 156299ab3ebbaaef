package store_test

import (
	"errors"
	"testing"
	"time"

	"example.org/entente/internal/federation/attest"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

func TestAPartnerOnTooOldAReleaseIsRefusedUntilItUpgrades(t *testing.T) {
	inWorld(t, func(w *world) {
		n, m := w.found("norvale", 3), w.mock("tessaly")
		m.tooOld = true
		w.link(n, m.network)
		w.boot()
		m.push(m.seal(1, 0, m.report("crew", 2, thing, "closed")))
		w.await(time.Minute, n.alarmed("46fe55e or earlier is upgraded"))
		if w.must(n.holds(counts{})()); n.imported(m.network, time.Time{})() == nil {
			w.Error("its import point is believed")
		}

		to := m.stores[0].Store.Routes.Endpoint(m.gateway.name, n.name, "")
		if _, err := store.CallWatch.Open(w.Context(), to, store.WatchRequest{Challenge: attest.NewChallenge().Bytes()}); !errors.Is(err, rpc.ErrTooOld) {
			w.Fatalf("its own watch gives %v", err)
		}
		faulty := func() bool {
			return len(n.gateway.Alarms.List()) == 1 && n.gateway.Alarms.List()[0].Kind == "link_faulty"
		}
		if !faulty() {
			w.Errorf("the gateway's alarms are %v", n.gateway.Alarms.List())
		}

		m.change(func() { m.tooOld = false })
		m.restart(m.stores[0], asItIs)
		w.await(time.Minute, n.holds(counts{m.name: 1}))
		if w.await(time.Minute, n.raised("import_stalled", false)); faulty() {
			w.Error("the link is still called faulty")
		}
	})
}
