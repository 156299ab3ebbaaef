package memnet

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"syscall"

	"example.org/entente/internal/platform/rpc"
)

// Serve answers the calls to one port of the host.
func (h *Host) Serve(port string, handler http.Handler) {
	h.net.change(func() { h.handlers[port] = handler })
}

// RoundTrip makes a call. A request that is held up on the way is still served
// when it arrives, though its caller gave up long ago.
func (h *Host) RoundTrip(r *http.Request) (*http.Response, error) {
	n := h.net
	var body []byte
	if r.Body != nil {
		defer r.Body.Close()
		var err error
		if body, err = io.ReadAll(r.Body); err != nil {
			return nil, err
		}
	}
	if r.Context().Err() != nil {
		return nil, context.Cause(r.Context())
	}
	far, port := n.at(r.URL.Host)
	if far == nil {
		return nil, syscall.ECONNREFUSED
	}
	out, w := n.pipe(h, far), &answer{pipe: n.pipe(far, h), header: http.Header{}}
	// The first byte of each direction stands for its headers.
	if out.send([]byte{0}, nil) == nil {
		arriving := r.Clone(rpc.WithCaller(far.life, h.peer))
		arriving.Body, arriving.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		arriving.RequestURI, arriving.Host = r.URL.RequestURI(), r.URL.Host
		n.work.Go(func() { far.serve(port, out, w, arriving) })
	}
	reply := &reply{r.Context(), w.pipe, out, nil}
	reply.stop = context.AfterFunc(r.Context(), reply.hangUp)
	if _, err := reply.Read(make([]byte, 1)); err != nil {
		_ = reply.Close()
		return nil, err
	}
	resp := &http.Response{StatusCode: w.status, Header: w.sent, Body: reply, ContentLength: -1, Request: r}
	if size, err := strconv.ParseInt(w.sent.Get("Content-Length"), 10, 64); err == nil {
		resp.ContentLength = size
	}
	return resp, nil
}

func (h *Host) serve(port string, in *pipe, w *answer, r *http.Request) {
	end := error(syscall.ECONNRESET)
	defer func() { _ = w.pipe.send(nil, end) }() // the caller may have gone
	if _, err := in.read(h.life, make([]byte, 1)); err != nil || in.lost() {
		return
	}
	h.net.mu.Lock()
	handler := h.handlers[port]
	h.net.mu.Unlock()
	if handler == nil {
		end = syscall.ECONNREFUSED
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	h.net.work.Go(func() {
		defer cancel()
		_, _ = in.read(ctx, make([]byte, 1)) // returns when the caller hangs up
	})
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // as net/http does
			panic(cause)
		}
	}()
	r = r.WithContext(ctx)
	r.Proto, r.ProtoMajor, r.ProtoMinor = "HTTP/1.1", 1, 1 // a client's request need not say
	handler.ServeHTTP(w, r)
	if w.FlushError() == nil {
		end = io.EOF
	}
}

// An answer is a handler's end of a call.
type answer struct {
	pipe         *pipe
	header, sent http.Header
	status       int
	unsent       []byte
}

func (a *answer) Header() http.Header { return a.header }

func (a *answer) WriteHeader(status int) {
	if a.status == 0 {
		a.status, a.sent, a.unsent = status, a.header.Clone(), []byte{0}
	}
}

func (a *answer) Write(b []byte) (int, error) {
	a.WriteHeader(http.StatusOK)
	a.unsent = append(a.unsent, b...)
	return len(b), nil
}

func (a *answer) Flush() { _ = a.FlushError() } // http.Flusher cannot fail

func (a *answer) FlushError() error {
	a.WriteHeader(http.StatusOK)
	unsent := a.unsent
	if a.unsent = a.unsent[:0]; len(unsent) > 0 && a.pipe.lost() {
		_ = a.pipe.send(nil, syscall.ECONNRESET) // makes the next send fail
	}
	return a.pipe.send(unsent, nil)
}

// A reply is a caller's end of a call.
type reply struct {
	ctx     context.Context
	in, out *pipe
	stop    func() bool
}

func (r *reply) Read(b []byte) (int, error) { return r.in.read(r.ctx, b) }

func (r *reply) hangUp() { _ = r.out.send(nil, io.EOF) } // may have done so already

func (r *reply) Close() error {
	r.stop()
	r.hangUp()
	r.in.set(func() { r.in.closed = true })
	return nil
}
