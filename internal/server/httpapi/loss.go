package httpapi

import (
	"context"
	"errors"
	"net/http"

	"example.org/entente/internal/cluster/loss"
	"example.org/entente/internal/cluster/metadata"
)

type acceptLossQuery struct {
	Declare bool `query:"declare" doc:"If the network has found no loss since this store started, declare that its disks were rolled back."`
}

func (s *Server) acceptLoss(ctx context.Context, in *acceptLossQuery) (Health, error) {
	if in.Declare {
		if err := s.Store.Losses.DeclareRollback(ctx); err != nil {
			return Health{}, err
		}
	}
	err := s.Store.Losses.End(ctx, metadata.Accepted)
	if errors.Is(err, loss.ErrNoLoss) {
		err = problem(http.StatusConflict, "%v", err)
	}
	return Health{true}, err
}
