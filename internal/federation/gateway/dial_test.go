package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/memnet"
)

// The name's other addresses drop packets, refuse, or take a connection and say nothing, and its name server shuffles them.
func TestALinkComesUpThroughTheOneLiveAddressOfAName(t *testing.T) {
	for i, path := range []memnet.Path{near, {Delay: 300 * time.Millisecond}} {
		for live := range 4 {
			t.Run(fmt.Sprint("path ", i, ", address ", live), func(t *testing.T) {
				addresses := slices.Insert([]string{"silent", "nowhere:2", "b-hung:2"}, live, "b-gateway:2")
				withPair(t, path, func(p pair) {
					hung := p.net.Start("b-hung", rpc.Peer{})
					hung.Listen()
					context.AfterFunc(p.Context(), hung.Kill)
					p.a.gateway.Targets = []Target{{"b", "border:2"}}
					p.a.gateway.Resolve = func(context.Context, string) (names []string, _ error) {
						for _, i := range rand.Perm(len(addresses)) {
							names = append(names, fmt.Sprint(i))
						}
						return names, nil
					}
					p.a.gateway.Dial = func(ctx context.Context, name string) (net.Conn, error) {
						if address := addresses[name[0]-'0']; address != "silent" {
							return p.a.gatewayHost.Dial(ctx, address)
						}
						<-ctx.Done()
						return nil, ctx.Err()
					}
				}, func(p pair) {
					p.becomes(4*afterSilence+10*path.Delay, route.Up)
					var broken []func() bool
					for range 3 * p.a.gateway.Pool { // so that more connections are dialled
						broken = append(broken, p.hold(p.a), p.hold(p.b))
					}
					time.Sleep(time.Minute)
					if s := p.a.stats(); s.LinkUps != 1 || s.Links[0].Address != "border:2" || slices.ContainsFunc(broken, func(is func() bool) bool { return is() }) {
						p.Errorf("a call has broken, or the link has not stayed up: %+v", s)
					}
				})
			})
		}
	}
}
