package httpapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"example.org/entente/internal/platform/admission"
)

const (
	// bodyStall and readerStall are how long a client may send, or take, no bytes.
	bodyStall   = time.Minute
	readerStall = 5 * time.Minute
	// answerChunk is as much as must be taken within readerStall.
	answerChunk = 64 << 10
)

// An exchange is one request and its answer, on a client's connection. Every wait on the client has a
// bound, and a store that is short of connections can hang up on one that has stalled.
type exchange struct {
	http.ResponseWriter
	body    io.ReadCloser
	control *http.ResponseController // its deadlines fail on a simulated connection, which has none
	state   func(http.ConnState)

	// An answer that is made whole before it is sent needs room, and its status waits until it has that.
	enter  func(bytes int) (*admission.Pass, error)
	refuse func(http.ResponseWriter, error)
	status int
	room   *admission.Pass

	trail trail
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
	x.state(stateWaiting)
	defer x.state(http.StateActive)
	_ = x.control.SetReadDeadline(time.Now().Add(bodyStall))
	n, err := x.body.Read(p)
	if err == io.EOF {
		_ = x.control.SetReadDeadline(time.Time{}) // the server now watches for the client to hang up
	}
	return n, err
}

func (x *exchange) Close() error { return x.body.Close() }

func (x *exchange) WriteHeader(status int) {
	if x.status = status; x.enter == nil {
		x.ResponseWriter.WriteHeader(status)
	}
}

// begin takes room for an answer and sends its status, or else refuses the request.
func (x *exchange) begin(bytes int) (err error) {
	enter := x.enter
	if enter == nil {
		return nil
	}
	if x.enter = nil; bytes > answerChunk {
		if x.room, err = enter(bytes); err != nil {
			x.refuse(x, err)
			return err
		}
	}
	x.WriteHeader(cmp.Or(x.status, http.StatusOK))
	return nil
}

func (x *exchange) Write(p []byte) (sent int, _ error) {
	if err := x.begin(len(p)); err != nil {
		return 0, err
	}
	defer x.state(http.StateActive)
	for {
		x.state(stateWaiting)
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
	if _ = x.begin(0); x.room != nil { // an empty answer needs no room
		x.room.Leave()
	}
	_ = x.control.SetWriteDeadline(time.Now().Add(readerStall))
	x.state(stateWaiting)
}

// answers count the bytes of reads' answers until they have been sent. The large ones keep the others from no room.
type answers struct{ middling, large *admission.Pool }

// count has a request's answer take room. If there is none, refuse answers in its place.
func (a answers) count(ctx context.Context, caller string, refuse func(http.ResponseWriter, error)) {
	const large = 1 << 20
	if x, ok := ctx.Value(exchangeKey{}).(*exchange); ok {
		x.refuse, x.enter = refuse, func(bytes int) (*admission.Pass, error) {
			pool := a.middling
			if bytes > large {
				pool = a.large
			}
			return pool.TryEnter(caller, 2*int64(bytes)) // what it was made from is held too
		}
	}
}
