package httpapi

import (
	"context"
	"net/http"
	"slices"

	"example.org/entente/internal/platform/trust"
)

// refuseFormerSites refuses a token that can read, if only a former site can have issued it. Such a site has the stores' keys, but a roster of its own.
// After a loss, the roster proves nothing. Nor is a token that only reports ever refused, since its holder may have a hazard to tell of.
func (s *Server) refuseFormerSites(ctx context.Context, token string, claims trust.Claims) error {
	state := s.Board.State()
	if !slices.Contains(Readers.Roles, claims.Role) || len(state.Losses()) > 0 || state.Site(state.Home()) == 0 || state.WasRoot(trust.SignerOf(token)) {
		return nil
	}
	if _, known := s.enrolled.Load(claims); known {
		return nil
	}
	e, _, err := s.roster.Find(ctx, claims.Name)
	if err != nil {
		return err
	} else if !slices.Contains(e.Standings, claims) {
		return problem(http.StatusUnauthorized, "Authorization: the token was issued at a site that the network has left; ask to be enrolled again")
	}
	s.enrolled.Store(claims, true)
	return nil
}
