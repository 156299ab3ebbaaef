package api

import (
	"context"
	"strconv"
	"time"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/timeline"
)

func (s *Server) routeLinks() {
	route(s, "GET /v1/links", Readers, "Read how far behind each other network this store is",
		func(context.Context, *struct{}) (Links, error) { return s.Links(), nil })
}

// Links is one store's view of the other networks. It asks no other store, so it
// is there when no majority is.
type Links struct {
	Store    string             `json:"store"`
	Now      *time.Time         `json:"now" doc:"This network's timeline has reached at least this. Null while the store has no time."`
	Era      string             `json:"era,omitempty" doc:"The era of now."`
	Partners map[string]Partner `json:"partners"`
}

// A Partner is another network, as one store sees it.
type Partner struct {
	answer.Import
	Now           *time.Time `json:"now" doc:"That network's timeline has reached at least this, as the crossings prove, in the era of as_of. Subtract as_of from it for the age of its data. Null when that age is unknown: before any crossing or import, or when the stores have restarted together since the last crossing."`
	LeastAge      *float64   `json:"age_at_least_seconds" doc:"Its data is provably this old. While now is null, it may be older by any amount."`
	Backlog       int64      `json:"backlog" doc:"Records that it has offered this store, and that are still to fetch."`
	UrgentBacklog int64      `json:"urgent_backlog" doc:"The part of backlog that is about urgent things."`

	LinkedAt *time.Time `json:"linked_at" doc:"When the link last came up, in the era of as_of. An answer whose import point is earlier may lack what was saved during the cut. Null while there is no link, or now is null."`
	Merging  bool       `json:"merging" doc:"The link is up, and reports are still to come: as_of is before linked_at, or over 15 s old. The backlog can be 0 meanwhile, since it counts only what has been offered to this store so far."`
	Stalls   []string   `json:"stalls" doc:"Where and why the backlog stands still, at this store and its peers, and why any link cannot be used. Empty when all is well."`
}

// Links returns this store's Links.
func (s *Server) Links() Links {
	stats, order := s.Store.Stats(), s.Keeper.Order()
	label := func(era record.Era, ms int64) *time.Time { return new(era.Label(time.Duration(ms) * time.Millisecond)) }
	out := Links{Store: s.Identity.Node, Partners: map[string]Partner{}}
	now, timed := s.Keeper.Floor()
	if timed {
		out.Now, out.Era = label(now.Era, now.Earliest), now.Era.Name()
	}
	for network, point := range stats.Imports {
		p := Partner{Import: point, Backlog: stats.Backlog[network], UrgentBacklog: stats.UrgentBacklog[network]}
		if era, err := strconv.ParseUint(point.Era, 10, 64); timed && err == nil {
			theirs := timeline.EraKey{Network: network, Era: record.Era(era)}
			ours := timeline.EraKey{Network: s.Identity.Network, Era: now.Era}
			if ms, ok := order.Floor(ours, now.Earliest, theirs); ok && point.AsOf != nil {
				p.LeastAge = new(max(0, label(theirs.Era, ms).Sub(*point.AsOf).Seconds()))
				// A gap that no clock survived is crossed one way only, and may have been of any length.
				if order.Relation(theirs, ours) != nil {
					p.Now = label(theirs.Era, ms)
				}
			}
		}
		if linked, up := s.Store.LinkedFor(network); up {
			const late = 15 * time.Second // several heartbeats, over the longest link
			if p.Now != nil {
				p.LinkedAt = new(p.Now.Add(-linked).Truncate(time.Millisecond))
			}
			p.Merging = p.AsOf == nil || p.Now == nil || p.Now.Sub(*p.AsOf) > min(linked, late)
		}
		p.Stalls = append([]string{}, s.Store.Stalls(network)...)
		out.Partners[network] = p
	}
	return out
}
