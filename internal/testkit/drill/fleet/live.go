package fleet

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/storm"
)

// A Live is a source with a right clock, which sends each report as it makes it.
// It is safe for concurrent use.
type Live struct {
	Source
	world *World
	clock *Clock
	seq   atomic.Uint64
	token atomic.Pointer[client.TimeToken]
}

// NewLive enrols n live sources, and gives each a connection and a token. The
// label keeps their names apart from those of other calls.
func NewLive(ctx context.Context, w *World, network int, clock *Clock, label string, n int) ([]*Live, error) {
	at := &w.Networks[network]
	operator, err := client.New(at.Access)
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	enrolments := make([]client.Enrolment, n)
	for i := range enrolments {
		enrolments[i] = Enrolment(at.Name, fmt.Sprintf("%s%s-%d", livePrefix, label, i), at.Storm.Level(i))
	}
	sources, err := Enrol(ctx, operator, at.Name, enrolments)
	if err != nil {
		return nil, err
	}
	lives, errs := make([]*Live, n), make([]error, n)
	var all sync.WaitGroup
	for i, source := range sources {
		lives[i] = &Live{Source: source, world: w, clock: clock}
		all.Go(func() {
			errs[i] = Persist(ctx, func() error {
				t, err := source.Time(ctx)
				if err == nil {
					lives[i].hold(t.Token)
				}
				return err
			})
		})
	}
	all.Wait()
	return lives, errors.Join(errs...)
}

func (l *Live) now() time.Time { return time.UnixMilli(l.world.Epoch.UnixMilli() + l.clock.NowMS()) }

func (l *Live) hold(token string) {
	if token != "" {
		l.token.Store(&client.TimeToken{Text: token, At: l.now()})
	}
}

// Observe numbers and times observations, and returns them as a batch to Send.
func (l *Live) Observe(observations ...client.Observation) *client.Batch {
	token := l.token.Load()
	last, now := l.seq.Add(uint64(len(observations))), l.now()
	for i := range observations {
		observations[i].Seq, observations[i].ObservedAt = last-uint64(len(observations)-1-i), now
	}
	return &client.Batch{
		Header:       client.Header{Boot: Boot, Steady: true, TimeToken: token.Text, TimeTokenAt: token.At},
		Observations: observations,
	}
}

// Send sends a batch until all of it is saved. It returns the first failure on the way, too.
func (l *Live) Send(ctx context.Context, b *client.Batch) (hiccup, err error) {
	err = Persist(ctx, func() error {
		b.SentAt = l.now()
		receipt, err := l.Report(ctx, b)
		if err == nil {
			l.hold(receipt.TimeToken)
			err = Unsaved(receipt)
		}
		if hiccup == nil {
			hiccup = err
		}
		return err
	})
	return hiccup, err
}

// Unsaved returns the first reason that a receipt gives for not saving something.
func Unsaved(r *client.Receipt) error {
	for _, result := range r.Results {
		if !result.Saved() {
			return errors.New(result.Error)
		}
	}
	return nil
}

// Count adds a batch that is saved to a tally.
func (l *Live) Count(b *client.Batch, told check.Tally) {
	for i := range b.Observations {
		o := l.Told(Boot, &b.Observations[i])
		told.Add(&o)
	}
}

// Aftermath yields reports without end on a storm's things, the busy ones most,
// as the storm left them. Each seed gives different ones.
func Aftermath(w storm.Workload, seed int) iter.Seq[client.Observation] {
	own, end := w.Network, storm.Span*int64(1+w.MoreStorms)
	w.Network, w.Observations, w.MoreStorms = 1000+seed, min(1<<40, math.MaxInt), 0
	return func(yield func(client.Observation) bool) {
		for o := range w.Each {
			report, _ := Report(&w, o)
			if w.Linked > 0 { // the network that draws them has no ids
				report.Thing = w.IDIn(own, w.ThingName(o.Thing))
			}
			if !o.Numeric {
				report.Value = client.Text(w.TrueStatus(o.Thing, end))
			}
			if !yield(report) {
				return
			}
		}
	}
}
