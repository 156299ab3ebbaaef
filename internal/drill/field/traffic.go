package field

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"entente/client"
	"entente/internal/drill/check"
	"entente/internal/drill/histogram"
	"entente/internal/host"
)

// Rates are what one swarm offers its network, each second.
type Rates struct {
	Writes, Reads float64
	Round         int // tells this spell of traffic from earlier ones
}

// Again returns the same rates for a second spell in the same round.
func (r Rates) Again() Rates {
	r.Round += 1000
	return r
}

// Latencies are of calls of one kind, in microseconds from when each should have begun.
type Latencies struct {
	histogram.Histogram
	Errors     int64 // calls that failed although the client failed over
	FirstError string
}

// Merge adds more calls.
func (l *Latencies) Merge(m Latencies) {
	l.Histogram.Merge(m.Histogram)
	l.Errors, l.FirstError = l.Errors+m.Errors, cmp.Or(l.FirstError, m.FirstError)
}

// A Service is how a network served traffic.
type Service struct{ Writes, Reads Latencies }

// Traffic is an open-loop load: each call starts on time, however slow the others are.
type Traffic struct {
	stop  context.CancelFunc
	calls errgroup.Group

	mu      sync.Mutex
	service Service
}

// maxPending keeps a stalled network from costing the swarm all its sockets.
// Calls then start late, which their latency shows.
const maxPending = 4000

// StartTraffic starts writes of one report each, and reads of one fact each.
func (s *Swarm) StartTraffic(ctx context.Context, r Rates) (*Traffic, error) {
	const writesEach = 25
	label := fmt.Sprintf("%d.%d", r.Round, s.share.Index)
	lives, err := NewLive(ctx, s.world, s.share.Network, s.clock, label, int(r.Writes/writesEach)+2)
	if err != nil {
		return nil, err
	}
	t := new(Traffic)
	t.calls.SetLimit(maxPending)
	var offering context.Context
	offering, t.stop = context.WithCancel(ctx)
	seed := 2 * ((r.Round*len(s.world.Networks)+s.share.Network)*s.share.Count + s.share.Index)
	t.offer(offering, r.Writes, Aftermath(s.network.Storm, seed), func(i int, o client.Observation, due time.Time) func() error {
		live := lives[i%len(lives)]
		batch := live.Observe(o)
		return func() error {
			hiccup, err := live.Send(ctx, batch)
			if t.count(&t.service.Writes, due, hiccup); err == nil {
				s.mu.Lock()
				defer s.mu.Unlock()
				live.Count(batch, s.told)
			}
			return err
		}
	})
	t.offer(offering, r.Reads, Aftermath(s.network.Storm, seed+1), func(_ int, o client.Observation, due time.Time) func() error {
		return func() error {
			_, err := s.operator.Fact(ctx, o.Thing, o.Attribute)
			if client.NotFound(err) {
				err = nil
			}
			t.count(&t.service.Reads, due, err)
			return nil
		}
	})
	return t, nil
}

func (t *Traffic) offer(ctx context.Context, rate float64, reports iter.Seq[client.Observation],
	prepare func(i int, o client.Observation, due time.Time) func() error) {
	if rate <= 0 {
		return
	}
	t.calls.Go(func() error {
		start, i := time.Now(), 0
		for o := range reports {
			due := start.Add(time.Duration(float64(i) / rate * float64(time.Second)))
			if !host.Sleep(ctx, time.Until(due)) || ctx.Err() != nil {
				break
			}
			t.calls.Go(prepare(i, o, due))
			i++
		}
		return nil
	})
}

func (t *Traffic) count(l *Latencies, due time.Time, err error) {
	took := time.Since(due)
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.Add(took.Microseconds()); err != nil {
		l.Errors, l.FirstError = l.Errors+1, cmp.Or(l.FirstError, err.Error())
	}
}

// Reset forgets the calls that have ended so far.
func (t *Traffic) Reset() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.service = Service{}
}

// Stop starts no more calls, and waits until every write is saved.
func (t *Traffic) Stop() (Service, error) {
	t.stop()
	err := t.calls.Wait()
	return t.service, err
}

// Burst saves n observations in large batches, as fast as the network takes
// them, and returns how long that took. It makes them beforehand.
func (s *Swarm) Burst(ctx context.Context, n int) (time.Duration, error) {
	const senders, batchSize = 32, 5000
	lives, err := NewLive(ctx, s.world, s.share.Network, s.clock, fmt.Sprint("burst.", s.share.Index), senders)
	if err != nil {
		return 0, err
	}
	reports := make([]client.Observation, 0, n)
	for o := range Aftermath(s.network.Storm, -1-s.share.Index) {
		if reports = append(reports, o); len(reports) >= n {
			break
		}
	}
	var batches [senders][]*client.Batch
	var all errgroup.Group
	start := time.Now()
	for i, live := range lives {
		all.Go(func() error {
			for from := i * batchSize; from < n; from += senders * batchSize {
				batch := live.Observe(reports[from:min(n, from+batchSize)]...)
				if _, err := live.Send(ctx, batch); err != nil {
					return err
				}
				batches[i] = append(batches[i], batch)
			}
			return nil
		})
	}
	err = all.Wait()
	took, told := time.Since(start), check.Tally{}
	for i, live := range lives {
		for _, batch := range batches[i] {
			live.Count(batch, told)
		}
	}
	s.tell(told)
	return took, err
}
