package rpcmux_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/rpcmux"
	"example.org/entente/internal/platform/trust"
)

const (
	echo  rpc.Method[[]byte, []byte] = "echo"
	plead rpc.Method[string, string] = "plead"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A pair is a caller and a store, joined by mutual TLS.
type pair struct {
	rpc.Endpoint
	shut    atomic.Bool
	waiting atomic.Int32 // handlers
	release chan struct{}

	mu    sync.Mutex
	conns []*mutable
}

// A mutable connection can lose all that is written to it, as across a cut.
type mutable struct {
	net.Conn
	mute atomic.Bool
}

func (m *mutable) Write(b []byte) (int, error) {
	if m.mute.Load() {
		return len(b), nil
	}
	return m.Conn.Write(b)
}

// NetConn shows the kernel's view only while that is the true one.
func (m *mutable) NetConn() net.Conn {
	if m.mute.Load() {
		return nil
	}
	return m.Conn
}

func (p *pair) dialled() []*mutable {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.conns
}

func newPair(t *testing.T, role string) *pair {
	p, root, mux := &pair{release: make(chan struct{})}, must(trust.NewRoot("norvale")), http.NewServeMux()
	echo.Handle(mux, func(_ context.Context, b []byte) ([]byte, error) { return b, nil })
	plead.Handle(mux, func(ctx context.Context, what string) (string, error) {
		switch what {
		case "fail":
			return "", rpc.ErrOverloaded
		case "much":
			return strings.Repeat("x", 1<<20), nil
		case "panic":
			panic(what)
		case "wait":
			p.waiting.Add(1)
			defer p.waiting.Add(-1)
			select {
			case <-p.release:
			case <-ctx.Done():
			}
		}
		return rpc.Caller(ctx).Node, nil
	})
	gate := must(trust.NewGate(must(root.Certify("callee", trust.RoleStore)), func(*trust.Proof) error {
		if p.shut.Load() {
			return errors.New("retired")
		}
		return nil
	}))
	server := httptest.NewUnstartedServer(rpcmux.Handler(t.Context(), gate, mux, slog.New(slog.DiscardHandler)))
	server.TLS = gate.Config("")
	server.StartTLS()
	t.Cleanup(server.Close)
	t.Cleanup(func() { close(p.release) })
	under := &http.Transport{
		TLSClientConfig: must(trust.NewGate(must(root.Certify("caller", role)), func(*trust.Proof) error { return nil })).Config(""),
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			p.conns = append(p.conns, &mutable{Conn: conn})
			return p.conns[len(p.conns)-1], nil
		},
	}
	p.Endpoint = rpc.Endpoint{Transport: rpcmux.NewTransport(t.Context(), under, string(echo), string(plead)), URL: server.URL}
	return p
}

func (p *pair) wantAnswer(t *testing.T, connections int) {
	t.Helper()
	if got, err := plead.Call(t.Context(), p.Endpoint, "name"); err != nil || got != "caller" || len(p.dialled()) != connections {
		t.Fatalf("got %q, %v after %d connections; want the caller's name after %d", got, err, len(p.dialled()), connections)
	}
}

func TestCallsShareOneConnectionAndLargeOnesDoNot(t *testing.T) {
	p := newPair(t, trust.RoleStore)
	try := func(size int) {
		sent := bytes.Repeat([]byte{byte(size)}, size)
		if got, err := echo.Call(t.Context(), p.Endpoint, sent); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("%d bytes came back as %d: %v", size, len(got), err)
		}
	}
	var calls sync.WaitGroup
	for i := range 200 {
		calls.Go(func() { try(100 * i) })
	}
	calls.Wait()
	p.wantAnswer(t, 1)
	if got, err := plead.Call(t.Context(), p.Endpoint, "much"); err != nil || len(got) != 1<<20 {
		t.Errorf("a large answer came back as %d bytes: %v", len(got), err)
	}
	p.wantAnswer(t, 2)
	try(1 << 20)
	p.wantAnswer(t, 2)
}

func TestAFailedOrAbandonedCallHarmsNoOther(t *testing.T) {
	p := newPair(t, trust.RoleStore)
	if _, err := plead.Call(t.Context(), p.Endpoint, "fail"); !errors.Is(err, rpc.ErrOverloaded) || !rpc.Answered(err) {
		t.Errorf("an error came back as %v", err)
	}
	if _, err := plead.Call(t.Context(), p.Endpoint, "panic"); err == nil || !strings.Contains(err.Error(), "panicked") {
		t.Errorf("a panic came back as %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(20*time.Millisecond, cancel)
	if _, err := plead.Call(ctx, p.Endpoint, "wait"); !errors.Is(err, context.Canceled) {
		t.Errorf("giving up gave %v", err)
	}
	ctx, cancel = context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if _, err := plead.Call(ctx, p.Endpoint, "wait"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a late answer gave %v", err)
	}
	connections := 1 // the peer was only slow
	if runtime.GOOS != "linux" {
		connections++
	}
	p.wantAnswer(t, connections)
	for deadline := time.Now().Add(10 * time.Second); p.waiting.Load() > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a handler did not hear that its caller had given up")
		}
	}
}

func TestABrokenOrSilentTrunkIsReplaced(t *testing.T) {
	p := newPair(t, trust.RoleStore)
	p.wantAnswer(t, 1)
	p.dialled()[0].Close()
	p.wantAnswer(t, 2)

	p.dialled()[1].mute.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := plead.Call(ctx, p.Endpoint, "name"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("silence gave %v", err)
	}
	p.wantAnswer(t, 3)
}

func TestATrunkIsOnlyForAStoreInGoodStanding(t *testing.T) {
	if _, err := plead.Call(t.Context(), newPair(t, trust.RoleGateway).Endpoint, "name"); !errors.Is(err, rpc.ErrForbidden) {
		t.Errorf("a gateway got %v", err)
	}
	p := newPair(t, trust.RoleStore)
	p.wantAnswer(t, 1)
	p.shut.Store(true)
	if _, err := plead.Call(t.Context(), p.Endpoint, "name"); !errors.Is(err, rpc.ErrForbidden) {
		t.Errorf("a trunk outlived its admission: %v", err)
	}
}
