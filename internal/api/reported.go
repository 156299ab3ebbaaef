package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"entente/internal/intake"
	"entente/internal/record"
	"entente/internal/trust"
)

type reportedQuery struct {
	Boot  string `query:"boot" required:"true"`
	First int    `query:"first" default:"0" minimum:"0" maximum:"255" doc:"The first partition."`
	Last  int    `query:"last" default:"255" minimum:"0" maximum:"255" doc:"The last partition."`
}

// A source may not read the picture, but it may be reminded of its own words.
func (s *Server) routeReported() {
	op := operation("GET /v1/reported", Sources, "Stream the caller's own last report on each fact")
	op.Middlewares = s.guard(Sources)
	op.Responses = map[string]*huma.Response{"200": {
		Description: "Frames of rows, without notes, locations or lineage. A stream that fails is cut off.",
		Content:     map[string]*huma.MediaType{intake.RowsType: binaryMedia()},
	}}
	huma.Register(s.api, op, func(ctx context.Context, in *reportedQuery) (*huma.StreamResponse, error) {
		if err := intake.CheckName("boot", in.Boot, intake.MaxName); err != nil {
			return nil, s.problemOf(err)
		}
		if in.First > in.Last {
			return nil, problem(http.StatusUnprocessableEntity, "first: is after last")
		}
		var parts []record.Partition
		for p := in.First; p <= in.Last; p++ {
			parts = append(parts, record.Partition(p))
		}
		source := ctx.Value(claimsKey{}).(trust.Claims)
		teller := record.Intern(s.Identity.Network, source.Name, in.Boot, source.Authority, source.Level)
		return &huma.StreamResponse{Body: func(ctx huma.Context) {
			r, w := humago.Unwrap(ctx)
			out := &stream{w: w}
			s.endStream(out, out.frames(func(yield func([]record.Record) error) error {
				return s.reader.Reported(r.Context(), teller, parts, yield)
			}))
		}}, nil
	})
}
