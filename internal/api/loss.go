package api

import (
	"context"
	"errors"
	"net/http"

	"entente/internal/charter"
	"entente/internal/store"
)

func (s *Server) acceptLoss(ctx context.Context, _ *struct{}) (Health, error) {
	err := s.Store.EndLoss(ctx, charter.Accepted)
	if errors.Is(err, store.ErrNoLoss) {
		err = problem(http.StatusConflict, "%v", err)
	}
	return Health{true}, err
}
