package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/record"
	"entente/internal/service/snapshots"
	"entente/internal/storage/picture"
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
	route(s, "POST /v1/snapshots", Sources, "Say, or ask, how new a snapshot of a feed has been loaded", s.snapshot)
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

func (s *Server) snapshot(ctx context.Context, in *body[answer.Snapshot]) (newest answer.Snapshots, err error) {
	if err := errors.Join(intake.CheckName("boot", in.Body.Boot, intake.MaxName), intake.CheckName("issuer", in.Body.Issuer, intake.MaxName)); err != nil {
		return newest, err
	}
	source := ctx.Value(claimsKey{}).(trust.Claims)
	mine := snapshots.Load{
		Boot: in.Body.Boot, Issuer: in.Body.Issuer, AsOf: intake.Reading(in.Body.AsOf),
		Source: source.Name, Authority: source.Authority, Level: source.Level,
	}
	loads, err := s.loads.Exchange(ctx, mine)
	policy := s.Store.Policy()
	standing := func(l snapshots.Load) (int8, bool) {
		return policy.Counts(record.Intern(s.Identity.Network, l.Source, l.Boot, l.Authority, l.Level))
	}
	least, _ := standing(mine)
	for _, l := range loads {
		var into *time.Time
		switch class, counts := standing(l); {
		case l.Source == mine.Source:
			into = &newest.Feed
		case !counts || class < least:
		case l.Issuer != answer.SelfIssuer:
			into = &newest.Feed
		case l.Authority == mine.Authority:
			into = &newest.Colleagues
		}
		if at := intake.Instant(l.AsOf); into != nil && at.After(*into) {
			*into = at
		}
	}
	return newest, err
}
