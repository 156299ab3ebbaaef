package backup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// takeLeave ends a parting at a member that stayed, once it has the leaver's last reports.
func (s *Service) takeLeave(p metadata.Parting, leaver rpc.Endpoint) error {
	if err := s.fetchLastReports(leaver, p.With); err != nil {
		return err
	}
	if err := s.stateLegacy(s.ctx, p.With); err != nil {
		return err
	}
	// The leaver can date no further grant, and has left out nothing of the kinds that it gives to all.
	if grants := s.Board.State().Sharing().Lifted(p.With, s.Identity.Network); len(grants) > 0 {
		if err := s.Board.Publish(s.ctx, metadata.SharingWord{CaughtUp: grants, After: s.Board.State().StatedLosses()}.Sign(s.Identity)); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, peers.CallTimeout)
	defer cancel()
	_, _ = callParted.Call(ctx, leaver, struct{}{}) // it closes the link, perhaps before it has answered
	return s.Board.Publish(s.ctx, p.End(s.Identity))
}

// fetchLastReports returns nil once home holds all that a leaver has to hand over.
func (s *Service) fetchLastReports(from rpc.Endpoint, leaver string) error {
	ctx, watchdog := host.NewWatchdog(s.ctx, time.Minute)
	defer watchdog.Stop()
	v, _, err := s.Catalog.Taker.Take(ctx, inventory.Shared)
	if err != nil {
		return err
	}
	stream, err := callLastReports.Open(ctx, from, slices.DeleteFunc(v.Spans, func(span frontier.Span) bool { return span.Log.Origin != leaver }))
	if err != nil {
		return err
	}
	defer stream.Close()
	toCome := func(all, urgent int64) { s.Store.Expect(leaver, all, urgent) }
	defer toCome(0, 0)
	loaded, err := s.Load(s.ctx, watchdog.Watch(stream), Loading{Carried: true, toCome: toCome}) // what came before a stall is kept
	return cmp.Or(err, loaded.Shortfall())
}
