package httpapi

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/enrolment"
)

// tokensFor signs the tokens of some enrolments that stand. request is the same in a retry.
func tokensFor(ctx context.Context, s *Server, all []trust.Claims, request string) ([]apitypes.Enrolled, error) {
	serials, err := s.roster.Serials(ctx, all, request)
	tokens := make([]apitypes.Enrolled, len(all))
	for i := 0; i < len(all) && err == nil; i++ {
		tokens[i].Name = all[i].Name
		tokens[i].Token, err = s.Identity.SerialToken(all[i], serials[i])
	}
	return tokens, err
}

func tokenFor(ctx context.Context, s *Server, c trust.Claims, request string) (apitypes.Enrolled, error) {
	tokens, err := tokensFor(ctx, s, []trust.Claims{c}, request)
	return tokens[0], err
}

// refuseOtherSites refuses a token that a former site or a copy has issued.
func refuseOtherSites(ctx context.Context, s *Server, token string, c trust.Claims, access Access, leased bool) error {
	err := s.roster.Vouch(ctx, c, token, leased, slices.Contains(access.Roles, trust.RoleSource))
	if errors.Is(err, enrolment.ErrOtherSite) {
		return errOtherSite
	}
	return err
}

var errOtherSite = problem(http.StatusUnauthorized, "Authorization: %v", enrolment.ErrOtherSite)

// hearRefused looks at the time token of a batch whose sender got errOtherSite. A rollback may have taken the enrolment, and that token may show it.
func hearRefused(s *Server, r *http.Request, source trust.Claims) {
	body, release, err := readBody(r, intake.MaxBody, s.pools.bodies, source.Name)
	defer release()
	if err != nil {
		return
	}
	if batch, err := openerOf(r)(body); err == nil {
		s.Keeper.ShowToken(batch.TimeToken)
	}
}
