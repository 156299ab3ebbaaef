// Package progress tells work that is slow from work that is stuck, so that a wait need have no fixed end.
// Work counts its steps on the Meter of its context. Whoever waits for it gives up only when those stop.
package progress

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/host"
)

// A Meter counts the steps of some work, and of other work for which that waits. It is safe for concurrent use. A nil Meter counts nothing.
type Meter struct {
	steps atomic.Uint64

	mu       sync.Mutex
	followed map[*following]struct{}
}

type following struct {
	other *Meter
	from  uint64
}

type meterKey struct{}

// With returns a context whose work counts on a meter.
func With(ctx context.Context, m *Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

// Of returns the meter of a context, or nil.
func Of(ctx context.Context) *Meter {
	m, _ := ctx.Value(meterKey{}).(*Meter)
	return m
}

// Step notes that a part of the work has been done.
func (m *Meter) Step() {
	if m != nil {
		m.steps.Add(1)
	}
}

// Steps returns how many there have been. It never falls.
func (m *Meter) Steps() uint64 {
	if m == nil {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	steps := m.steps.Load()
	for f := range m.followed {
		steps += f.other.Steps() - f.from
	}
	return steps
}

// Follow counts another meter's steps too, until stop. That one must not follow this, even by way of others.
func (m *Meter) Follow(other *Meter) (stop func()) {
	if m == nil {
		return func() {}
	}
	f := &following{other, other.Steps()}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.followed == nil {
		m.followed = map[*following]struct{}{}
	}
	m.followed[f] = struct{}{}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.steps.Add(other.Steps() - f.from)
		delete(m.followed, f)
	}
}

// Watch reads a count at intervals, and calls moved whenever it has risen. Neither is being called once stop has returned.
func Watch(ctx context.Context, every time.Duration, steps func(context.Context) uint64, moved func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	timer := time.AfterFunc(every, func() { // most work ends sooner, and needs no goroutine
		defer close(ended)
		for seen, live := uint64(0), ctx.Err() == nil; live; live = host.Sleep(ctx, every) {
			if now := steps(ctx); now > seen {
				seen = now
				moved()
			}
		}
	})
	return sync.OnceFunc(func() {
		if cancel(); !timer.Stop() {
			<-ended
		}
	})
}

// Watch is the function, for a meter's steps.
func (m *Meter) Watch(ctx context.Context, every time.Duration, moved func()) (stop func()) {
	return Watch(ctx, every, func(context.Context) uint64 { return m.Steps() }, moved)
}

// WithPatience is context.WithTimeout, but each step of the work begins the time again.
func WithPatience(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	const looks = 8
	own := new(Meter)
	unfollow := Of(ctx).Follow(own)
	ctx, cancel := context.WithCancelCause(With(ctx, own))
	timer := time.AfterFunc(patience, func() { cancel(fmt.Errorf("the work has not moved for %v: %w", patience, context.DeadlineExceeded)) })
	stop := own.Watch(ctx, patience/looks, func() { timer.Reset(patience) })
	return ctx, sync.OnceFunc(func() {
		stop()
		timer.Stop()
		cancel(nil)
		unfollow()
	})
}
