package httpapi

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/progress"
)

// A list reflects all that was saved before it began, so one that is given up and asked again has more to wait for than the first had.
// A caller that accepts answer.EnclosedType is therefore told while the work moves on. Interim statuses would not do: browsers hide them, and older proxies take them for the answer.

// tellEvery is how often that is. Clients pass over a store that has been silent for three times as long.
const tellEvery = 2 * time.Second

// An encloser passes an answer on as it is, unless its caller has been told to wait. It is then the body of that 202.
type encloser struct {
	outer    http.ResponseWriter
	header   http.Header
	stop     func() // ends the telling, which alone uses the outer writer until then
	enclosed bool

	status int
	held   []byte
	begun  bool
}

// keepWaiting returns what to serve in place of w and r, and what to call afterwards.
func keepWaiting(w http.ResponseWriter, r *http.Request) (_ http.ResponseWriter, _ *http.Request, end func()) {
	if r.Method == http.MethodHead || !strings.Contains(r.Header.Get("Accept"), answer.EnclosedType) {
		return w, r, func() {}
	}
	e, meter := &encloser{outer: w, header: w.Header().Clone()}, new(progress.Meter)
	e.stop = meter.Watch(r.Context(), tellEvery, e.tell)
	return e, r.WithContext(progress.With(r.Context(), meter)), e.begin
}

// tell sends an empty line. A caller that has gone ends the request's context, so a failure needs no handling.
func (e *encloser) tell() {
	if !e.enclosed {
		e.enclosed = true
		e.outer.Header().Set("Content-Type", answer.EnclosedType)
		e.outer.Header().Set("X-Accel-Buffering", "no") // or nginx would keep the lines to itself
		e.outer.WriteHeader(http.StatusAccepted)
	}
	_ = e.SetWriteDeadline(time.Now().Add(readerStall))
	_, _ = io.WriteString(e.outer, "\r\n")
	_ = http.NewResponseController(e.outer).Flush()
}

func (e *encloser) Header() http.Header { return e.header }

func (e *encloser) WriteHeader(status int) { e.status = cmp.Or(e.status, status) }

func (e *encloser) Write(p []byte) (int, error) {
	// A stream's first bytes are only its heading, and each of its pages may wait as long as a list does.
	if !e.begun && len(e.held)+len(p) <= answerChunk && e.header.Get(answer.StreamHeader) != "" {
		e.held = append(e.held, p...)
		return len(p), nil
	}
	e.begin()
	return e.outer.Write(p)
}

// begin ends the telling, and sends what it has of the answer. If that fails, so does the rest.
func (e *encloser) begin() {
	if e.begun {
		return
	}
	e.begun = true
	e.WriteHeader(http.StatusOK)
	if e.stop(); e.enclosed {
		_, _ = fmt.Fprintf(e.outer, "HTTP/1.1 %d %s\r\n", e.status, http.StatusText(e.status))
		_ = e.header.Write(e.outer)
		_, _ = io.WriteString(e.outer, "\r\n")
	} else {
		clear(e.outer.Header())
		maps.Copy(e.outer.Header(), e.header)
		e.outer.WriteHeader(e.status)
	}
	if len(e.held) > 0 {
		_, _ = e.outer.Write(e.held)
		e.held = nil
	}
}

// SetReadDeadline and SetWriteDeadline are for http.ResponseController, which must not reach the outer writer to flush it.
func (e *encloser) SetReadDeadline(t time.Time) error {
	return http.NewResponseController(e.outer).SetReadDeadline(t)
}

func (e *encloser) SetWriteDeadline(t time.Time) error {
	return http.NewResponseController(e.outer).SetWriteDeadline(t)
}
