package api

import (
	"context"
	"net/http"

	"entente/internal/intake"
	"entente/internal/picture"
	"entente/internal/record"
	"entente/internal/trust"
)

type reportedQuery struct {
	Boot   string `query:"boot" required:"true"`
	Issuer string `query:"issuer" maxLength:"256" doc:"The start of the feed's bulletins, or self. It adds the notices that an import needs."`
	First  int    `query:"first" default:"0" minimum:"0" maximum:"255" doc:"The first partition."`
	Last   int    `query:"last" default:"255" minimum:"0" maximum:"255" doc:"The last partition."`
}

// A source may not read the picture, but it may be reminded of its own words,
// and of those of an outside body for which it speaks.
func (s *Server) routeReported() {
	routeStream(s, "GET /v1/reported", Sources, "Stream the caller's own last report on each fact", s.reported, intake.RowsType)
}

func (s *Server) reported(ctx context.Context, out *stream, in *reportedQuery) error {
	if err := intake.CheckName("boot", in.Boot, intake.MaxName); err != nil {
		return err
	}
	if in.First > in.Last {
		return problem(http.StatusUnprocessableEntity, "first: is after last")
	}
	var parts []record.Partition
	for p := in.First; p <= in.Last; p++ {
		parts = append(parts, record.Partition(p))
	}
	source := ctx.Value(claimsKey{}).(trust.Claims)
	teller := record.Intern(s.Identity.Network, source.Name, in.Boot, source.Authority, source.Level)
	now, err := s.Keeper.Now(ctx)
	if err != nil {
		return err
	}
	recall := picture.Recall{Teller: teller, Issuer: in.Issuer, Era: now.Era}
	return out.frames(func(yield func([]record.Record) error) error { return s.reader.Reported(ctx, recall, parts, yield) })
}
