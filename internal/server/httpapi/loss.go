package httpapi

import (
	"context"
	"errors"
	"net/http"

	"example.org/entente/internal/cluster/loss"
	"example.org/entente/internal/cluster/metadata"
)

func (s *Server) acceptLoss(ctx context.Context, _ *struct{}) (Health, error) {
	err := s.Store.Losses.End(ctx, metadata.Accepted)
	if errors.Is(err, loss.ErrNoLoss) {
		err = problem(http.StatusConflict, "%v", err)
	}
	return Health{true}, err
}
