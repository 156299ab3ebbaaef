package httpapi

import (
	"context"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/service/upgrade"
)

func (s *Server) upgradeStatus(ctx context.Context, _ *struct{}) (apitypes.Upgrade, error) {
	return upgrade.Status(ctx, s.Store.Transport, s.Board.State()), nil
}
