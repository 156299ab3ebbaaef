package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/socket"
	"example.org/entente/internal/testkit/memnet"
)

// All times in these tests are simulated.
var (
	near      = memnet.Path{Delay: time.Millisecond}
	satellite = memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 5e6 / 8}
	trickle   = memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 50e3 / 8}
)

func TestFirstCallsFindThePoolOpen(t *testing.T) {
	withPair(t, satellite, nil, func(p pair) {
		start := time.Now()
		var wg sync.WaitGroup
		for _, s := range p.sides() {
			for range 12 {
				wg.Go(func() {
					p.within(2*time.Second, "link up", func() bool { return s.routes.Link(s.partner.name) == route.Up })
					if got, err := who.Call(p.Context(), s.across(), nil); got != s.name {
						p.Errorf("a call from %s came from %q: %v", s.name, got, err)
					}
				})
			}
		}
		wg.Wait()
		trips := float64(time.Since(start)) / float64(600*time.Millisecond)
		p.Logf("24 answers after %.1f round trips and %d bytes", trips, p.linkBytes())
		if trips > 6 {
			p.Errorf("the first answers took %.1f round trips", trips)
		}
	})
}

func TestMoreCallsThanThePool(t *testing.T) {
	withPair(t, near, nil, func(p pair) {
		p.becomes(time.Second, route.Up)
		for _, s := range p.sides() {
			for range 100 {
				p.hold(s)
			}
		}
		if n := p.b.stats().Connections; n < 201 || n > 201+2*spares {
			p.Errorf("200 streams use %d connections", n)
		}
	})
}

func TestLinkReturnsAtOnceAfterALongCut(t *testing.T) {
	for name, c := range map[string]struct {
		cut   memnet.Cut
		limit time.Duration
	}{"refused": {memnet.Reset, 200 * time.Millisecond}, "silent": {memnet.Silent, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			withPair(t, near, nil, func(p pair) {
				for _, outage := range []time.Duration{10*time.Second + 3*time.Millisecond, time.Hour} {
					p.becomes(c.limit, route.Up)
					p.cut(c.cut)
					time.Sleep(outage)
					p.becomes(0, route.Down)
					p.cut(memnet.Whole)
				}
				p.becomes(c.limit, route.Up)
			})
		})
	}
}

func TestSilentDeathEndsCalls(t *testing.T) {
	for name, silent := range map[string][][2]string{
		"both ways":      {{"a-gateway", "b-gateway"}, {"b-gateway", "a-gateway"}},
		"from dialler":   {{"a-gateway", "b-gateway"}},
		"toward dialler": {{"b-gateway", "a-gateway"}},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, near, nil, func(p pair) {
				p.becomes(time.Second, route.Up)
				a, b := p.hold(p.a), p.hold(p.b)
				for _, way := range silent {
					p.net.Cut(way[0], way[1], memnet.Silent)
				}
				p.within(8*time.Second, "streams end", func() bool { return a() && b() })
				p.becomes(time.Second, route.Down)
			})
		})
	}
}

func TestBacklogDoesNotLookLikeDeath(t *testing.T) {
	for _, puller := range []int{0, 1} {
		withPair(t, trickle, nil, func(p pair) {
			p.becomes(10*time.Second, route.Up)
			// Heartbeats wait behind this for more than two minutes.
			const backlog = 1 << 20
			stream, err := pour.Open(p.Context(), p.sides()[puller].across(), backlog)
			if err != nil {
				p.Fatal(err)
			}
			defer stream.Close()
			if _, err := io.CopyN(io.Discard, stream, backlog); err != nil {
				p.Fatal(err)
			}
			if ups := p.a.stats().LinkUps; ups != 1 {
				p.Errorf("the link came up %d times", ups)
			}
		})
	}
}

func TestSlowFlappingLinkCarriesMostlyData(t *testing.T) {
	withPair(t, trickle, nil, func(p pair) {
		var got atomic.Int64
		go func() {
			for host.Sleep(p.Context(), 10*time.Millisecond) {
				if stream, err := pour.Open(p.Context(), p.a.across(), 1<<20); err == nil {
					n, _ := io.Copy(io.Discard, stream) // ends with each drop
					got.Add(n)
					stream.Close()
				}
			}
		}()
		const rounds = 5
		for range rounds {
			before := got.Load()
			time.Sleep(30 * time.Second)
			p.cut(memnet.Reset)
			time.Sleep(time.Second)
			p.cut(memnet.Whole)
			if got.Load() == before {
				p.Fatal("no progress in 30 seconds")
			}
		}
		share := float64(got.Load()) / float64(rounds*30*trickle.BytesPerSecond)
		p.Logf("%.0f%% of the link carried data", 100*share)
		if share < 0.5 {
			p.Fail()
		}
	})
}

func TestIdleLinkIsCheap(t *testing.T) {
	withPair(t, satellite, nil, func(p pair) {
		time.Sleep(10 * time.Second)
		before := p.linkBytes()
		time.Sleep(100 * time.Second)
		bits := (p.linkBytes() - before) * 8 / 100
		p.Logf("%d bit/s, both ways, above TCP", bits)
		if 3*bits > 600 || p.a.stats().LinkUps != 1 {
			p.Errorf("%+v", p.a.stats())
		}
		before = p.linkBytes()
		if _, err := who.Call(p.Context(), p.a.across(), nil); err != nil {
			p.Fatal(err)
		}
		p.Logf("one empty call costs %d bytes", p.linkBytes()-before)
	})
}

func TestDeadNodesEndCalls(t *testing.T) {
	for name, fault := range map[string]func(p pair){
		"home gateway killed": func(p pair) { p.a.gatewayHost.Kill() },
		"home gateway paused": func(p pair) { p.a.gatewayHost.Pause(true) },
		"far store killed":    func(p pair) { p.b.storeHost.Kill() },
		"far store paused":    func(p pair) { p.b.storeHost.Pause(true) },
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, near, nil, func(p pair) {
				p.becomes(time.Second, route.Up)
				broken := p.hold(p.a)
				fault(p)
				p.within(route.Patience+50*time.Millisecond, "the stream ends", broken)
				start := time.Now()
				if _, err := who.Call(p.Context(), p.a.across(), nil); err == nil || time.Since(start) > 10*time.Millisecond {
					p.Errorf("the next call took %s to give %v", time.Since(start), err)
				}
			})
		})
	}
}

func TestALinkThatLosesFullPacketsTriesSmallerOnes(t *testing.T) {
	for name, way := range map[string][2]string{"from dialler": {"a-gateway", "b-gateway"}, "toward dialler": {"b-gateway", "a-gateway"}} {
		for _, mtu := range []int{1300, 600} {
			for _, after := range []time.Duration{0, time.Hour} {
				t.Run(fmt.Sprint(name, mtu, after), func(t *testing.T) {
					withPair(t, near, nil, func(p pair) {
						time.Sleep(after)
						p.net.Set(way[0], way[1], memnet.Path{Delay: time.Millisecond, MTU: mtu})
						for _, s := range p.sides() {
							p.within(90*time.Second, "a large answer", func() bool { return p.pours(s, 10_000) })
						}
					})
				})
			}
		}
	}
}

// pours reports whether an answer of so many bytes comes within a few seconds.
func (p pair) pours(s *side, bytes int) bool {
	ctx, cancel := context.WithTimeout(p.Context(), 2*doubtAfter)
	defer cancel()
	stream, err := pour.Open(ctx, s.across(), bytes)
	if err == nil {
		defer stream.Close()
		_, err = io.CopyN(io.Discard, stream, int64(bytes))
	}
	return err == nil
}

func TestALinkThatOnlyHeartbeatsCrossIsDownAtBothEnds(t *testing.T) {
	withPair(t, near, func(p pair) {
		// No size of segment gets past a proxy.
		p.a.gateway.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return p.a.gatewayHost.Dial(socket.WithSegment(ctx, 0), address)
		}
		p.net.Set("b-gateway", "a-gateway", memnet.Path{Delay: time.Millisecond, MTU: 1399})
	}, func(p pair) {
		time.Sleep(time.Minute)
		for range 60 {
			time.Sleep(time.Second)
			for _, s := range p.sides() {
				if faults := s.routes.Faults(s.partner.name); s.routes.Link(s.partner.name) != route.Down || len(faults) != 1 || !strings.Contains(faults[0], "small packets") {
					p.Fatalf("%s has the link %s, with the faults %q", s.name, s.routes.Link(s.partner.name), faults)
				}
			}
		}
		p.net.Set("b-gateway", "a-gateway", near)
		p.becomes(time.Minute, route.Up)
	})
}

func TestAnotherReleaseIsRefusedAndNamed(t *testing.T) {
	old := func(g *Gateway) *tls.Config {
		config := g.tlsConfig()
		config.NextProtos = []string{"entente/1"}
		return config
	}
	// Its place is taken by a listener and a dialler of the old protocol.
	for _, gone := range []int{0, 1} {
		withPair(t, near, func(p pair) {
			s := p.sides()[gone]
			s.gateway.Targets, s.gateway.Listener = nil, nil
		}, func(p pair) {
			s, stays := p.sides()[gone], p.sides()[1-gone]
			refuse := func(secure *tls.Conn) {
				if err := secure.Handshake(); err == nil {
					p.Error("the handshake succeeded")
				}
			}
			if s == p.a {
				refuse(tls.Client(must(s.gatewayHost.Dial(p.Context(), "b-gateway:2")), old(s.gateway)))
			} else {
				listener := s.gatewayHost.Listen()
				go func() { // dials overlap, so every one needs its answer
					for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
						refuse(tls.Server(conn, old(s.gateway)))
					}
				}()
			}
			p.within(time.Second, "the store is told", func() bool {
				return strings.Contains(fmt.Sprint(stays.routes.Faults(s.name)), "until the older network is upgraded")
			})
		})
	}
}

func TestBulkFetchesWaitForUrgentOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u urgency
		waits := func(method string) (time.Duration, func()) {
			start := time.Now()
			done := u.admit(t.Context(), method)
			return time.Since(start), done
		}
		_, urgentDone := waits(route.UrgentCall)
		for _, method := range []string{route.BacklogCall, route.BacklogCall, route.LiveCall} {
			if took, _ := waits(method); took > 0 {
				t.Errorf("%s waited %s, and the link was not full", method, took)
			}
		}
		if took, _ := waits(route.BacklogCall); took != longestYield {
			t.Errorf("bulk waited %s for an urgent fetch that never ended", took)
		}
		time.AfterFunc(time.Second, urgentDone)
		if took, _ := waits(route.BacklogCall); took != time.Second {
			t.Errorf("bulk waited %s for an urgent fetch of a second", took)
		}
	})
}

func TestAnAbandonedAnswerDoesNotLookLikeDeath(t *testing.T) {
	for _, puller := range []int{0, 1} {
		withPair(t, trickle, nil, func(p pair) {
			time.Sleep(30 * time.Second)
			stream := must(pour.Open(p.Context(), p.sides()[puller].across(), 64<<10))
			must(io.CopyN(io.Discard, stream, 8<<10))
			stream.Close()
			if time.Sleep(30 * time.Second); p.a.stats().LinkUps != 1 {
				p.Errorf("the link came up %d times", p.a.stats().LinkUps)
			}
		})
	}
}
