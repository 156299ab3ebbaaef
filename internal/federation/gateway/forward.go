package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/rpc"
)

const (
	// chunk is the most that is read from an answer before it is passed on.
	chunk = 32 << 10
	// maxHeader bounds a partner's HTTP headers. Honest ones are under 100 bytes.
	maxHeader = 4 << 10
	// linkCalls stands for rpc.Version on a link. Calls between networks have a version of
	// their own, so that a change to those at home lets each network upgrade when it likes.
	linkCalls = "/2/"
)

var methodName = regexp.MustCompile(`^[\w-][\w.-]*(/[\w-][\w.-]*)*$`)

// callOut forwards a home store's call over a link.
func (g *Gateway) callOut(w http.ResponseWriter, r *http.Request) {
	l, open, err := g.pick(r.PathValue("partner"))
	if err != nil {
		refuse(w, err)
		return
	}
	l.partner.callsOut.Add(1)
	if r.Header.Get(route.LightHeader) == "" {
		defer l.urgency.admit(r.Context(), r.PathValue("method"))()
	}
	turn, stop := l.suspense()
	defer stop()
	hop{
		// The link has one far end, so its host name can be as short as any.
		to:     rpc.Endpoint{Transport: l.transport, URL: "http://l/" + url.PathEscape(r.PathValue("store")) + linkCalls},
		header: http.Header{},
		ask:    l.partner.outward, answer: l.partner.inward, turn: turn, piece: wholeChunks, pieceTime: 50 * time.Millisecond,
	}.forward(w, r, open)
}

// callIn forwards a partner's call to a home store.
func (g *Gateway) callIn(w http.ResponseWriter, r *http.Request) {
	c := r.Context().Value(connKey{}).(*conn)
	l := c.link
	open, err := l.awaitOpen(r.Context())
	if err != nil {
		refuse(w, err)
		return
	}
	address, alive, err := g.stores.find(r.PathValue("store"))
	if err != nil {
		refuse(w, err)
		return
	}
	held := min(max(r.ContentLength, 0), MaxRequest)
	if !l.partner.requests.TryAcquire(held) {
		refuse(w, fmt.Errorf("%w: requests in progress are over %d MiB", rpc.ErrOverloaded, maxRequestBytes>>20))
		return
	}
	defer l.partner.requests.Release(held)
	l.partner.callsIn.Add(1)
	turn, piece := c.turnsFor(r.PathValue("method"))
	hop{
		to:     rpc.Endpoint{Transport: g.Transport, URL: "https://" + address + rpc.Version},
		header: http.Header{route.CallerHeader: {url.PathEscape(l.partner.name)}},
		ask:    l.partner.inward, answer: l.partner.outward, turn: turn, piece: piece, pieceTime: time.Second,
		answered: func(status int) { l.partner.hear(r.PathValue("method"), status) },
	}.forward(w, r, open, alive, l.partner.answering.life())
}

type connKey struct{}

func (g *Gateway) partnerServer() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /{store}"+linkCalls+"{method...}", g.callIn)
	mux.HandleFunc("POST "+proofPath, servePadding)
	return &http.Server{
		Handler:        mux,
		MaxHeaderBytes: maxHeader,
		ErrorLog:       slog.NewLogLogger(g.Log.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, c)
		},
	}
}

// A hop is the next leg of a call. Only the method's name, the two bodies and
// the status are passed on, so no header or path of a caller's means anything beyond it.
type hop struct {
	to          rpc.Endpoint // up to the method's name
	header      http.Header
	ask, answer *rate.Limiter
	turn        turn
	piece       func() int       // the most to write at a turn
	pieceTime   time.Duration    // see nextPiece
	answered    func(status int) // may be nil
}

// forward makes the call r, and breaks it off if any of lives ends.
func (h hop) forward(w http.ResponseWriter, r *http.Request, lives ...context.Context) {
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	for _, life := range lives {
		defer context.AfterFunc(life, func() { cancel(context.Cause(life)) })()
	}
	resp, err := h.send(ctx, r)
	if err != nil {
		refuse(w, err)
		return
	}
	defer resp.Body.Close()
	if h.answered != nil {
		h.answered(resp.StatusCode)
	}
	bare(w)
	if resp.ContentLength >= 0 {
		w.Header().Set("Content-Length", strconv.FormatInt(resp.ContentLength, 10))
	}
	w.WriteHeader(resp.StatusCode)
	if h.relay(ctx, w, resp.Body) != nil {
		panic(http.ErrAbortHandler) // so that the caller cannot take the part for the whole
	}
}

func (h hop) send(ctx context.Context, r *http.Request) (*http.Response, error) {
	method := r.PathValue("method")
	switch {
	case !methodName.MatchString(method):
		return nil, fmt.Errorf("%w: %.64q is not the name of a call", rpc.ErrRefused, method)
	case r.ContentLength < 0 || r.ContentLength > MaxRequest:
		return nil, fmt.Errorf("%w: a request between networks states its length and is at most %d MiB", rpc.ErrRefused, MaxRequest>>20)
	}
	body := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, body); err != nil {
		return nil, fmt.Errorf("%w: read request: %w", rpc.ErrUnavailable, err)
	}
	if err := underCap(ctx, h.ask, len(body)); err != nil {
		return nil, err
	}
	next, err := http.NewRequestWithContext(ctx, http.MethodPost, h.to.URL+method, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	// As in package rpc: neither is sent, and the second allows a resend on a dead connection.
	h.header["User-Agent"], h.header["Idempotency-Key"] = []string{""}, nil
	next.Header = h.header
	resp, err := h.to.Transport.RoundTrip(next)
	if err != nil {
		return nil, fmt.Errorf("%w: gateway: %w", rpc.ErrUnavailable, err)
	}
	if resp.StatusCode < http.StatusOK {
		resp.Body.Close()
		return nil, fmt.Errorf("%w: gateway: the answer has status %d", rpc.ErrUnavailable, resp.StatusCode)
	}
	return resp, nil
}

// chunks have room for a chunk and its framing.
var chunks = sync.Pool{New: func() any { return new([chunk + packet]byte) }}

// relay copies an answer as it comes.
func (h hop) relay(ctx context.Context, w http.ResponseWriter, body io.Reader) (err error) {
	out := http.NewResponseController(w)
	// A caller that has stopped reading must not hold a call that has ended.
	expired := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(expired)
		_ = out.SetWriteDeadline(time.Now()) // where unsupported, writes do not block
	})
	defer func() {
		if !stop() {
			<-expired
			err = context.Cause(ctx)
		}
	}()
	buf := chunks.Get().(*[chunk + packet]byte)
	defer chunks.Put(buf)
	for size, last := leastPiece, time.Now(); ; size, last = h.nextPiece(size, time.Since(last)), time.Now() {
		n, readErr := body.Read(buf[:min(size, h.piece())])
		ended := errors.Is(readErr, io.EOF)
		err := h.turn(ctx, n, func() error {
			if err := underCap(ctx, h.answer, n); err != nil {
				return err
			}
			if _, err := w.Write(buf[:n]); err != nil || ended {
				return err
			}
			return errors.Join(readErr, out.Flush())
		})
		if err != nil || ended {
			return err
		}
	}
}

const leastPiece = 1 << 10

// nextPiece returns how much of an answer to read next, given how long the last
// piece took. Large pieces cost less, but are passed on only when whole: on a slow
// or capped link they would look like a stall, and be lost when it drops.
func (h hop) nextPiece(size int, took time.Duration) int {
	switch {
	case took < h.pieceTime/4:
		return min(2*size, chunk)
	case took > h.pieceTime:
		return max(size/4, leastPiece)
	}
	return size
}

// bare drops the headers that net/http would add. Every byte on a link is paid for.
func bare(w http.ResponseWriter) { w.Header()["Date"], w.Header()["Content-Type"] = nil, nil }

func refuse(w http.ResponseWriter, err error) {
	bare(w)
	w.WriteHeader(rpc.Status(err))
	fmt.Fprint(w, err)
}
