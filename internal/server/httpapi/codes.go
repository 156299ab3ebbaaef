package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/enrolment"
)

// redemptionRate is how many codes one store will look up in a second, for callers without a token.
const redemptionRate = 500

// codeRoutes issues and redeems one-time codes.
type codeRoutes struct{ *Server }

func (s *Server) routeCodes() {
	h := codeRoutes{s}
	route(s, "POST /v1/codes", Operators, "Enrol many, and get a one-time code for each", h.issueCodes)
	route(s, "POST /v1/codes/redeem", Anyone, "Trade a one-time code for a token", h.redeem)
}

func (s codeRoutes) issueCodes(ctx context.Context, in *body[apitypes.Enrolments]) (out apitypes.Codes, err error) {
	enrolled, refusals, err := s.enrol(ctx, in.Body.Sources, "", true)
	if err != nil {
		return out, err
	}
	codes, err := s.roster.Issue(ctx, enrolled, in.Body.Request)
	if err != nil {
		return out, err
	}
	for i, refusal := range refusals {
		result := apitypes.Code{Name: in.Body.Sources[i].Name}
		if refusal != nil {
			result.Error = refusal.Error()
		} else {
			result.Code, codes = codes[0], codes[1:]
		}
		out.Results = append(out.Results, result)
	}
	return out, nil
}

func (s codeRoutes) redeem(ctx context.Context, in *stranger[apitypes.Redemption]) (none apitypes.Enrolled, _ error) {
	const shortestSecret = 16
	if len(in.Body.Secret) < shortestSecret {
		return none, problem(http.StatusBadRequest, "secret: must be at least %d random characters", shortestSecret)
	}
	pass, err := s.pools.codes.Enter(ctx, in.address, 1)
	if err != nil {
		return none, err
	}
	defer pass.Leave()
	if err := s.redemptions.Wait(ctx); err != nil {
		return none, err
	}
	switch c, err := s.roster.Redeem(ctx, in.Body.Code, in.Body.Secret); {
	case errors.Is(err, enrolment.ErrNoCode):
		return none, problem(http.StatusNotFound, "%v", err)
	case errors.Is(err, enrolment.ErrTaken), errors.Is(err, enrolment.ErrExpired):
		return none, problem(http.StatusConflict, "%v", err)
	case err != nil:
		return none, err
	case s.ended(c) != "":
		return none, problem(http.StatusConflict, "code: its source, %q, has been %s", c.Name, s.ended(c))
	default:
		refusals := make([]error, 1)
		if err := screenOfficers(ctx, []trust.Claims{c}, refusals, in.Body.Secret, s.roster.Bear); err != nil || refusals[0] != nil {
			return none, cmp.Or(err, refusals[0])
		}
		return tokenFor(ctx, s.Server, c, in.Body.Secret)
	}
}
