package gateway

import (
	"testing"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/testkit/memnet"
)

func TestAGatewayTellsANearPartnerFromAFarOne(t *testing.T) {
	for link, want := range map[memnet.Path]bool{near: true, satellite: false} {
		withPair(t, link, nil, func(p pair) {
			p.becomes(5*time.Second, route.Up)
			time.Sleep(2 * time.Second)
			for _, s := range p.sides() {
				gateway := s.routes.Gateways(s.partner.name)[0]
				if got := s.routes.Near(p.Context(), gateway, s.partner.name, 450*time.Millisecond); got != want {
					p.Errorf("over %+v, %s finds its partner near: %t", link, s.name, got)
				}
			}
		})
	}
}
