package api

import (
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"entente/internal/intake"
	"entente/internal/platform/admission"
)

const (
	bodyChunk = 64 << 10
	bodyStall = time.Minute
)

var errTooLarge = problem(http.StatusRequestEntityTooLarge, "request: is over the limit of %d MiB; send smaller batches", intake.MaxBody>>20)

// readBody returns a source's request body, and what to call after use, even on error.
// Room is taken as bytes arrive, not as they are promised, so a slow sender holds only what it
// has sent. The first chunk costs little more than its connection does, and is not counted.
func readBody(w http.ResponseWriter, r *http.Request, room *admission.Pool, source string) (_ []byte, release func(), _ error) {
	var passes []*admission.Pass
	release = func() {
		for _, pass := range passes {
			pass.Leave()
		}
	}
	left := r.ContentLength
	if left > intake.MaxBody {
		return nil, release, errTooLarge
	} else if left < 0 {
		left = intake.MaxBody
	}
	control := http.NewResponseController(w)
	var full [][]byte
	for chunk := make([]byte, 0, min(left+1, bodyChunk)); ; {
		if len(chunk) == cap(chunk) {
			pass, err := room.TryEnter(source, bodyChunk)
			if err != nil {
				return nil, release, err
			}
			passes, full, chunk = append(passes, pass), append(full, chunk), make([]byte, 0, min(left+1, bodyChunk))
		}
		_ = control.SetReadDeadline(time.Now().Add(bodyStall)) // a simulated connection has none
		n, err := r.Body.Read(chunk[len(chunk):cap(chunk)])
		chunk, left = chunk[:len(chunk)+n], left-int64(n)
		switch {
		case left < 0:
			return nil, release, errTooLarge
		case err == io.EOF:
			if _ = control.SetReadDeadline(time.Time{}); full != nil {
				chunk = slices.Concat(append(full, chunk)...)
			}
			return chunk, release, nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil, release, problem(http.StatusRequestTimeout, "request: no byte came for %v", bodyStall)
		case err != nil:
			return nil, release, problem(http.StatusBadRequest, "request: %v", err)
		}
	}
}
