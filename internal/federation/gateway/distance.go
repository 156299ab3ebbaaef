package gateway

import (
	"context"
	"time"
)

// roundTrip answers route.RoundTrip.
func (g *Gateway) roundTrip(_ context.Context, partner string) (least time.Duration, _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if p := g.partners[partner]; p != nil {
		for _, l := range p.links {
			l.pacer.mu.Lock()
			if trip := l.pacer.roundTrip; trip > 0 && (least == 0 || trip < least) {
				least = trip
			}
			l.pacer.mu.Unlock()
		}
	}
	return least, nil
}
