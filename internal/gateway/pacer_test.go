package gateway

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"entente/internal/memnet"
)

// A bottleneck is a link with one endless queue.
type bottleneck struct {
	rate          float64 // bytes a second
	delay, jitter time.Duration
}

// saturate sends a paced backlog for two minutes, over a link that may change. It
// returns, for the second minute, the share of the link used and its longest queue.
func saturate(link func(passed time.Duration) bottleneck) (share float64, longest time.Duration) {
	const tick, half = time.Millisecond, time.Minute
	p, start, random := newPacer(), time.Now(), rand.New(rand.NewPCG(1, 1))
	p.hear(echo{}, 2*link(0).delay)
	var echoes []echo
	var sent int64
	var free, next time.Duration // when the queue will be empty, and when the next piece may go
	var capacity, before float64
	for now := time.Duration(0); now < 2*half; now = time.Since(start) {
		b := link(now)
		// TCP itself would hold back a backlog that the pacer does not.
		for next <= now && free-now < 3*time.Second {
			wait, sound := p.book(chunk)
			if free = max(free, now); sound {
				heard := free + b.delay + time.Duration(random.Float64()*float64(b.jitter))
				if len(echoes) > 0 {
					heard = max(heard, echoes[len(echoes)-1].Heard)
				}
				echoes = append(echoes, echo{Sent: now, Heard: heard, Received: sent})
			}
			sent, free, next = sent+chunk, free+time.Duration(chunk/b.rate*float64(time.Second)), now+wait
		}
		for ; len(echoes) > 0 && echoes[0].Heard+b.delay <= now; echoes = echoes[1:] {
			p.hear(echoes[0], now)
		}
		if time.Sleep(tick); now < half {
			before = float64(sent)
		} else {
			capacity, longest = capacity+b.rate*tick.Seconds(), max(longest, free-now)
		}
	}
	return (float64(sent) - before) / capacity, longest
}

func TestPacerFillsALinkButNotItsQueue(t *testing.T) {
	const ms = time.Millisecond
	satellite := bottleneck{rate: 625e3, delay: 300 * ms}
	for name, c := range map[string]struct{ first, then bottleneck }{
		"a satellite":       {satellite, satellite},
		"a fast satellite":  {bottleneck{12e6, 300 * ms, 0}, bottleneck{12e6, 300 * ms, 0}},
		"a near link":       {bottleneck{2e6, 45 * ms, 0}, bottleneck{2e6, 45 * ms, 0}},
		"jitter":            {bottleneck{625e3, 300 * ms, 200 * ms}, bottleneck{625e3, 300 * ms, 200 * ms}},
		"slight jitter":     {bottleneck{625e3, 300 * ms, 45 * ms}, bottleneck{625e3, 300 * ms, 45 * ms}},
		"jitter, more room": {bottleneck{400e3, 300 * ms, 80 * ms}, bottleneck{625e3, 300 * ms, 80 * ms}},
		"the rate falls":    {satellite, bottleneck{400e3, 300 * ms, 0}},
		"the rate rises":    {satellite, bottleneck{5e6, 300 * ms, 0}},
		"a longer route":    {satellite, bottleneck{625e3, 700 * ms, 0}},
	} {
		synctest.Test(t, func(t *testing.T) {
			share, queue := saturate(func(passed time.Duration) bottleneck {
				if passed < 20*time.Second {
					return c.first
				}
				return c.then
			})
			if t.Logf("%s: %.0f%% of the link, a queue of up to %s", name, 100*share, queue); share < 0.9 || queue > 500*ms {
				t.Errorf("%s: the link is underused, or its queue is long", name)
			}
		})
	}
}

func TestCallsPassABacklogOnALinkWithOneQueue(t *testing.T) {
	const rate = 625_000
	withPair(t, memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: rate}, nil, func(p pair) {
		p.becomes(10*time.Second, "up")
		ctx, stop := context.WithCancel(p.Context())
		var fetches sync.WaitGroup
		for _, s := range p.sides() {
			stream := must(backlog.Open(ctx, s.across(), 50*rate))
			fetches.Go(func() {
				defer stream.Close()
				_, _ = io.Copy(io.Discard, stream) // until stop
			})
		}
		time.Sleep(15 * time.Second)
		start, before := time.Now(), p.a.stats().ReceivedBytes
		for range 20 {
			asked := time.Now()
			if _, err := who.Call(ctx, p.a.across(), nil); err != nil || time.Since(asked) > 1500*time.Millisecond {
				p.Errorf("a call took %s, error %v", time.Since(asked), err)
			}
		}
		if share := float64(p.a.stats().ReceivedBytes-before) / rate / time.Since(start).Seconds(); share < 0.9 {
			p.Errorf("the backlog had %.0f%% of the link", 100*share)
		}
		stop()
		fetches.Wait()
	})
}

func TestOldestAnswersOfABacklogGoFirstOnALongLink(t *testing.T) {
	const size = 4 << 20
	withPair(t, memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 625_000}, nil, func(p pair) {
		p.becomes(10*time.Second, "up")
		fetch := func(size int) time.Duration {
			start := time.Now()
			stream := must(backlog.Open(p.Context(), p.a.across(), size))
			defer stream.Close()
			if _, err := io.CopyN(io.Discard, stream, int64(size)); err != nil {
				p.Error(err)
			}
			return time.Since(start)
		}
		var took [3 * abreast]time.Duration
		var fetches sync.WaitGroup
		for i := range took {
			fetches.Go(func() { took[i] = fetch(size) })
		}
		time.Sleep(10 * time.Second)
		if short := fetch(headStart / 2); short > 3*time.Second {
			p.Errorf("a short answer took %s", short)
		}
		if fetches.Wait(); slices.Min(took[:]) > slices.Max(took[:])/2 {
			p.Errorf("the answers shared the link, and took %s", took)
		}
	})
}
