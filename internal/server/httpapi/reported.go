package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/storage/picture"
)

type recallQuery struct {
	Boot   string `query:"boot" required:"true"`
	Issuer string `query:"issuer" maxLength:"256" doc:"For /v1/reported/feed: the start of the feed's bulletins, or self."`
	First  int    `query:"first" default:"0" minimum:"0" maximum:"255" doc:"The first partition."`
	Last   int    `query:"last" default:"255" minimum:"0" maximum:"255" doc:"The last partition."`
}

// A source may not read the picture, but it may be reminded of its own words,
// and of those of a feed for which it speaks.
func (s *Server) routeReported() {
	routeStream(s, "GET /v1/reported", Sources.Reading(Refuses), "Stream the caller's own last report on each fact", s.reported, intake.RowsType)
	listed := routeStream(s, "GET /v1/reported/feed", Importers.Reading(Refuses), "Stream what an imported feed says, a partition to a line", s.listed, linesType)
	listed.Content[linesType] = media[answer.FeedPage](s)
	route(s, "POST /v1/loads", Importers, "Say that a list of an outside feed is being loaded", s.noteLoad)
	route(s, "POST /v1/snapshots", Importers.Reading(Refuses), "Ask how new a snapshot of a feed was loaded before reports cited their lists", s.snapshot)
}

func (s *Server) recall(ctx context.Context, in *recallQuery) (recall picture.Recall, parts []record.Partition, _ error) {
	if err := intake.CheckName("boot", in.Boot, intake.MaxName); err != nil {
		return recall, nil, err
	}
	if in.First > in.Last {
		return recall, nil, problem(http.StatusUnprocessableEntity, "first: is after last")
	}
	for p := in.First; p <= in.Last; p++ {
		parts = append(parts, record.Partition(p))
	}
	source := ctx.Value(claimsKey{}).(trust.Claims)
	teller, err := s.tellerOf(source, in.Boot, nil)
	if err != nil {
		return recall, nil, err
	}
	now, err := s.Keeper.Now(ctx)
	return picture.Recall{Teller: teller, Issuer: in.Issuer, Era: now.Era, Now: now.Earliest}, parts, err
}

func (s *Server) reported(ctx context.Context, out *stream, in *recallQuery) error {
	if in.Issuer != "" {
		return problem(http.StatusUnprocessableEntity, "issuer: a feed is now compared through /v1/reported/feed: upgrade entente import")
	}
	recall, parts, err := s.recall(ctx, in)
	if err != nil {
		return err
	}
	err = out.frames(func(yield func([]record.Record) error) error { return s.reader.Reported(ctx, recall, parts, yield) })
	if errors.Is(err, query.ErrRelisted) {
		return problem(http.StatusConflict, "%s", err)
	}
	return err
}

func (s *Server) listed(ctx context.Context, out *stream, in *recallQuery) error {
	if err := intake.CheckName("issuer", in.Issuer, intake.MaxName); err != nil {
		return err
	}
	if !strings.HasPrefix(in.Boot, record.ImportBoot) {
		return problem(http.StatusUnprocessableEntity, "boot: does not start with %s", record.ImportBoot)
	}
	recall, parts, err := s.recall(ctx, in)
	if err != nil {
		return err
	}
	lines := json.NewEncoder(out)
	return s.reader.Listed(ctx, recall, parts, func(page answer.FeedPage) error {
		if len(page.Facts)+len(page.Lists) == 0 {
			return nil
		}
		return lines.Encode(page)
	})
}

func (s *Server) snapshot(ctx context.Context, in *body[answer.Snapshot]) (newest answer.Snapshots, err error) {
	if err := errors.Join(intake.CheckName("boot", in.Body.Boot, intake.MaxName), intake.CheckName("issuer", in.Body.Issuer, intake.MaxName)); err != nil {
		return newest, err
	}
	source, policy := ctx.Value(claimsKey{}).(trust.Claims), s.Store.Policy()
	caller, err := s.tellerOf(source, in.Body.Boot, nil)
	if err != nil {
		return newest, err
	}
	loads, err := s.loads.Of(ctx, in.Body.Boot, in.Body.Issuer)
	for _, l := range loads {
		loader := record.Intern(s.Identity.Network, l.Source, l.Boot, l.Authority, l.Level)
		_, counts := policy.Counts(loader)
		speaks := counts && policy.MayRelist("", "", loader, caller) && (l.Issuer != answer.SelfIssuer || l.Authority == source.Authority)
		if at := intake.Instant(l.AsOf); (speaks || l.Source == source.Name) && at.After(newest.Feed) {
			newest.Feed = at
		}
	}
	return newest, err
}
