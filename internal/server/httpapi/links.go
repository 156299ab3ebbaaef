package httpapi

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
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

// Links returns this store's Links.
func (s *Server) Links() answer.Links {
	stats, order := s.Store.Stats(), s.Keeper.Order()
	if stats.Partitions == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if imports, err := store.FormerImports(ctx, s.Store); err == nil {
			stats.Imports = imports
		}
	}
	label := func(era record.Era, ms int64) *time.Time { return new(era.Label(time.Duration(ms) * time.Millisecond)) }
	out := answer.Links{Store: s.Identity.Node, Partners: map[string]answer.Partner{}}
	now, timed := s.Keeper.Floor()
	if timed {
		out.Now, out.Era = label(now.Era, now.Earliest), now.Era.Name()
	}
	for network, point := range stats.Imports {
		p := answer.Partner{Import: point, Backlog: stats.Backlog[network], UrgentBacklog: stats.UrgentBacklog[network]}
		if era, err := strconv.ParseUint(cmp.Or(point.Era, point.PictureEra), 10, 64); timed && err == nil {
			theirs := timeline.EraKey{Network: network, Era: record.Era(era)}
			ours := timeline.EraKey{Network: s.Identity.Network, Era: now.Era}
			if ms, ok := order.Floor(ours, now.Earliest, theirs); ok {
				if point.AsOf != nil {
					p.LeastAge = new(max(0, label(theirs.Era, ms).Sub(*point.AsOf).Seconds()))
				}
				// A gap that no clock survived is crossed one way only, and may have been of any length.
				if order.Relation(theirs, ours) != nil {
					p.Now = label(theirs.Era, ms)
				}
			}
		}
		if linked, up := s.Store.Puller.LinkedFor(network); up {
			const late = 15 * time.Second // several heartbeats, over the longest link
			returned, heard, watching := s.Store.Puller.PartnerTime(network)
			sameEra := heard.Label() != nil && heard.Era.Name() == cmp.Or(point.Era, point.PictureEra)
			if sameEra && p.Now != nil && heard.Label().After(*p.Now) {
				p.Now = heard.Label()
			}
			if p.Now != nil {
				p.LinkedAt = new(p.Now.Add(-linked).Truncate(time.Millisecond))
			}
			p.Merging = p.AsOf == nil || p.Now == nil || p.Now.Sub(*p.AsOf) > min(linked, late) || watching && (!sameEra || p.AsOf.Before(*returned.Label()))
		}
		p.Stalls = append([]string{}, s.Store.Puller.Stalls(network)...)
		out.Partners[network] = p
	}
	return out
}
