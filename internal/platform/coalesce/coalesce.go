// Package coalesce bounds what costly reads take of a machine, however often they are asked for.
// Those who ask the same question share one answer, and the work takes turns on a third of the cores.
package coalesce

import (
	"context"
	"sync"

	"example.org/entente/internal/platform/host"
)

// A Group works on each question once at a time. All who ask meanwhile share the next
// answer, so none is given one that was begun before it asked. It is safe for concurrent use.
type Group[Q comparable, A any] struct {
	// Turns, if given, has each call wait for one. Work that waits for others should take its own instead.
	Turns Turns

	mu   sync.Mutex
	next map[Q]*call[A] // has each question that is being served, with nil if nobody waits for another answer
}

type call[A any] struct {
	work    func() (A, error)
	cancel  context.CancelFunc
	waiters int // guarded by the group

	done   chan struct{}
	answer A
	err    error
}

// Do returns what work returns, from a call that began after this one. That may be another caller's
// work, with the values of that caller's context. It is cancelled once nobody waits for it.
func (g *Group[Q, A]) Do(ctx context.Context, q Q, work func(context.Context) (A, error)) (none A, _ error) {
	c := g.join(ctx, q, work)
	select {
	case <-c.done:
		return c.answer, c.err
	case <-ctx.Done():
		g.leave(q, c)
		return none, ctx.Err()
	}
}

func (g *Group[Q, A]) join(ctx context.Context, q Q, work func(context.Context) (A, error)) *call[A] {
	g.mu.Lock()
	defer g.mu.Unlock()
	c, served := g.next[q]
	if c == nil {
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		c = &call[A]{work: func() (A, error) { return work(ctx) }, cancel: cancel, done: make(chan struct{})}
		if g.next == nil {
			g.next = map[Q]*call[A]{}
		}
		g.next[q] = c
	}
	if c.waiters++; !served {
		go g.serve(q)
	}
	return c
}

func (g *Group[Q, A]) leave(q Q, c *call[A]) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if c.waiters--; c.waiters > 0 {
		return
	}
	if c.cancel(); g.next[q] == c {
		g.next[q] = nil
	}
}

func (g *Group[Q, A]) serve(q Q) {
	for g.goesOn(q) {
		done := g.Turns.Take()
		if c := g.begin(q); c != nil {
			c.err = host.Contain(func() (err error) {
				c.answer, err = c.work()
				return err
			})
			c.cancel()
			close(c.done)
		}
		done()
	}
}

// goesOn forgets a question for which nobody waits.
func (g *Group[Q, A]) goesOn(q Q) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.next[q] == nil {
		delete(g.next, q)
	}
	return g.next[q] != nil
}

// begin returns a question's next call, which nobody can then join, or nil.
func (g *Group[Q, A]) begin(q Q) *call[A] {
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.next[q]
	g.next[q] = nil
	return c
}
