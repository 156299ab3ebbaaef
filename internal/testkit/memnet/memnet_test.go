package memnet_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/memnet"
)

func TestACallTakesARoundTripUnlessItsPathIsCut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := memnet.New(1, func(string, string) memnet.Path { return memnet.Path{Delay: time.Second} })
		caller, callee := n.Start("a", rpc.Peer{}), n.Start("b", rpc.Peer{})
		defer n.Wait()
		defer caller.Kill()
		defer callee.Kill()
		callee.Serve("1", http.NotFoundHandler())
		call := func() error {
			reply, err := caller.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://b:1/", nil))
			if err != nil {
				return err
			}
			return reply.Body.Close()
		}
		if start, err := time.Now(), call(); err != nil || time.Since(start) != 2*time.Second {
			t.Errorf("the call took %v, %v", time.Since(start), err)
		}
		if n.Cut("a", "b", memnet.Reset); call() == nil {
			t.Error("a call crossed the cut")
		}
	})
}
