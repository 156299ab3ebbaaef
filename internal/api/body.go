package api

import (
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"entente/internal/intake"
)

const (
	smallBody  = 64 << 10  // costs little more than its connection does, so is not counted
	bodyBudget = 256 << 20 // for all larger ones together
	bodyStall  = time.Minute
)

var errTooLarge = problem(http.StatusRequestEntityTooLarge, "request: is over the limit of %d MiB; send smaller batches", intake.MaxBody>>20)

// readBody returns a request's body, and how much of s.bodies to release after
// use, even on error. Room is taken as bytes arrive, not as they are promised, so
// a slow sender holds little.
func (s *Server) readBody(w http.ResponseWriter, r *http.Request) (body []byte, held int64, err error) {
	limit := r.ContentLength
	if limit > intake.MaxBody {
		return nil, 0, errTooLarge
	} else if limit < 0 {
		limit = intake.MaxBody
	}
	control := http.NewResponseController(w)
	for room := min(limit+1, smallBody); ; {
		if int64(len(body)) == room {
			if room = min(4*room, limit+1); !s.bodies.TryAcquire(room - held) {
				return nil, held, errFull
			}
			held = room
		}
		body = slices.Grow(body, int(room)-len(body))
		_ = control.SetReadDeadline(time.Now().Add(bodyStall)) // a simulated connection has none
		n, err := r.Body.Read(body[len(body):room])
		body = body[:len(body)+n]
		switch {
		case int64(len(body)) > limit:
			return nil, held, errTooLarge
		case err == io.EOF:
			_ = control.SetReadDeadline(time.Time{})
			return body, held, nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, held, problem(http.StatusRequestTimeout, "request: no byte came for %v", bodyStall)
		case err != nil:
			return nil, held, problem(http.StatusBadRequest, "request: %v", err)
		}
	}
}
