package httpapi

import (
	"context"
	"net/http"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/rulings"
	"example.org/entente/internal/service/spelling"
)

func (s *Server) routeRulings() {
	route(s, "POST /v1/rulings", Sources, "Settle a fact by decision", s.rule)
	route(s, "POST /v1/acknowledgements", Officers, "Accept that other networks show a less cautious value", s.acknowledge)
}

func newRulings(s *Server) *rulings.Service {
	return &rulings.Service{
		Network: s.Identity.Network, Store: s.Store, Reader: s.reader, Ingest: s.ingest,
		Land: func(ctx context.Context, key answer.Key) (spelling.Landing, error) { return s.landing(ctx, key, false) },
		Fact: func(ctx context.Context, key answer.Key) (answer.Fact, error) {
			return s.fact(ctx, &factQuery{Thing: key.Thing, Attribute: key.Attribute, Limit: query.MaxLimit})
		},
		Stamp: func(ctx context.Context, author trust.Claims, header *intake.Header) (record.Stamp, error) {
			stamped, err := s.stampNow(ctx, author, header, "")
			return stamped.Stamp, err
		},
		Explain: func(err error) (string, bool) {
			p := s.problemOf(err)
			return p.Detail, p.Status >= http.StatusTooManyRequests
		},
	}
}

// stampNow returns a record with only the teller and the stamp of something that a caller says at this moment.
func (s *Server) stampNow(ctx context.Context, author trust.Claims, header *intake.Header, witness string) (stamped record.Record, _ error) {
	stamper, err := s.newStamper(ctx, header)
	if err == nil {
		err = s.turnTo(stamper, author, witness, nil)
	}
	if err == nil {
		stamper.stamp(&stamped, new(intake.Observation))
	}
	return stamped, err
}

func (s *Server) rule(ctx context.Context, in *body[apitypes.Decision]) (apitypes.Ruled, error) {
	return s.rulings.Rule(ctx, &in.Body, authorOf(ctx))
}

func (s *Server) ruleBulk(ctx context.Context, in *body[apitypes.Bulk]) (apitypes.BulkRuled, error) {
	return s.rulings.RuleBulk(ctx, &in.Body, authorOf(ctx))
}

func authorOf(ctx context.Context) rulings.Author {
	caller := ctx.Value(claimsKey{}).(trust.Claims)
	return rulings.Author{Claims: caller, MayRead: mayRead(caller)}
}

func mayRead(caller trust.Claims) bool { return slices.Contains(Readers.Roles, caller.Role) }

var refusalStatus = map[rulings.Cause]int{
	rulings.Malformed: http.StatusBadRequest, rulings.Forbidden: http.StatusForbidden,
	rulings.Conflict: http.StatusConflict, rulings.Unlisted: http.StatusUnprocessableEntity,
}
