package httpapi

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/store"
)

func (s *Server) routeLinks() {
	route(s, "GET /v1/links", Readers.Reading(OwnView), "Read how far behind each other network this store is",
		func(ctx context.Context, _ *struct{}) (answer.Links, error) {
			unheard, links := s.Store.Unheard(ctx), s.Links()
			for network, p := range links.Partners {
				p.Unheard = slices.Contains(unheard, network)
				links.Partners[network] = p
			}
			s.addProgress(ctx, &links)
			return links, nil
		})
}

// Links returns this store's Links. A former member has none once its last reports have come, though answers still give its import point.
func (s *Server) Links() answer.Links {
	stats := s.Store.Stats()
	if stats.Partitions == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if imports, err := store.FormerImports(ctx, s.Store); err == nil {
			stats.Imports = imports
		}
	}
	out := answer.Links{Store: s.Identity.Node, Partners: map[string]answer.Partner{}}
	var now past.Time
	if floor, timed := s.Keeper.Floor(); timed {
		now = past.Time{Era: floor.Era, MS: floor.Earliest}
		out.Now, out.Era = new(now.Label()), now.Era.Name()
	}
	for network, point := range stats.Imports {
		if state := s.Board.State(); state.HasLeft(network) && !state.AwaitsLastReports(network) {
			continue
		}
		p := s.reader.Past.Partner(network, point, now)
		p.Backlog, p.UrgentBacklog = stats.Backlog[network], stats.UrgentBacklog[network]
		p.Stalled = s.reader.Past.Stalled(network, p)
		p.Stalls = append([]string{}, s.Store.Puller.Stalls(network)...)
		out.Partners[network] = p
	}
	return out
}
