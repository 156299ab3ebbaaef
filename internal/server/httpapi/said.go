package httpapi

import (
	"cmp"
	"context"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/query"
)

type saidQuery struct {
	Thing     string `query:"thing" required:"true"`
	Attribute string `query:"attribute" required:"true"`
	Witness   string `query:"witness" doc:"None for the source itself."`
}

func (s *Server) routeSaid() {
	route(s, "GET /v1/reported/fact", Sources.Reading(Refuses), "Read the caller's own last report on one fact, in each of its boots", s.said)
}

func (s *Server) said(ctx context.Context, in *saidQuery) (answer.Said, error) {
	if err := cmp.Or(intake.CheckThing(in.Thing), intake.CheckName("attribute", in.Attribute, intake.MaxName)); err != nil {
		return answer.Said{}, err
	}
	key := answer.Key{Thing: in.Thing, Attribute: in.Attribute}
	landings, err := s.reader.Speller.Land(ctx, s.Store.Policy().Treaty, []answer.Key{key}, false)
	if err != nil {
		return answer.Said{}, err
	}
	source := ctx.Value(claimsKey{}).(trust.Claims)
	return s.reader.Said(ctx, query.SaidRequest{Key: landings[key].Key, Network: s.Identity.Network, Source: source.Name, Witness: in.Witness})
}
