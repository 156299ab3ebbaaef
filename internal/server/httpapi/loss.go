package httpapi

import (
	"context"
	"errors"
	"net/http"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/store"
)

func (s *Server) acceptLoss(ctx context.Context, _ *struct{}) (Health, error) {
	err := s.Store.EndLoss(ctx, metadata.Accepted)
	if errors.Is(err, store.ErrNoLoss) {
		err = problem(http.StatusConflict, "%v", err)
	}
	return Health{true}, err
}
