package node

import (
	"net/http"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store/handover"
)

// A dismissing is a node's transport, with a way of its own for the one call that may reach a retired key.
type dismissing struct{ home, retired http.RoundTripper }

func (d dismissing) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == rpc.Version+handover.Dismiss {
		return d.retired.RoundTrip(r)
	}
	return d.home.RoundTrip(r)
}
