package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"example.org/entente/internal/platform/admission"
	"example.org/entente/internal/platform/trust"
)

const bodyChunk = 64 << 10

func tooLarge(limit int64) error {
	return problem(http.StatusRequestEntityTooLarge, "request: is over the limit of %d MiB; send smaller batches", limit>>20)
}

// readBody returns a source's request body, and what to call after use, even on error.
// Room is taken as bytes arrive, not as they are promised, so a slow sender holds only what it
// has sent. The first chunk costs little more than its connection does, and is not counted.
func readBody(r *http.Request, limit int64, room *admission.Pool, source string) (_ []byte, release func(), _ error) {
	var passes []*admission.Pass
	release = func() {
		for _, pass := range passes {
			pass.Leave()
		}
	}
	left := r.ContentLength
	if left > limit {
		return nil, release, tooLarge(limit)
	} else if left < 0 {
		left = limit
	}
	var full [][]byte
	for chunk := make([]byte, 0, min(left+1, bodyChunk)); ; {
		if len(chunk) == cap(chunk) {
			pass, err := room.TryEnter(source, bodyChunk)
			if err != nil {
				return nil, release, err
			}
			passes, full, chunk = append(passes, pass), append(full, chunk), make([]byte, 0, min(left+1, bodyChunk))
		}
		n, err := r.Body.Read(chunk[len(chunk):cap(chunk)])
		chunk, left = chunk[:len(chunk)+n], left-int64(n)
		switch {
		case left < 0:
			return nil, release, tooLarge(limit)
		case err == io.EOF:
			if full != nil {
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

// counted reads the body of a request that has passed its guard, as a batch's is, before the route decodes it.
func (s *Server) counted(ctx huma.Context, next func(huma.Context)) {
	r, w := humago.Unwrap(ctx)
	if caller, known := ctx.Context().Value(claimsKey{}).(trust.Claims); known && r.ContentLength != 0 {
		body, release, err := readBody(r, maxRequest, s.pools.bodies, caller.Name)
		defer release()
		if err != nil {
			s.WriteError(w, err)
			return
		}
		ctx = withBody{ctx, bytes.NewReader(body)}
	}
	next(ctx)
}

type humaContext = huma.Context // an embedded field cannot have the name of its own method

type withBody struct {
	humaContext
	body io.Reader
}

func (c withBody) BodyReader() io.Reader { return c.body }

func (c withBody) Unwrap() huma.Context { return c.humaContext }
