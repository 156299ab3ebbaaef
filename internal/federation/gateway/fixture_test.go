package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

const (
	// who answers with the caller's network as the store was told it.
	who rpc.Method[[]byte, string] = "test/who"
	// pour sends that many bytes, then stays open.
	pour rpc.Stream[int] = "test/pour"
	// backlog and urgent are pour, under names that gateways pace.
	backlog rpc.Stream[int] = route.BacklogCall
	urgent  rpc.Stream[int] = route.UrgentCall
)

// A side is a network of one store and one gateway.
type side struct {
	name        string
	partner     *side
	gateway     *Gateway
	gatewayHost *memnet.Host
	storeHost   *memnet.Host
	routes      *route.Table
	root        *trust.Root
	pinned      trust.Anchor // the partner's root key, as this side's treaty has it
}

// A pair is two sides, of which a dials b.
type pair struct {
	*testing.T
	net  *memnet.Net
	a, b *side
}

// withPair runs a test in a bubble. Before the nodes start, prepare may change them.
func withPair(t *testing.T, link memnet.Path, prepare, test func(p pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := pair{T: t, net: memnet.New(1, func(from, to string) memnet.Path {
			if from[0] != to[0] {
				return link
			}
			return memnet.Path{Delay: 100 * time.Microsecond}
		})}
		p.a, p.b = p.newSide("a", Target{"b", "b-gateway:2"}), p.newSide("b")
		p.a.partner, p.b.partner = p.b, p.a
		for _, s := range p.sides() {
			s.pinned = s.partner.root.Anchor()
			s.admit(Admission{})
		}
		if prepare != nil {
			prepare(p)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		for _, s := range p.sides() {
			wg.Go(func() { s.gateway.Run(ctx) })
			wg.Go(func() { s.routes.Run(ctx) })
		}
		defer func() {
			cancel()
			wg.Wait()
			for _, s := range p.sides() {
				s.gatewayHost.Kill()
				s.storeHost.Kill()
			}
			p.net.Wait()
			time.Sleep(time.Second) // net/http lingers on a connection that it refused
		}()
		test(p)
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func certificateOf(root *trust.Root, node string) tls.Certificate {
	return must(trust.NewGate(must(root.Certify(node, trust.RoleGateway)), nil)).Config("").Certificates[0]
}

func (p pair) newSide(name string, targets ...Target) *side {
	s := &side{name: name, root: must(trust.NewRoot(name))}
	log := slog.New(slog.NewTextHandler(p.Output(), nil)).With("side", name)
	s.gatewayHost = p.net.Start(name+"-gateway", rpc.Peer{Network: name, Node: name + "-gateway", Role: trust.RoleGateway})
	s.storeHost = p.net.Start(name+"-store", rpc.Peer{Network: name, Node: name + "-store", Role: trust.RoleStore})
	gate := must(trust.NewGate(must(s.root.Certify(name+"-gateway", trust.RoleGateway)), func(proof *trust.Proof) error {
		if proof.Anchor != s.pinned {
			return errors.New("another root key")
		}
		return nil
	}))
	s.gateway = New(Config{
		Certificate: gate.Config("").Certificates[0],
		Identify: func(c *x509.Certificate) (rpc.Peer, error) {
			return gate.Peer(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{c}})
		},
		Listener: s.gatewayHost.Listen(), Dial: s.gatewayHost.Dial, Targets: targets,
		Transport: s.gatewayHost, Log: log,
	})
	home := http.NewServeMux()
	s.gateway.Register(home)
	s.gatewayHost.Serve("1", home)
	s.storeHost.Serve("1", testStore())
	s.routes = route.New(s.storeHost, log)
	s.routes.SetGateways(map[string]string{name + "-gateway": name + "-gateway:1"})
	return s
}

func testStore() http.Handler {
	type claimed struct{}
	mux := http.NewServeMux()
	who.Handle(mux, func(ctx context.Context, _ []byte) (string, error) { return ctx.Value(claimed{}).(string), nil })
	send := func(ctx context.Context, n int, w io.Writer) error {
		if _, err := w.Write(bytes.Repeat([]byte{'x'}, n)); err != nil {
			return err
		}
		<-ctx.Done()
		return ctx.Err()
	}
	pour.Handle(mux, send)
	backlog.Handle(mux, send)
	urgent.Handle(mux, send)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mux.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), claimed{}, r.Header.Get(route.CallerHeader))))
	})
}

func (p pair) sides() []*side { return []*side{p.a, p.b} }

func (s *side) admit(a Admission) {
	s.gateway.SetTerms(Terms{
		TreatyVersion: 1, TreatyDigest: "d",
		Partners: map[string]Admission{s.partner.name: a},
		Stores:   map[string]string{s.name + "-store": s.name + "-store:1"},
	})
}

func (s *side) across() rpc.Endpoint {
	return s.routes.Endpoint(s.name+"-gateway", s.partner.name, s.partner.name+"-store")
}

func (s *side) stats() PartnerStats { return s.gateway.Stats().Partners[0] }

func (p pair) cut(cut memnet.Cut) {
	p.net.Cut("a-gateway", "b-gateway", cut)
	p.net.Cut("b-gateway", "a-gateway", cut)
}

func (p pair) linkBytes() int64 {
	return p.net.Bytes("a-gateway", "b-gateway") + p.net.Bytes("b-gateway", "a-gateway")
}

// within fails the test unless done comes true within a limit of simulated time.
func (p pair) within(limit time.Duration, what string, done func() bool) {
	p.Helper()
	for start := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > limit {
			p.Fatalf("not within %s: %s", limit, what)
		}
	}
}

func (p pair) becomes(limit time.Duration, state string) {
	p.Helper()
	p.within(limit, "both stores see the link "+state, func() bool {
		return p.a.routes.Link("b") == state && p.b.routes.Link("a") == state
	})
}

// hold opens a stream, and returns a function that reports whether it has broken.
func (p pair) hold(s *side) func() bool {
	p.Helper()
	stream, err := pour.Open(p.Context(), s.across(), 1)
	if err != nil {
		p.Fatal(err)
	}
	broken := make(chan error, 1)
	go func() {
		defer stream.Close()
		_, err := io.Copy(io.Discard, stream)
		if err == nil {
			p.Error("a broken stream ended as if it were whole")
		}
		broken <- err
	}()
	return func() bool { return len(broken) > 0 }
}
