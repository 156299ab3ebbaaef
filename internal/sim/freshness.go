package sim

import (
	"context"
	"encoding/json"
	"net/http"

	"entente/internal/answer"
)

type freshnessKey struct{}

// noteFreshness has a client's call leave the import points of its streamed answer in f.
func noteFreshness(ctx context.Context, f *answer.Freshness) context.Context {
	return context.WithValue(ctx, freshnessKey{}, f)
}

// A freshnessNoter is the transport that does so. A client of several stores may race
// them and take any answer, so use it only with a client of one.
type freshnessNoter struct{ http.RoundTripper }

func (n freshnessNoter) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := n.RoundTripper.RoundTrip(r)
	if f, ok := r.Context().Value(freshnessKey{}).(*answer.Freshness); ok && err == nil && resp.StatusCode == http.StatusOK {
		if header := resp.Header.Get("Entente-Freshness"); header != "" {
			err = json.Unmarshal([]byte(header), f)
		}
	}
	return resp, err
}
