package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/sitrep"
)

func (s *Server) routeTotals() {
	route(s, "GET /v1/totals", Readers, "Count things, and sum an attribute", func(ctx context.Context, in *totalsQuery) (answer.Totals, error) {
		return s.reader.Totals(ctx, query.TotalsRequest{Kind: in.Kind, Area: in.Area, Sum: in.Sum, Where: in.Where, By: in.By, Stale: in.Stale})
	})
	routeStream(s, "GET /v1/sitrep", Readers, "Make a situation report, as a page to print", s.sitrep, "text/html; charset=utf-8")
}

type totalsQuery struct {
	Kind  string `query:"kind" doc:"Any of these kinds, with commas between."`
	Area  string `query:"area" doc:"Any of these of the network's areas, with commas between. Things with no place are then a group of their own."`
	Sum   string `query:"sum" doc:"The attribute to add up, such as free_beds."`
	Where string `query:"where" doc:"Conditions such as status:open, with commas between. A thing must meet one for each attribute."`
	By    string `query:"by" doc:"area, kind, or both with a comma between."`
	StaleParam
}

type sitrepQuery struct {
	Kind  string `query:"kind" doc:"Any of these kinds, with commas between."`
	Area  string `query:"area" doc:"Any of these of the network's areas, with commas between."`
	Sum   string `query:"sum" doc:"An attribute to add up, in place of the usual ones."`
	Where string `query:"where" doc:"Conditions for that sum, as in /v1/totals."`
	Limit int    `query:"limit" minimum:"0" doc:"The most hazards to list: 200 by default, and at most 10,000."`
	Zone  string `query:"zone" doc:"The time zone to show times in, such as Europe/Oslo. The default is UTC, as for a zone that the store does not know."`
	StaleParam
}

func (s *Server) sitrep(ctx context.Context, out *stream, in *sitrepQuery) error {
	if in.Where != "" && in.Sum == "" {
		return problem(http.StatusBadRequest, "where: needs a sum")
	}
	leave, err := admit(ctx, oneOf(s.pools.scans))
	if err != nil {
		return err
	}
	links := s.Links()
	report, err := sitrep.Read(ctx, s.reader, s.Board.State().Treaty(), sitrep.Request{Kind: in.Kind, Area: in.Area, Sum: in.Sum, Where: in.Where, Limit: in.Limit, Stale: in.Stale})
	if leave(); err != nil {
		return err
	}
	late, secret := s.lateFeeds(ctx, in.Stale)
	report.Warnings, report.HomeOnly = slices.Concat(late, report.Warnings), report.HomeOnly || secret
	report.Zone, _ = time.LoadLocation(in.Zone) // every time on the page names its zone
	report.Network, report.Author, report.Made, report.Partners = s.Identity.Network, ctx.Value(claimsKey{}).(trust.Claims).Name, links.Now, links.Partners
	out.label(report.Freshness)
	out.markEnd()
	return report.WriteHTML(out)
}
