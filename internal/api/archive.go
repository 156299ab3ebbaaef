package api

import (
	"context"
	"io"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"entente/internal/answer"
	"entente/internal/archive"
)

type carryQuery struct {
	Partner string `query:"partner" required:"true" doc:"The network that will import it."`
	All     bool   `query:"all" doc:"Leave nothing out, whatever the partner was last known to hold."`
}

// An upload is a request whose body is read as it comes.
type upload struct{ body io.Reader }

// Resolve implements huma.Resolver.
func (u *upload) Resolve(ctx huma.Context) []error {
	u.body = ctx.BodyReader()
	return nil
}

func (s *Server) routeArchives() {
	download(s, "GET /v1/backup", "Stream a backup of the whole network", func(ctx context.Context, w io.Writer, _ *struct{}) error {
		return s.Store.Backup(ctx, w)
	})
	download(s, "GET /v1/carry", "Stream what a partner was last known to lack", func(ctx context.Context, w io.Writer, in *carryQuery) error {
		return s.Store.Carry(ctx, w, in.Partner, in.All)
	})
	s.routeUpload("POST /v1/restore", "Add a backup to what the network holds", false)
	s.routeUpload("POST /v1/carry", "Import what a partner has exported for this network", true)
}

func (s *Server) routeUpload(pattern, summary string, carried bool) {
	op := operation(pattern, Operators, summary)
	op.Middlewares = s.guard(Operators)
	op.RequestBody = &huma.RequestBody{Content: map[string]*huma.MediaType{archive.MediaType: binaryMedia()}}
	huma.Register(s.api, op, func(ctx context.Context, in *upload) (*body[answer.Loaded], error) {
		loaded, err := s.Store.Load(ctx, in.body, carried)
		if err != nil {
			return nil, s.problemOf(err)
		}
		return &body[answer.Loaded]{loaded}, nil
	})
}

func download[In any](s *Server, pattern, summary string, write func(context.Context, io.Writer, *In) error) {
	op := operation(pattern, Operators, summary)
	op.Middlewares = s.guard(Operators)
	op.Responses = map[string]*huma.Response{"200": {
		Description: "An archive. A stream that fails is cut off, never ended cleanly.",
		Content:     map[string]*huma.MediaType{archive.MediaType: binaryMedia()},
	}}
	huma.Register(s.api, op, func(_ context.Context, in *In) (*huma.StreamResponse, error) {
		return &huma.StreamResponse{Body: func(ctx huma.Context) {
			r, w := humago.Unwrap(ctx)
			w.Header().Set("Content-Type", archive.MediaType)
			out := &stream{w: w}
			s.endStream(out, write(r.Context(), out, in))
		}}, nil
	})
}
