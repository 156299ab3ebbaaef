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
	"time"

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

// reverseProxy reads a request whole before it passes it on. Go's server closes a request's body as the answer
// begins, and a transport that has yet to see that body's end then drops the connection, with the rest of the answer.
func reverseProxy(t *testing.T, to string) *httputil.ReverseProxy {
	t.Helper()
	target, err := url.Parse(to)
	if err != nil {
		t.Fatal(err)
	}
	return &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(target)
		r.SetXForwarded()
		if r.Out.Host = r.In.Host; r.Out.Body != nil {
			bodyOf(r.Out)
		}
	}}
}

func newProxy(t *testing.T, l labtest.Lab, network string) *proxy {
	t.Helper()
	store := reverseProxy(t, l.Networks[network].URLs[0])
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

// lateEnd is a body that is slow to say that it has ended.
type lateEnd struct {
	io.ReadCloser
	read     bool
	mayEnd   <-chan struct{}
	hasEnded chan<- struct{}
}

func (b *lateEnd) Read(p []byte) (int, error) {
	if !b.read {
		b.read = true
		n, _ := b.ReadCloser.Read(p) // its end is for the next read
		return n, nil
	}
	select {
	case <-b.mayEnd:
	case <-time.After(time.Second): // no answer can begin before the end
	}
	defer close(b.hasEnded)
	return b.ReadCloser.Read(p)
}

func TestTheProxyCutsNoAnswerThatBeginsBeforeItHasSeenTheRequestsEnd(t *testing.T) {
	t.Parallel()
	begun, ended := make(chan struct{}), make(chan struct{})
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, bodyOf(r))
		w.(http.Flusher).Flush()
		<-begun
		<-ended
		select {
		case <-r.Context().Done(): // the proxy has hung up
		case <-time.After(time.Second):
			_, _ = io.WriteString(w, "b")
		}
	}))
	defer store.Close()
	pass := reverseProxy(t, store.URL)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.Clone(r.Context())
		r.Body = &lateEnd{ReadCloser: r.Body, mayEnd: begun, hasEnded: ended}
		pass.ServeHTTP(w, r)
	}))
	defer front.Close()
	resp, err := http.Post(front.URL, "text/plain", strings.NewReader("a"))
	close(begun)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if answer, err := io.ReadAll(resp.Body); string(answer) != "ab" || err != nil {
		t.Errorf("the answer is %q, %v", answer, err)
	}
}
