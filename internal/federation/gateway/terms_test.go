package gateway

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

func TestDiagnosis(t *testing.T) {
	otherKey := func(name string) trust.Anchor { return must(trust.NewRoot(name)).Anchor() }
	for name, c := range map[string]struct {
		prepare func(p pair)
		want    Kind
		detail  string
	}{
		"no route":            {func(p pair) { p.cut(memnet.Silent) }, NoRoute, "no answer"},
		"nothing listens":     {func(p pair) { p.b.gateway.Listener.Close() }, Refused, "nothing listens"},
		"we pin another key":  {func(p pair) { p.a.pinned = otherKey("b") }, WrongKey, "the other end's key"},
		"they pin another":    {func(p pair) { p.b.pinned = otherKey("a") }, WrongKey, "does not accept this gateway's key"},
		"not in our treaty":   {func(p pair) { p.a.gateway.SetTerms(Terms{}) }, NotInTreaty, "in force here"},
		"not in their treaty": {func(p pair) { p.b.gateway.SetTerms(Terms{}) }, NotInTreaty, "at the partner"},
		"we paused":           {func(p pair) { p.a.admit(Admission{Paused: true}) }, Paused, "this network's"},
		"they paused":         {func(p pair) { p.b.admit(Admission{Paused: true}) }, Paused, "the partner's"},
		"a namesake answers": {func(p pair) {
			p.b.gateway.Certificate = certificateOf(must(trust.NewRoot("b")), "b-gateway")
		}, WrongKey, "the other end's key"},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, near, c.prepare, func(p pair) {
				time.Sleep(5500 * time.Millisecond)
				if got := p.a.stats().Links[0].Trouble; got.Kind != c.want || !strings.Contains(got.Detail, c.detail) {
					p.Errorf("got %q, want %s: ...%s...", got, c.want, c.detail)
				}
				for _, s := range p.sides() {
					if _, err := who.Call(p.Context(), s.across(), nil); err == nil {
						p.Errorf("a call from %s went through", s.name)
					}
				}
			})
		})
	}
}

func TestPauseEndsCallsAndResumeIsImmediate(t *testing.T) {
	withPair(t, near, nil, func(p pair) {
		for _, s := range p.sides() {
			p.becomes(50*time.Millisecond, route.Up)
			a, b := p.hold(p.a), p.hold(p.b)
			s.admit(Admission{Paused: true})
			p.becomes(50*time.Millisecond, route.Paused)
			p.within(50*time.Millisecond, "streams end", func() bool { return a() && b() })
			time.Sleep(time.Minute)
			s.admit(Admission{})
		}
		p.becomes(50*time.Millisecond, route.Up)
	})
}

func TestLeavingTheTreatyEndsTheLink(t *testing.T) {
	withPair(t, near, nil, func(p pair) {
		p.becomes(time.Second, route.Up)
		broken := p.hold(p.a)
		p.b.gateway.SetTerms(Terms{TreatyVersion: 2})
		p.within(50*time.Millisecond, "the stream ends", broken)
		p.becomes(50*time.Millisecond, route.Down)
		time.Sleep(time.Minute)
		p.b.admit(Admission{})
		p.becomes(2*time.Second, route.Up)
	})
}

func TestRateCapHoldsBothWays(t *testing.T) {
	withPair(t, near, func(p pair) { p.b.admit(Admission{BytesPerSecond: 100_000}) }, func(p pair) {
		p.becomes(time.Second, route.Up)
		for _, s := range p.sides() {
			start := time.Now()
			stream := must(pour.Open(p.Context(), s.across(), 1_000_000))
			must(io.CopyN(io.Discard, stream, 1_000_000))
			stream.Close()
			if took := time.Since(start); took < 9500*time.Millisecond || took > 10500*time.Millisecond {
				p.Errorf("%s read ten seconds' worth in %s", s.name, took)
			}
		}
	})
}

// The calls here skip the sender's own gateway, whose checks a partner need not run.
func TestPartnerCannotChooseItsNameOrPathOrSize(t *testing.T) {
	withPair(t, near, nil, func(p pair) {
		p.becomes(time.Second, route.Up)
		l, _, err := p.a.gateway.pick("b")
		if err != nil {
			p.Fatal(err)
		}
		post := func(path, body string) (int, string) {
			r := must(http.NewRequestWithContext(p.Context(), http.MethodPost, "http://l"+path, strings.NewReader(body)))
			r.Header.Set(route.CallerHeader, "")
			r.Header.Set("Connection", route.CallerHeader)
			resp, err := l.transport.RoundTrip(r)
			if err != nil {
				return 0, err.Error()
			}
			defer resp.Body.Close()
			return resp.StatusCode, string(must(io.ReadAll(resp.Body)))
		}
		const emptyBytes, textA = "\x40", "\x61a" // in CBOR
		if status, got := post("/*/2/test/who", emptyBytes); status != http.StatusOK || got[1:] != textA[1:] {
			p.Errorf("the store saw the caller %q (status %d)", got, status)
		}
		for _, path := range []string{
			"/2/watch", "/2/links", "/to/a/a-store/2/test/who", "/b-gateway/2/links", "/b-store:1/2/test/who",
			"/b-store/2/%2e%2e/2/test/who", "/b-store/2/test/who%3fx", "/b-store/debug/pprof/",
		} {
			if status, got := post(path, emptyBytes); status == http.StatusOK {
				p.Errorf("%s was answered with %q", path, got)
			}
		}
		before := p.net.Bytes("b-gateway", "b-store")
		if status, _ := post("/b-store/2/test/who", strings.Repeat("x", MaxRequest+1)); status == http.StatusOK ||
			p.net.Bytes("b-gateway", "b-store") > before+100 {
			p.Error("a request over the limit reached the store")
		}
		if _, err := who.Call(p.Context(), p.a.across(), make([]byte, MaxRequest)); !errors.Is(err, rpc.ErrRefused) {
			p.Errorf("a store's own large request gave %v", err)
		}
	})
}

// A store takes a long silence in a stream for a stall, and starts again.
func TestSlowStreamsNeverFallSilent(t *testing.T) {
	for name, c := range map[string]struct {
		link    memnet.Path
		cap     int64
		streams int
	}{"capped": {near, trickle.BytesPerSecond, 6}, "slow": {memnet.Path{BytesPerSecond: 2000}, 0, 1}} {
		t.Run(name, func(t *testing.T) {
			withPair(t, c.link, func(p pair) {
				p.a.gateway.Pool, p.b.gateway.Pool = 3, 3
				p.b.admit(Admission{BytesPerSecond: c.cap})
			}, func(p pair) {
				time.Sleep(10 * time.Second)
				var wg sync.WaitGroup
				defer wg.Wait()
				for range c.streams {
					wg.Go(func() {
						stream := must(pour.Open(p.Context(), p.a.across(), 100_000))
						defer stream.Close()
						for range 100 {
							start := time.Now()
							if must(io.CopyN(io.Discard, stream, 1000)); time.Since(start) > 10*time.Second {
								p.Errorf("no byte for %s", time.Since(start))
								return
							}
						}
					})
				}
			})
		})
	}
}
