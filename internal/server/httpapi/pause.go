package httpapi

import (
	"context"
	"net/http"
	"slices"

	"example.org/entente/internal/format/apitypes"
)

func (s *Server) pause(ctx context.Context, in *body[apitypes.Pause]) (apitypes.Pause, error) {
	state := s.Board.State()
	if !slices.Contains(state.Others(), in.Body.Partner) {
		return in.Body, problem(http.StatusNotFound, "partner: %s has no partner %.70q, only %v", state.Home(), in.Body.Partner, state.Others())
	}
	return in.Body, s.Board.Publish(ctx, state.NewPause(s.Identity, in.Body.Partner, true))
}
