package httpapi

import (
	"compress/gzip"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
)

// HTTP/1.0 ends an answer by hanging up, so half of one would pass for the whole.
var errNoChunks = problem(http.StatusHTTPVersionNotSupported, "request: a stream needs HTTP/1.1; behind nginx, set proxy_http_version 1.1")

// routeStream serves a route whose answer is sent as it is made. It has the first
// of the media types, unless write sets another. The result is its description.
func routeStream[In any](s *Server, pattern string, access Access, summary string, write func(context.Context, *stream, *In) error, types ...string) *huma.Response {
	described := &huma.Response{Description: "A stream that fails is cut off, never ended cleanly.", Content: map[string]*huma.MediaType{}}
	for _, t := range types {
		described.Content[t] = binaryMedia()
	}
	op := s.operation(pattern, access, summary)
	op.Middlewares, op.Responses = s.guard(access), map[string]*huma.Response{"200": described}
	huma.Register(s.api, op, func(ctx context.Context, in *In) (*huma.StreamResponse, error) {
		return &huma.StreamResponse{Body: func(call huma.Context) {
			r, w := humago.Unwrap(call)
			if !r.ProtoAtLeast(1, 1) {
				s.WriteError(w, errNoChunks)
				return
			}
			trailOf(ctx).streamed = true
			if err := s.Store.Budget.RoomToStream(); err != nil && slices.Equal(access.Roles, Readers.Roles) {
				s.WriteError(w, err)
				return
			}
			leave, err := admit(ctx, oneOf(s.pools.streams))
			if err != nil {
				s.WriteError(w, err)
				return
			}
			defer leave()
			w.Header().Set("Content-Type", types[0])
			w.Header().Set(answer.StreamHeader, "1")
			out := &stream{w: w, acceptsGzip: slices.Contains(strings.Split(strings.ReplaceAll(r.Header.Get("Accept-Encoding"), " ", ""), ","), "gzip")}
			if err = write(ctx, out, in); err == nil && out.gzip != nil {
				err = out.gzip.Close()
			}
			if err != nil && out.started {
				// The status has gone out, so only a broken stream can say that this is not all.
				panic(http.ErrAbortHandler)
			} else if err != nil {
				s.WriteError(w, err)
			}
		}}, nil
	})
	return described
}

// A stream is the body of such an answer.
type stream struct {
	w           http.ResponseWriter
	started     bool
	acceptsGzip bool
	gzip        *gzip.Writer
}

// markEnd has a body whose format has no end of its own go in gzip, if the caller takes that.
// Its trailer shows that the body is whole, even through a proxy that ends answers by hanging up.
func (s *stream) markEnd() {
	if s.acceptsGzip {
		s.gzip, _ = gzip.NewWriterLevel(s.w, gzip.NoCompression) // the level is valid
	}
}

func (s *stream) Write(p []byte) (int, error) {
	if !s.started && s.gzip != nil {
		s.w.Header().Set("Content-Encoding", "gzip")
	}
	s.started = true
	if s.gzip != nil {
		return s.gzip.Write(p)
	}
	return s.w.Write(p)
}

// frames writes all that read yields, as frames of rows.
func (s *stream) frames(read func(yield func([]record.Record) error) error) error {
	s.w.Header().Set("Content-Type", intake.RowsType)
	frames := intake.FrameWriter{W: s}
	err := read(func(run []record.Record) (err error) {
		for i := 0; i < len(run) && err == nil; i++ {
			err = frames.Write(&run[i])
		}
		return err
	})
	if err != nil {
		return err
	}
	return frames.Flush()
}
