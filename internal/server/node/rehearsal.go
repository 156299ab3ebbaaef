package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A rehearsal has the real network's keys, and its maps and backups name real nodes and real receivers of webhooks.
// So every way out of a node is fenced here. While its State rehearses, it reaches only nodes of the copy.

// callOfCopy gives a node a rehearsal's Placings, and asks whether it is of that copy. It changes nothing.
const callOfCopy rpc.Method[[]trust.DocumentID, bool] = "of-copy"

// askAgainAfter is how long a node's yes counts for its address.
const askAgainAfter = 2 * time.Second

var errFenced = errors.New("this is a rehearsal, which reaches nothing but its own nodes")

// fence returns a Config whose transports obey that.
func (n *Node) fence(c Config) Config {
	var answered sync.Map // URL -> time.Time
	home := c.Transport
	c.Transport = &fenced{n, home, func(ctx context.Context, url string) error {
		if at, ok := answered.Load(url); ok && time.Since(at.(time.Time)) < askAgainAfter {
			return nil
		}
		if ofCopy, err := callOfCopy.Call(ctx, rpc.Endpoint{Transport: home, URL: url}, metadata.Placings(n.Board.State())); err != nil && !rpc.Answered(err) {
			return err
		} else if !ofCopy {
			return errFenced
		}
		answered.Store(url, time.Now())
		return nil
	}}
	if c.Outside != nil {
		c.Outside = &fenced{n, c.Outside, func(context.Context, string) error { return errFenced }}
	}
	return c
}

// mayLink reports whether a gateway may dial partners, and be dialled.
func mayLink(s *metadata.State) bool { return !s.Rehearses() && !s.Superseded() }

// answerRehearsals adds the call by which they ask.
func (n *Node) answerRehearsals(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	callOfCopy.Handle(mux, func(_ context.Context, placings []trust.DocumentID) (bool, error) {
		return metadata.IsOfCopy(n.Board.State(), placings), nil
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == rpc.Version+string(callOfCopy) && r.Header[route.CallerHeader] == nil {
			mux.ServeHTTP(w, r)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// A fenced is a transport that, in a rehearsal, reaches only what allows lets it.
type fenced struct {
	node   *Node
	next   http.RoundTripper
	allows func(ctx context.Context, url string) error
}

func (f *fenced) RoundTrip(r *http.Request) (*http.Response, error) {
	if f.node.Board.State().Rehearses() {
		if err := f.allows(r.Context(), r.URL.Scheme+"://"+r.URL.Host); err != nil {
			if r.Body != nil {
				r.Body.Close()
			}
			return nil, err
		}
	}
	return f.next.RoundTrip(r)
}

func (f *fenced) Carry(ctx context.Context, to rpc.Endpoint, name string, request [][]byte) (*rpc.Answer, error) {
	if carrier, ok := f.next.(rpc.Carrier); ok && !f.node.Board.State().Rehearses() {
		return carrier.Carry(ctx, to, name, request)
	}
	return nil, rpc.ErrNotCarried
}
