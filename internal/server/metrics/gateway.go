package metrics

import (
	"context"
	"sync"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/gateway"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/server/httpapi"
)

// gatewayTimeout is well inside Prometheus's default for a scrape, 10 seconds.
const gatewayTimeout = 3 * time.Second

// gateways asks every gateway for its figures. Gateways face other networks, so
// they have no port for clients, and a store speaks for them.
func (out sink) gateways(s *httpapi.Server) {
	layout := s.Board.State().Map(s.Identity.Network)
	if layout == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), gatewayTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, g := range layout.Gateways {
		asking.Go(func() {
			stats, err := gateway.Report.Call(ctx, rpc.At(s.Store.Transport, g.Name, g.Address), struct{}{})
			out := out.with("gateway", g.Name)
			if out.put("gateway_up", "1 if the gateway answered this store.", truth(err == nil)); err == nil {
				out.gateway(stats)
				out.alarms(alarm.Gather(ctx, s.Store.Transport, map[string]string{g.Name: g.Address}))
			}
		})
	}
	asking.Wait()
}

func (out sink) gateway(stats gateway.Stats) {
	out.put("gateway_treaty_version", "Version of the treaty that the gateway enforces.", float64(stats.TreatyVersion))
	for _, p := range stats.Partners {
		out := out.with("partner", p.Network)
		out.put("gateway_link_up", "1 while the gateway has a link to the partner.", truth(p.State == route.Up))
		out.put("gateway_link_ups_total", "Times that a link came up.", float64(p.LinkUps))
		out.put("gateway_sent_bytes_total", "Bytes sent to the partner, TLS included.", float64(p.SentBytes))
		out.put("gateway_received_bytes_total", "Bytes received from the partner, TLS included.", float64(p.ReceivedBytes))
		out.put("gateway_calls_in_total", "Calls from the partner.", float64(p.CallsIn))
		out.put("gateway_calls_out_total", "Calls to the partner.", float64(p.CallsOut))
	}
}
