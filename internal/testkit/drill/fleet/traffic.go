package fleet

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/histogram"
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
	NotFound   int64 // reads of a fact that has no report, which cost a store little
	FirstError string
}

// Merge adds more calls.
func (l *Latencies) Merge(m Latencies) {
	l.Histogram.Merge(m.Histogram)
	l.Errors, l.NotFound, l.FirstError = l.Errors+m.Errors, l.NotFound+m.NotFound, cmp.Or(l.FirstError, m.FirstError)
}

// A Service is how a network served traffic.
type Service struct{ Writes, Reads Latencies }

// Traffic is an open-loop load: each report or read is made on time, however slow the others are.
type Traffic struct {
	stop  context.CancelFunc
	calls errgroup.Group

	mu      sync.Mutex
	service Service
}

// maxWaiting bounds the reads under way and each source's outbox, so that a stalled
// network cannot cost the swarm all its sockets. Calls then start late, which their latency shows.
const maxWaiting = 1000

// StartTraffic starts writes of one report each, and reads of one fact each.
func (s *Swarm) StartTraffic(ctx context.Context, r Rates) (*Traffic, error) {
	const writesEach = 5
	label := fmt.Sprintf("%d.%d", r.Round, s.share.Index)
	lives, err := NewLive(ctx, s.world, s.share.Network, s.clock, label, int(r.Writes/writesEach)+2)
	if err != nil {
		return nil, err
	}
	t := new(Traffic)
	var offering context.Context
	offering, t.stop = context.WithCancel(ctx)
	seed := 2 * ((r.Round*len(s.world.Networks)+s.share.Network)*s.share.Count + s.share.Index)
	outboxes := make([]chan write, len(lives))
	for i, live := range lives {
		outboxes[i] = make(chan write, maxWaiting)
		t.calls.Go(func() error { return s.sendInOrder(ctx, t, live, outboxes[i]) })
	}
	t.calls.Go(func() error {
		pace(offering, r.Writes, Aftermath(s.network.Storm, seed), func(i int, o client.Observation, due time.Time) {
			outboxes[i%len(lives)] <- write{lives[i%len(lives)].Observe(o), due}
		})
		for _, outbox := range outboxes {
			close(outbox)
		}
		return nil
	})
	t.calls.Go(func() error { return s.read(ctx, offering, t, r.Reads, seed+1) })
	return t, nil
}

// A write is one report, and when it was due to be made.
type write struct {
	batch *client.Batch
	due   time.Time
}

// sendInOrder makes one call at a time, as a device does. Reports made during a
// call go together in the next, and the wait is part of their latency.
func (s *Swarm) sendInOrder(ctx context.Context, t *Traffic, live *Live, outbox <-chan write) (failure error) {
	defer live.Close()
	for first := range outbox {
		batch, dues := first.batch, []time.Time{first.due}
		for range len(outbox) {
			next := <-outbox
			batch.Observations, dues = append(batch.Observations, next.batch.Observations...), append(dues, next.due)
		}
		if failure != nil {
			continue // the outbox must still be emptied
		}
		var hiccup error
		hiccup, failure = live.Send(ctx, batch)
		for _, due := range dues {
			t.count(&t.service.Writes, due, hiccup)
		}
		s.mu.Lock()
		live.Count(batch, s.told)
		s.mu.Unlock()
	}
	return failure
}

func (s *Swarm) read(ctx, offering context.Context, t *Traffic, rate float64, seed int) error {
	// Each client favours one store, so it takes many to spread the reads.
	readers := make([]*client.Client, 64)
	for i := range readers {
		readers[i] = s.operator.As(s.network.Access.Token)
		defer readers[i].Close()
	}
	var reads errgroup.Group
	reads.SetLimit(maxWaiting)
	pace(offering, rate, Aftermath(s.network.Storm, seed), func(i int, o client.Observation, due time.Time) {
		reads.Go(func() error {
			_, err := readers[i%len(readers)].Fact(ctx, o.Thing, o.Attribute)
			t.count(&t.service.Reads, due, err)
			return nil
		})
	})
	return reads.Wait()
}

// pace hands on reports at a steady rate, until ctx ends.
func pace(ctx context.Context, rate float64, reports iter.Seq[client.Observation], take func(i int, o client.Observation, due time.Time)) {
	if rate <= 0 {
		return
	}
	start, i := time.Now(), 0
	for o := range reports {
		due := start.Add(time.Duration(float64(i) / rate * float64(time.Second)))
		if !host.Sleep(ctx, time.Until(due)) || ctx.Err() != nil {
			return
		}
		take(i, o, due)
		i++
	}
}

func (t *Traffic) count(l *Latencies, due time.Time, err error) {
	took := time.Since(due)
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.Add(took.Microseconds()); l == &t.service.Reads && client.NotFound(err) {
		l.NotFound++
	} else if err != nil {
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
