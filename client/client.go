// Package client calls an Entente network over its HTTP API.
//
// A [Client] knows several stores of one network, and moves to another when one
// is dead, paused or cut off. A [Device] adds what a reporting device needs:
// numbering, time tokens and an outbox.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	fast "github.com/segmentio/encoding/json"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/socket"
	"example.org/entente/internal/platform/trust"
)

// Config says which network to call, and as whom.
type Config struct {
	URLs  []string // of some of the network's stores; see [Client.Discover]
	Token string
	CA    []byte // PEM; when set, the only authority trusted for https

	// Timeout bounds a call with all its retries, from when it began or its bytes last moved. The default is 30 seconds.
	// A store sends a few bytes every two seconds while its work on a list moves on, so use the context to bound that.
	Timeout time.Duration
	// Transport, when set, carries every call in place of the client's own connections.
	Transport http.RoundTripper
}

// A Client is safe for concurrent use. Every call may be sent more than once,
// to more than one store; the API makes that harmless.
type Client struct {
	*fleet
	authorization []string
	transport     http.RoundTripper
	taste         atomic.Uint64 // ranks the stores, differently for each client
	refusals      atomic.Int32  // of uploads, in a row
	rate          callRate
}

// New returns a client. It makes no call.
func New(c Config) (*Client, error) {
	if len(c.URLs) == 0 {
		return nil, errors.New("no store URL given")
	}
	secure := &tls.Config{MinVersion: tls.VersionTLS12, ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if len(c.CA) > 0 {
		var found bool
		if secure.RootCAs, found = trust.Pinned(c.CA); !found {
			return nil, errors.New("read CA: no PEM certificate in it")
		}
	}
	f := &fleet{timeout: cmp.Or(c.Timeout, 30*time.Second), connect: func() http.RoundTripper {
		if c.Transport != nil {
			return c.Transport
		}
		return newTransport(secure)
	}}
	f.prober = f.connect()
	if err := f.learn(c.URLs); err != nil {
		return nil, err
	}
	// No store serves plain HTTP to another machine, but the token would be sent before that showed.
	for _, s := range *f.stores.Load() {
		if c.Transport == nil && s.url.Scheme == "http" && !host.IsLoopback(s.url.Hostname()) {
			return nil, fmt.Errorf("%s would carry the token in the clear: use https", s.url)
		}
	}
	return f.client(c.Token, f.prober), nil
}

func newTransport(secure *tls.Config) *http.Transport {
	// A process may run thousands of these, so their buffers fit just a small batch.
	const buffer = 2048
	// Go's default of 15 seconds has a store answer hundreds of probes a second for its idle devices.
	probes := net.KeepAliveConfig{Enable: true, Idle: 2 * time.Minute}
	connect := socket.Racing(net.Dialer{Timeout: 10 * time.Second, KeepAliveConfig: probes})
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := connect(ctx, network, address)
		socket.LimitUnsent(conn, 2*piece) // or the kernel takes a whole upload at once, and its progress cannot be seen
		return conn, err
	}
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         dial,
		TLSClientConfig:     secure,
		TLSHandshakeTimeout: 20 * time.Second,
		MaxIdleConnsPerHost: 256,
		DisableCompression:  true,
		ReadBufferSize:      buffer,
		WriteBufferSize:     buffer,
	}
}

func (f *fleet) client(token string, t http.RoundTripper) *Client {
	c := &Client{fleet: f, authorization: []string{"Bearer " + token}, transport: t}
	c.taste.Store(rand.Uint64())
	return c
}

// As returns a client with another token and its own connections. It shares
// what c knows of the stores, so one of them finds a dead store for all.
func (c *Client) As(token string) *Client { return c.client(token, c.connect()) }

// Close hangs up idle connections. A later call dials again.
func (c *Client) Close() {
	if t, ok := c.transport.(interface{ CloseIdleConnections() }); ok {
		t.CloseIdleConnections()
	}
}

// An Error is a store's answer to a call that failed.
type Error struct {
	Status     int           // the HTTP status
	Detail     string        // the cause, in the store's words
	RetryAfter time.Duration // how long the store asked to be left alone
	// Freshness says how far "nothing has been reported" can be trusted. Other errors have none.
	Freshness *answer.Freshness
	// Progress is the share that is done of an answer which is still being worked out.
	Progress *float64

	foreign bool    // it came from something on the way, such as a proxy, so another store may do better
	loaded  *Loaded // of an archive that was loaded in part
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (%d %s)", e.Detail, e.Status, http.StatusText(e.Status))
}

// Refused reports whether err says that the call itself is wrong or forbidden,
// so that making it again is no use.
func Refused(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && !e.foreign && e.Status < http.StatusInternalServerError &&
		e.Status != http.StatusTooManyRequests && e.Status != http.StatusRequestTimeout
}

func readError(resp *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 64<<10)) // the status alone is enough
	var problem struct {
		Progress *float64
		Detail   string
		*Loaded
		*answer.Freshness
	}
	foreign := resp.Header.Get("Content-Type") != "application/problem+json"
	if json.Unmarshal(text, &problem) != nil || problem.Detail == "" {
		problem.Detail = fmt.Sprintf("%.200s", bytes.TrimSpace(text))
	}
	seconds, _ := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16) // none is no wait
	return &Error{resp.StatusCode, problem.Detail, time.Duration(seconds) * time.Second, problem.Freshness, problem.Progress, foreign, problem.Loaded}
}

// A request is a call, ready to go to any store.
type request struct {
	method, path string
	query        url.Values
	contentType  string
	body         []byte
	made         string // its answer.MadeHeader, if any
	route        *store // to try before the favourite; may be nil
	streamed     bool   // the caller reads the answer as it comes
	persistence
	// fits, if set, reports whether an answer is of the kind that a store gives.
	fits     func(body []byte) bool
	progress *progress
}

// A reply is the body of a successful answer: all of it, or the stream.
type reply struct {
	from   *store
	body   []byte
	stream io.ReadCloser
	header http.Header // of a stream
}

// send makes one attempt at one store.
func (c *Client) send(ctx context.Context, s *store, r *request) (reply, error) {
	target := *s.url
	target.Path += r.path
	target.RawQuery = r.query.Encode()
	// The last header is not sent. It lets net/http resend a call that met a
	// kept-alive connection which had died.
	header := http.Header{"Authorization": c.authorization, "User-Agent": {"entente"}, "Idempotency-Key": nil}
	ctx, done := r.progress.follow(ctx, s)
	defer done()
	req := (&http.Request{Method: r.method, URL: &target, Host: target.Host, Header: header}).WithContext(ctx)
	if r.streamed {
		header["Accept-Encoding"] = []string{"gzip"}
	}
	if r.body == nil || r.contentType == "application/json" { // a batch waits for no list, and a device pays for every byte
		header["Accept"] = acceptEnclosed
	}
	if r.made != "" {
		header.Set(answer.MadeHeader, r.made)
	}
	if r.body != nil {
		header["Content-Type"] = []string{r.contentType}
		req.GetBody = func() (io.ReadCloser, error) { return r.open(), nil }
		req.Body, req.ContentLength = r.open(), int64(len(r.body))
	}
	resp, err := c.transport.RoundTrip(req)
	if err == nil {
		resp, err = awaitEnclosed(resp, r.progress)
	}
	if err != nil {
		return reply{}, fmt.Errorf("reach %s: %w", s.url, err)
	}
	s.note(resp)
	// Only a stream can be a page, but a parked address or a captive portal sends one.
	stream := r.streamed && resp.Header.Get(answer.StreamHeader) != ""
	ok := resp.StatusCode/100 == 2 && (stream || !strings.HasPrefix(resp.Header.Get("Content-Type"), "text/html"))
	if ok && stream {
		return reply{stream: resp.Body, header: resp.Header}, nil
	}
	defer resp.Body.Close()
	if !ok {
		return reply{}, readError(resp)
	}
	if r.streamed {
		return reply{}, s.isNoStore(resp, "a stream has no "+answer.StreamHeader+" header")
	}
	const trustedSize = 4 << 20
	buf := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), trustedSize)+bytes.MinRead))
	if _, err := buf.ReadFrom(metered{resp.Body, r.progress}); err != nil {
		return reply{}, fmt.Errorf("read answer of %s: %w", s.url, err)
	}
	if r.fits != nil && !r.fits(buf.Bytes()) {
		return reply{}, s.isNoStore(resp, fmt.Sprintf("%.80q", buf.Bytes()))
	}
	return reply{from: s, body: buf.Bytes()}, nil
}

func (s *store) isNoStore(resp *http.Response, sign string) error {
	return &Error{Status: resp.StatusCode, Detail: fmt.Sprintf("%s does not answer as a store does: %s", s.url, sign), foreign: true}
}

// get makes a GET whose answer is JSON.
func get[Out any](ctx context.Context, c *Client, path string, query url.Values) (*Out, error) {
	return callJSON[Out](ctx, c, &request{method: http.MethodGet, path: path, query: query})
}

// post makes a POST whose request and answer are JSON.
func post[Out any](ctx context.Context, c *Client, path string, in any) (*Out, error) {
	body, err := json.Marshal(in)
	if err != nil {
		return nil, err
	}
	return callJSON[Out](ctx, c, &request{method: http.MethodPost, path: path, contentType: "application/json", body: body})
}

func callJSON[Out any](ctx context.Context, c *Client, r *request) (*Out, error) {
	// What decodes is valid, so an answer is read only once. Attempts may overlap, and any one's answer will do.
	var decoded atomic.Pointer[Out]
	r.fits = func(body []byte) bool {
		out := new(Out)
		if fast.Unmarshal(body, out) != nil {
			return fast.Valid(body)
		}
		decoded.CompareAndSwap(nil, out)
		return true
	}
	got, err := c.call(ctx, r)
	if err != nil {
		return nil, err
	}
	if out := decoded.Load(); out != nil {
		return out, nil
	}
	out := new(Out)
	if err := fast.Unmarshal(got.body, out); err != nil {
		return nil, fmt.Errorf("read answer to %s: %w", r.path, err)
	}
	return out, nil
}

func parseURL(s string) (*url.URL, error) {
	u, err := url.Parse(strings.TrimRight(s, "/"))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is not a store's URL: want https://HOST:PORT or http://HOST:PORT", s)
	}
	return u, nil
}
