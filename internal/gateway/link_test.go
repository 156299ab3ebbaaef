package gateway

import (
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"entente/internal/host"
	"entente/internal/memnet"
	"entente/internal/route"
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
