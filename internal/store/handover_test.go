package store_test

import (
	"net/http"
	"testing"
	"time"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/memnet"
)

func TestImportsLeaveAStoreThatCannotCallItsPeers(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.found("norvale", 3), w.found("tessaly", 3)
		mute := a.stores[0].name
		cutFrom := time.Now().Add(time.Minute)
		a.wrap = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if rpc.Caller(r.Context()).Node == mute && time.Now().After(cutFrom) {
					panic(http.ErrAbortHandler)
				}
				next.ServeHTTP(out, r)
			})
		}
		w.link(a, b)
		w.boot()
		time.Sleep(time.Until(cutFrom) + 5*time.Second)
		b.populate(100)
		a.stores = append(a.stores[1:], a.stores[0])
		w.await(time.Minute, a.imported(b, b.now()))
	})
}

func TestImportsLeaveAStoreThatKeepsRestarting(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: time.Second}
		a, b := w.pair(3)
		w.await(2*time.Minute, a.imported(b, b.now()))
		w.cut(a, b, memnet.Reset)
		b.populate(300)
		w.cut(a, b, memnet.Whole)
		sick := a.stores[0]
		for range 30 {
			sick.stop()
			time.Sleep(time.Second)
			a.launch(sick, a.operator.State.Documents())
			time.Sleep(2 * time.Second)
		}
		if got := a.status().Observations[b.name]; got != 300 {
			w.Errorf("%d of 300 reports have crossed", got)
		}
	})
}

func TestRelayedPointsPassOverAStoreWithNoGateway(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, relay, far := w.found("norvale", 1), w.found("tessaly", 3), w.found("aldmoor", 3)
		w.link(origin, relay)
		w.link(relay, far)
		w.boot()
		for _, n := range []*network{relay, far} {
			w.net.Cut(n.stores[0].name, n.gateway.name, memnet.Reset)
			w.net.Cut(n.gateway.name, n.stores[0].name, memnet.Reset)
		}
		time.Sleep(15 * time.Second)
		w.await(2*time.Minute, far.imported(origin, origin.now()))
	})
}
