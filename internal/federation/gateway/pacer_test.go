package gateway

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/memnet"
)

// A bottleneck is a link with one endless queue.
type bottleneck struct {
	rate          float64 // bytes a second
	delay, jitter time.Duration
	loss          float64 // of soundings, which are sent again and hold up the next
}

// saturate sends a paced backlog for two minutes, over a link that may change. It
// returns, for the second minute, the share of the link used and its longest queue.
func saturate(seed uint64, link func(passed time.Duration) bottleneck) (share float64, longest time.Duration) {
	return saturateFor(time.Minute, seed, link)
}

// saturateFor is saturate with halves of any length.
func saturateFor(half time.Duration, seed uint64, link func(passed time.Duration) bottleneck) (share float64, longest time.Duration) {
	type arrival struct {
		at    time.Duration
		bytes int64 // so far
	}
	start, random := time.Now(), rand.New(rand.NewPCG(seed, 1))
	var sound atomic.Bool
	p := &pacer{sound: func() { sound.Store(true) }}
	p.hear(echo{Heard: link(0).delay}, 2*link(0).delay)
	var mu sync.Mutex
	arrivals := []arrival{{}}
	ctx, stop := context.WithTimeout(context.Background(), 2*half)
	defer stop()
	var answer sync.WaitGroup
	answer.Go(func() {
		for n := p.piece(); p.await(ctx, 0, n) == nil; n = p.piece() {
			mu.Lock()
			now, last := time.Since(start), arrivals[len(arrivals)-1]
			free := max(last.at, now) + time.Duration(float64(n)/link(now).rate*float64(time.Second))
			arrivals = append(arrivals, arrival{free, last.bytes + int64(n)})
			mu.Unlock()
			p.wrote()
			time.Sleep(free - now - 3*time.Second) // TCP itself would hold back a backlog that the pacer does not
		}
	})
	through := func(at time.Duration) int64 {
		return arrivals[sort.Search(len(arrivals), func(i int) bool { return arrivals[i].at > at })-1].bytes
	}
	var echoes []echo
	var capacity float64
	for now := time.Duration(0); ctx.Err() == nil; now = time.Since(start) {
		mu.Lock()
		b, free := link(now), max(arrivals[len(arrivals)-1].at, now)
		if sound.Swap(false) {
			e := p.sounding(now)
			if e.Heard = free + b.delay + time.Duration(random.Float64()*float64(b.jitter)); random.Float64() < b.loss {
				e.Heard += 3 * b.delay
			}
			if len(echoes) > 0 {
				e.Heard = max(e.Heard, echoes[len(echoes)-1].Heard)
			}
			echoes = append(echoes, e)
		}
		for ; len(echoes) > 0 && echoes[0].Heard+b.delay <= now; echoes = echoes[1:] {
			echoes[0].Received = through(echoes[0].Heard - b.delay)
			p.hear(echoes[0], now)
		}
		if mu.Unlock(); now >= half {
			capacity, longest = capacity+b.rate/1000, max(longest, free-now)
		}
		time.Sleep(time.Millisecond)
	}
	answer.Wait()
	return float64(through(2*half)-through(half)) / capacity, longest
}

func TestPacerFillsALinkButNotItsQueue(t *testing.T) {
	const ms = time.Millisecond
	satellite := bottleneck{rate: 625e3, delay: 300 * ms}
	for name, c := range map[string]struct{ first, then bottleneck }{
		"a satellite":       {satellite, satellite},
		"a fast satellite":  {bottleneck{12e6, 300 * ms, 0, 0}, bottleneck{12e6, 300 * ms, 0, 0}},
		"a near link":       {bottleneck{2e6, 45 * ms, 0, 0}, bottleneck{2e6, 45 * ms, 0, 0}},
		"jitter":            {bottleneck{625e3, 300 * ms, 200 * ms, 0}, bottleneck{625e3, 300 * ms, 200 * ms, 0}},
		"slight jitter":     {bottleneck{625e3, 300 * ms, 45 * ms, 0}, bottleneck{625e3, 300 * ms, 45 * ms, 0}},
		"jitter, more room": {bottleneck{400e3, 300 * ms, 80 * ms, 0}, bottleneck{625e3, 300 * ms, 80 * ms, 0}},
		"the rate falls":    {satellite, bottleneck{400e3, 300 * ms, 0, 0}},
		"the rate rises":    {satellite, bottleneck{5e6, 300 * ms, 0, 0}},
		"a longer route":    {satellite, bottleneck{625e3, 700 * ms, 0, 0}},
	} {
		for seed := uint64(1); seed <= 2; seed++ {
			synctest.Test(t, func(t *testing.T) {
				share, queue := saturate(seed, func(passed time.Duration) bottleneck {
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
}

// Two or three soundings in a row are now and then late by chance. A start that believed them would take a minute to recover.
func TestJitterDoesNotEndAStartEarly(t *testing.T) {
	for seed := uint64(1); seed <= 30; seed++ {
		synctest.Test(t, func(t *testing.T) {
			share, _ := saturateFor(10*time.Second, seed, func(time.Duration) bottleneck {
				return bottleneck{rate: 625e3, delay: 300 * time.Millisecond, jitter: 20 * time.Millisecond}
			})
			if share < 0.9 {
				t.Errorf("seed %d: %.0f%% of the link", seed, 100*share)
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

// A dish's queue may hold no more, and whatever overflows it costs a new report a round trip.
func TestPacerKeepsWithinAQueueOf50ms(t *testing.T) {
	for _, loss := range []float64{0, 0.02} {
		synctest.Test(t, func(t *testing.T) {
			share, queue := saturate(1, func(time.Duration) bottleneck {
				return bottleneck{rate: 625e3, delay: 300 * time.Millisecond, loss: loss}
			})
			if t.Logf("%.0f%% of the link, a queue of up to %s", 100*share, queue); share < 0.95 || loss == 0 && queue > 50*time.Millisecond {
				t.Errorf("with a share of %v of its soundings lost, the link is underused or its queue is long", loss)
			}
		})
	}
}

func TestAPressingAnswerGoesFirstAndOthersShareWhatIsLeft(t *testing.T) {
	const rate, size = 625_000, 4 << 20
	withPair(t, memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: rate}, nil, func(p pair) {
		p.becomes(10*time.Second, "up")
		fetch := func(call rpc.Stream[int], size int) time.Duration {
			start := time.Now()
			stream := must(call.Open(p.Context(), p.a.across(), size))
			defer stream.Close()
			if _, err := io.CopyN(io.Discard, stream, int64(size)); err != nil {
				p.Error(err)
			}
			return time.Since(start)
		}
		var took [12]time.Duration
		var fetches sync.WaitGroup
		for i := range took {
			fetches.Go(func() { took[i] = fetch(backlog, size) })
		}
		time.Sleep(10 * time.Second)
		if short := fetch(backlog, 32<<10); short > 3*time.Second {
			p.Errorf("a short answer took %s", short)
		}
		if pressing := fetch(urgent, 4*rate); pressing > 7*time.Second {
			p.Errorf("an urgent answer that needs 4 s of the link took %s", pressing)
		}
		if fetches.Wait(); slices.Min(took[:]) < slices.Max(took[:])*9/10 {
			p.Errorf("like answers took %s", took)
		}
	})
}

func TestABacklogLeavesRoomForHeartbeatsOnATrickle(t *testing.T) {
	withPair(t, trickle, nil, func(p pair) {
		p.becomes(20*time.Second, "up")
		time.Sleep(15 * time.Second) // for the pool
		ctx, stop := context.WithCancel(p.Context())
		var fetches sync.WaitGroup
		for _, s := range slices.Repeat(p.sides(), 6) {
			fetches.Go(func() {
				if stream, err := urgent.Open(ctx, s.across(), 1<<20); err == nil {
					_, _ = io.Copy(io.Discard, stream) // until stop
					stream.Close()
				}
			})
		}
		time.Sleep(30 * time.Second)
		start, before := time.Now(), p.a.stats().ReceivedBytes
		for range 20 {
			asked := time.Now()
			if _, err := who.Call(ctx, p.a.across(), nil); err != nil || time.Since(asked) > silentChecks*time.Second {
				p.Errorf("a call took %s, error %v", time.Since(asked), err)
			}
		}
		share := float64(p.a.stats().ReceivedBytes-before) / float64(trickle.BytesPerSecond) / time.Since(start).Seconds()
		if p.Logf("%.0f%% of the link, and a call in %s", 100*share, time.Since(start)/20); share < 0.8 || p.a.stats().LinkUps != 1 {
			p.Errorf("%+v", p.a.stats())
		}
		stop()
		fetches.Wait()
	})
}

func TestALateFirstEchoDoesNotSlowANearLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, start := &pacer{sound: func() {}}, time.Now()
		p.hear(echo{}, time.Second)
		for i := range 1000 {
			if err := p.await(t.Context(), 0, p.piece()); err != nil {
				t.Fatal(err)
			}
			if i == 0 {
				p.hear(p.sounding(time.Second), time.Second+10*time.Millisecond)
			}
		}
		if took := time.Since(start); took > 100*time.Millisecond {
			t.Errorf("it was paced, and took %s", took)
		}
	})
}
