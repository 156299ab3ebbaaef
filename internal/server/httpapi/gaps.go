package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/timeline"
)

func (s *Server) gaps(context.Context, *struct{}) (apitypes.Gaps, error) {
	out := apitypes.Gaps{Gaps: []apitypes.Gap{}}
	for _, g := range s.Keeper.Order().Gaps(s.Identity.Network) {
		out.Gaps = append(out.Gaps, apitypes.Gap{Era: g.To.Era.Name(), From: g.From.Label(), To: g.To.Label()})
	}
	return out, nil
}

func (s *Server) boundGap(ctx context.Context, in *struct{ Body apitypes.GapBound }) (apitypes.Gaps, error) {
	gaps, most := s.Keeper.Order().Gaps(s.Identity.Network), time.Duration(in.Body.Seconds)*time.Second
	i := slices.IndexFunc(gaps, func(g timeline.Gap) bool { return g.To.Era.Name() == in.Body.Era })
	if retry := slices.ContainsFunc(s.Keeper.Evidence().Crossings, func(c timeline.Crossing) bool {
		return c.A.Network == s.Identity.Network && c.B.Era.Name() == in.Body.Era && c.Back-c.Sent == most.Milliseconds()
	}); retry {
		return s.gaps(ctx, nil)
	} else if i < 0 {
		return apitypes.Gaps{}, problem(http.StatusConflict, "era: no gap of unknown length ended in %.40q; 'entente gaps' lists them", in.Body.Era)
	}
	c, err := gaps[i].Bounded(most)
	if err != nil {
		return apitypes.Gaps{}, problem(http.StatusConflict, "%s is refused: %v", most, err)
	}
	if err := s.Keeper.Vouch(ctx, c); err != nil {
		return apitypes.Gaps{}, err
	}
	return s.gaps(ctx, nil)
}
