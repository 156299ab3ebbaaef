package httpapi

import (
	"context"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/service/health"
)

// RouteHealth serves a checker's reports.
func (s *Server) RouteHealth(checker *health.Checker) {
	route(s, "GET /v1/health", Readers.Reading(OwnView), "Find who is down, what is at risk and what to do, with or without a majority",
		func(ctx context.Context, _ *struct{}) (apitypes.NetworkHealth, error) { return checker.Check(ctx), nil })
}
