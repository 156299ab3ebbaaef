package console_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

// A proxy stands in front of a network's first store. A test may have it answer some requests itself.
type proxy struct {
	url    string
	store  http.Handler
	meddle atomic.Pointer[meddling]
}

// A meddling reports whether it has answered a request.
type meddling func(w http.ResponseWriter, r *http.Request) bool

func newProxy(t *testing.T, l labtest.Lab, network string) *proxy {
	t.Helper()
	target, err := url.Parse(l.Networks[network].URLs[0])
	if err != nil {
		t.Fatal(err)
	}
	store := httputil.NewSingleHostReverseProxy(target)
	store.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) {
		http.Error(w, "Bad Gateway", http.StatusBadGateway)
	}
	p := &proxy{store: store}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if meddle := p.meddle.Load(); meddle == nil || !(*meddle)(w, r) {
			store.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	p.url = server.URL
	return p
}

// behindProxy opens a network's console through a proxy, with a token.
func behindProxy(t *testing.T, l labtest.Lab, network, token string) (*tab, *proxy) {
	t.Helper()
	p := newProxy(t, l, network)
	b := browse(t, p.url)
	b.fill("[name=token]", token+"\r")
	b.see(".brand", network)
	return b, p
}

// with meddles until the returned function is called.
func (p *proxy) with(meddle meddling) (stop func()) {
	p.meddle.Store(&meddle)
	return func() { p.meddle.Store(nil) }
}

// freeze has the Why page go on showing a fact as the store now gives it, while the ruling dialog reads afresh.
func (p *proxy) freeze(b *tab) (thaw func()) {
	var kept atomic.Pointer[httptest.ResponseRecorder]
	thaw = p.with(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/fact" || r.URL.Query().Has("records") {
			return false
		}
		if kept.Load() == nil {
			answer := httptest.NewRecorder()
			if p.store.ServeHTTP(answer, r); answer.Code != http.StatusOK {
				return false
			}
			kept.Store(answer)
		}
		for name, values := range kept.Load().Header() {
			w.Header()[name] = values
		}
		_, _ = w.Write(kept.Load().Body.Bytes()) // the page asks again
		return true
	})
	labtest.Await(b.t, "the page to read its fact", func() bool { return kept.Load() != nil })
	return thaw
}

// isSaving reports whether a request is a ruling that is no trial.
func isSaving(r *http.Request) bool {
	return r.URL.Path == "/v1/rulings" && !strings.Contains(bodyOf(r), "dry_run")
}

// bodyOf reads a request's body, and leaves it to be read again.
func bodyOf(r *http.Request) string {
	body, _ := io.ReadAll(r.Body) // a body that is cut short fails at the store
	r.Body = io.NopCloser(bytes.NewReader(body))
	return string(body)
}
