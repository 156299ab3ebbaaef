package httpapi

import (
	"context"
	"fmt"
	"net/http"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/platform/trust"
)

// feedRoutes hears from the watchers of feeds.
type feedRoutes struct{ *Server }

func (s *Server) routeFeeds() {
	h := feedRoutes{s}
	route(s, "POST /v1/feeds", Importers, "Say how a poll of a watched feed went", h.notePoll)
	route(s, "GET /v1/feeds", Readers.Reading(Refuses), "List the watched feeds", func(ctx context.Context, _ *struct{}) (out apitypes.Feeds, err error) {
		out.Feeds, err = s.Feeds.List(ctx, false)
		return out, err
	})
	route(s, "POST /v1/feeds/forget", Operators, "Expect no more of a feed", h.forgetFeed)
}

func (s feedRoutes) notePoll(ctx context.Context, in *body[apitypes.Poll]) (apitypes.FeedName, error) {
	p := in.Body
	if err := intake.CheckName("feed", p.Feed, intake.MaxName); err != nil {
		return apitypes.FeedName{}, err
	} else if p.Every < 1 || p.Every > longestLife || p.MaxAge < 0 || p.MaxAge > longestLife {
		return apitypes.FeedName{}, problem(http.StatusBadRequest, "every_seconds: must be from 1 to %d, as must any max_age_seconds", longestLife)
	}
	p.Problem = fmt.Sprintf("%.500s", p.Problem)
	return apitypes.FeedName{Feed: p.Feed}, s.Feeds.Note(ctx, ctx.Value(claimsKey{}).(trust.Claims).Name, p)
}

func (s feedRoutes) forgetFeed(ctx context.Context, in *body[apitypes.FeedName]) (apitypes.FeedName, error) {
	found, err := s.Feeds.Forget(ctx, in.Body.Feed)
	if err == nil && !found {
		err = problem(http.StatusNotFound, "feed: nobody watches %.200q", in.Body.Feed)
	}
	return in.Body, err
}

// lateFeeds returns a sentence for each. The name of a home-only one is not for every reader of a report.
func (s *Server) lateFeeds(ctx context.Context, stale bool) (warnings []string, homeOnly bool) {
	all, err := s.Feeds.List(ctx, stale)
	if err != nil {
		return []string{"It is not known whether the watched feeds are being loaded."}, false
	}
	for _, f := range all {
		if f.Late != "" {
			warnings, homeOnly = append(warnings, f.Late), homeOnly || f.HomeOnly
		}
	}
	return warnings, homeOnly
}
