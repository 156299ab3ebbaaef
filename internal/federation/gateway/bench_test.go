package gateway

import (
	"context"
	"crypto/x509"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/linksim"
)

// BenchmarkLink pulls 12 streams over real sockets for ten seconds from link-up,
// and reports the payload's rate. Each profile runs through package linksim;
// "direct" does not, and is the one to run under netem.
func BenchmarkLink(b *testing.B) {
	for _, name := range []string{"direct", "fibre", "storm", "satellite"} {
		b.Run(name, func(b *testing.B) {
			ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
			var nodes, pulls sync.WaitGroup
			defer nodes.Wait()
			defer cancel()
			listener := must(ListenTCP(ctx, "127.0.0.1:0"))
			address := listener.Addr().String()
			if profile, err := linksim.Named(name); err == nil {
				link := linksim.New(profile)
				defer link.Close()
				address = must(link.Forward(linksim.A, "127.0.0.1:0", address))
			}
			startReal(ctx, b, &nodes, "b", "a", Config{Listener: listener})
			routes := startReal(ctx, b, &nodes, "a", "b", Config{Targets: []Target{{"b", address}}, Dial: DialTCP})
			for routes.Link("b") != route.Up && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			const lasts = 10 * time.Second
			pulling, stop := context.WithTimeout(ctx, lasts)
			defer stop()
			got := make([]int64, 12)
			for i := range got {
				pulls.Go(func() {
					if stream, err := flood.Open(pulling, routes.Endpoint("g", "b", "s"), 0); err == nil {
						got[i], _ = io.Copy(io.Discard, stream) // ends when time is up
						stream.Close()
					}
				})
			}
			pulls.Wait()
			var total int64
			for _, n := range got {
				total += n
			}
			b.ReportMetric(float64(total)*8/1e6/lasts.Seconds(), "Mbit/s")
		})
	}
}

const flood rpc.Stream[int] = "test/flood"

// startReal runs a gateway and a store that floods, and returns the store's routes.
func startReal(ctx context.Context, b *testing.B, nodes *sync.WaitGroup, network, partner string, c Config) *route.Table {
	mux := http.NewServeMux()
	flood.Handle(mux, func(_ context.Context, _ int, w io.Writer) (err error) {
		for block := make([]byte, 256<<10); err == nil; {
			_, err = w.Write(block)
		}
		return err
	})
	home := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mux.ServeHTTP(w, r.WithContext(rpc.WithCaller(r.Context(), rpc.Peer{Node: "s"})))
	}))
	b.Cleanup(home.Close)
	c.Certificate, c.Transport, c.Log = certificateOf(must(trust.NewRoot(network)), "g"), home.Client().Transport, slog.New(slog.DiscardHandler)
	c.Identify = func(*x509.Certificate) (rpc.Peer, error) { return rpc.Peer{Network: partner, Node: "g"}, nil }
	g, address := New(c), home.Listener.Addr().String()
	g.Register(mux)
	g.SetTerms(Terms{Partners: map[string]Admission{partner: {}}, Stores: map[string]string{"s": address}})
	routes := route.New(c.Transport, c.Log)
	routes.SetGateways(map[string]string{"g": address})
	nodes.Go(func() { g.Run(ctx) })
	nodes.Go(func() { routes.Run(ctx) })
	return routes
}
