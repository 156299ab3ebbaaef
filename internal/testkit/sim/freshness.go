package sim

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"

	"example.org/entente/internal/format/answer"
)

type freshnessKey struct{}

// noteFreshness has a client's call leave the import points of its streamed answer in f.
func noteFreshness(ctx context.Context, f *answer.Freshness) context.Context {
	return context.WithValue(ctx, freshnessKey{}, f)
}

type answerersKey struct{}

// noteAnswerers has a client's call leave in urls each store that began to answer it, and whether as unconfirmed.
func noteAnswerers(ctx context.Context, urls *sync.Map) context.Context {
	return context.WithValue(ctx, answerersKey{}, urls)
}

// A freshnessNoter is the transport that does both. A client of several stores may race
// them and take any answer, so note freshness only with a client of one.
type freshnessNoter struct{ http.RoundTripper }

func (n freshnessNoter) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := n.RoundTripper.RoundTrip(r)
	if err != nil || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	if urls, ok := r.Context().Value(answerersKey{}).(*sync.Map); ok {
		urls.Store(r.URL.Scheme+"://"+r.URL.Host, strings.Contains(resp.Header.Get(answer.FreshnessHeader), `"unconfirmed":true`))
	}
	if f, ok := r.Context().Value(freshnessKey{}).(*answer.Freshness); ok {
		if header := resp.Header.Get("Entente-Freshness"); header != "" {
			err = json.Unmarshal([]byte(header), f)
		}
	}
	return resp, err
}
