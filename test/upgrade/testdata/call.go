package node

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/platform/rpc"
)

// The made-up version gives the call that replicates every write another name, and has its bytes backwards.
// A sender asks the version in force, and a receiver takes both.

const oldAppend, newAppend = "store/append", "store/append-backwards"

type appendSender struct {
	homeward
}

func (s appendSender) raised() bool { return s.fence.state().ClusterVersion() >= version.Newest }

func (s appendSender) Carry(ctx context.Context, to rpc.Endpoint, name string, request [][]byte) (*rpc.Answer, error) {
	if name == oldAppend && s.raised() {
		return nil, rpc.ErrNotCarried
	}
	return s.homeward.Carry(ctx, to, name, request)
}

func (s appendSender) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == rpc.Version+oldAppend && s.raised() {
		r = backwards(r, newAppend)
	}
	return s.homeward.RoundTrip(r)
}

func takeBothAppends(next http.Handler, log *slog.Logger) http.Handler {
	say := sync.OnceFunc(func() { log.Info("took the made-up call") })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == rpc.Version+newAppend {
			say()
			r = backwards(r, oldAppend)
		}
		next.ServeHTTP(w, r)
	})
}

func backwards(r *http.Request, name string) *http.Request {
	body, _ := io.ReadAll(r.Body)
	slices.Reverse(body)
	r = r.Clone(r.Context())
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	r.Body, _ = r.GetBody()
	r.URL.Path = rpc.Version + name
	return r
}
