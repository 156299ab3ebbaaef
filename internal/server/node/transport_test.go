package node

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/rpcmux"
	"example.org/entente/internal/platform/trust"
)

// A callee is a store, as another calls it. Either can retire the other's key, without the other's hearing of it.
type callee struct {
	rpc.Endpoint
	*http.ServeMux
	retired, retiresCaller atomic.Bool
}

func newCallee(t *testing.T) *callee {
	c, root := &callee{ServeMux: http.NewServeMux()}, must(trust.NewRoot("norvale"))
	gateOf := func(name string, shut *atomic.Bool) *trust.Gate {
		return must(trust.NewGate(must(root.Certify(name, trust.RoleStore)), func(*trust.Proof) error {
			if shut.Load() {
				return errors.New("its key has been retired")
			}
			return nil
		}))
	}
	gate, sockets := gateOf("callee", &c.retiresCaller), must(net.Listen("tcp", "127.0.0.1:0"))
	server := &http.Server{Handler: rpcmux.Handler(t.Context(), gate, c.ServeMux, slog.Default()), ReadHeaderTimeout: homeHandshake, ErrorLog: serverLog(slog.Default())}
	go func() { _ = server.Serve(gate.Listener(sockets, gate.Config(""))) }()
	own := gateOf("caller", &c.retired)
	transport, hangUp := nodeTransport(trust.RoleStore, own, own, Hooks{})
	t.Cleanup(func() { hangUp(); _ = server.Close() })
	c.Endpoint = rpc.At(transport, "callee", sockets.Addr().String())
	return c
}

func TestARetiredStoreIsNeitherCalledNorBelievedOnAConnectionThatItHad(t *testing.T) {
	t.Parallel()
	for _, method := range []rpc.Method[string, string]{"store/append", "by/http"} {
		for _, when := range []string{"between calls", "during a call"} {
			c := newCallee(t)
			method.Handle(c.ServeMux, func(_ context.Context, said string) (string, error) {
				if c.retired.Swap(said == "during a call") {
					t.Errorf("%s: the retired store was called", method)
				}
				return "saved", nil
			})
			must(method.Call(t.Context(), c.Endpoint, "first"))
			c.retired.Store(when == "between calls")
			if _, err := method.Call(t.Context(), c.Endpoint, when); err == nil || rpc.Answered(err) {
				t.Errorf("%s: the answer of a store that was retired %s counts: %v", method, when, err)
			}
		}
	}
}

func TestAStreamEndsWhenItsCallerIsRetired(t *testing.T) {
	t.Parallel()
	c := newCallee(t)
	c.HandleFunc("/stream", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "before")
		_ = http.NewResponseController(w).Flush()
		c.retiresCaller.Store(true)
		_, _ = io.WriteString(w, " and after")
	})
	resp, err := c.Transport.RoundTrip(must(http.NewRequestWithContext(t.Context(), http.MethodGet, c.URL+"/stream", nil)))
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if got, err := io.ReadAll(resp.Body); string(got) != "before" || err == nil {
		t.Errorf("the caller got %q, and the error %v", got, err)
	}
}
