package api

import (
	"context"
	"io"
	"net/http"
	"time"

	"entente/internal/platform/admission"
)

const (
	// bodyStall and readerStall are how long a client may send, or take, no bytes.
	bodyStall   = time.Minute
	readerStall = 5 * time.Minute
	// answerChunk is as much as must be taken within readerStall.
	answerChunk = 64 << 10
)

// An exchange is one request and its answer, on a client's connection. Every wait on the client has a
// bound, and counts as idle, so that a store which is short of connections can hang up on it.
type exchange struct {
	http.ResponseWriter
	body    io.ReadCloser
	control *http.ResponseController // its deadlines fail on a simulated connection, which has none
	state   func(http.ConnState)
	room    *admission.Pass // for the answer, until it has been sent; may be nil
}

type exchangeKey struct{}

// exchange returns what to serve in place of w and r. Call end afterwards.
func (cs *connections) exchange(w http.ResponseWriter, r *http.Request) (*exchange, *http.Request) {
	x := &exchange{ResponseWriter: w, body: r.Body, control: http.NewResponseController(w), state: func(http.ConnState) {}}
	if c, ok := r.Context().Value(connectionKey{}).(*connection); ok {
		x.state = func(state http.ConnState) { cs.changed(c.conn, state) }
	}
	r = r.WithContext(context.WithValue(r.Context(), exchangeKey{}, x))
	if r.ContentLength != 0 {
		r.Body = x
		_ = x.control.SetReadDeadline(time.Now().Add(bodyStall)) // the server reads what a handler leaves
	}
	return x, r
}

func (x *exchange) Read(p []byte) (int, error) {
	x.state(http.StateIdle)
	defer x.state(http.StateActive)
	_ = x.control.SetReadDeadline(time.Now().Add(bodyStall))
	n, err := x.body.Read(p)
	if err == io.EOF {
		_ = x.control.SetReadDeadline(time.Time{}) // the server now watches for the client to hang up
	}
	return n, err
}

func (x *exchange) Close() error { return x.body.Close() }

func (x *exchange) Write(p []byte) (sent int, _ error) {
	if x.room != nil {
		x.room.Grow(2 * int64(len(p))) // what it was made from is held too
	}
	defer x.state(http.StateActive)
	for {
		x.state(http.StateIdle)
		_ = x.control.SetWriteDeadline(time.Now().Add(readerStall))
		n, err := x.ResponseWriter.Write(p[sent:min(sent+answerChunk, len(p))])
		if sent += n; err != nil || sent == len(p) {
			return sent, err
		}
	}
}

// Unwrap is for http.ResponseController.
func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

// end leaves the rest to the server, which may yet wait for the client to send or to take something.
func (x *exchange) end() {
	if x.room != nil {
		x.room.Leave()
	}
	_ = x.control.SetWriteDeadline(time.Now().Add(readerStall))
	x.state(http.StateIdle)
}

// sending has a request first wait for room for its answer in a pool of bytes. It keeps that until the answer has been sent.
func sending(answers *admission.Pool, next entrance) entrance {
	return func(ctx context.Context, source string) (_ func(), err error) {
		if x, ok := ctx.Value(exchangeKey{}).(*exchange); ok {
			if x.room, err = answers.Enter(ctx, source, 1); err != nil {
				return nil, err
			}
		}
		return next(ctx, source)
	}
}
