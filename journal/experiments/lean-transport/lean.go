// Package lean is the transport that was tried for the drill's traffic. See journal/single-calls.md.
package lean

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"sync"

	"github.com/valyala/fasthttp"
)

// A Transport carries traffic without the two goroutines of net/http, which
// matters where the field shares its processors with the stores. Each token has
// its own connections. A call that is given up runs on until its deadline.
type Transport struct {
	secure  *tls.Config
	callers sync.Map // caller -> *fasthttp.HostClient
}

type caller struct{ authorization, store string }

// New returns a transport that trusts the authority ca.
func New(ca []byte) *Transport {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca) // without it there is only plain HTTP
	return &Transport{secure: &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: roots}}
}

func (l *Transport) connections(r *http.Request) *fasthttp.HostClient {
	key := caller{r.Header.Get("Authorization"), r.URL.Host}
	c, ok := l.callers.Load(key)
	if !ok {
		c, _ = l.callers.LoadOrStore(key, &fasthttp.HostClient{
			Addr: r.URL.Host, IsTLS: r.URL.Scheme == "https", TLSConfig: l.secure, DialDualStack: true,
			MaxConns: 1 << 20, NoDefaultUserAgentHeader: true, DisablePathNormalizing: true,
		})
	}
	return c.(*fasthttp.HostClient)
}

// RoundTrip implements http.RoundTripper, for whole answers and without their headers, but for Retry-After.
func (l *Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	req, resp := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(req)
	defer fasthttp.ReleaseResponse(resp)
	req.Header.SetMethod(r.Method)
	req.SetRequestURI(r.URL.String())
	for name, values := range r.Header {
		if len(values) > 0 && values[0] != "" {
			req.Header.Set(name, values[0])
		}
	}
	if r.Body != nil {
		defer r.Body.Close()
		if _, err := io.Copy(req.BodyWriter(), r.Body); err != nil {
			return nil, err
		}
	}
	deadline, _ := r.Context().Deadline() // the client always sets one
	if err := l.connections(r).DoDeadline(req, resp, deadline); err != nil {
		return nil, err
	}
	body := bytes.Clone(resp.Body())
	answer := &http.Response{StatusCode: resp.StatusCode(), Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body))}
	if wait := resp.Header.Peek("Retry-After"); wait != nil {
		answer.Header = http.Header{"Retry-After": {string(wait)}}
	}
	return answer, nil
}

// Close hangs up the connections that are not in use.
func (l *Transport) Close() {
	for _, c := range l.callers.Range {
		c.(*fasthttp.HostClient).CloseIdleConnections()
	}
}
