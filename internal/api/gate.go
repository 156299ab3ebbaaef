package api

import (
	fifo "container/list"
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// sourceRate is the observations a second that one store takes from one source.
	sourceRate = 2_000_000
	// requestCost is the least that a request counts as, in observations.
	requestCost = 16

	// The window is how many observations are worked on at once. It is as large as
	// still lets a batch be saved within slowSave. A fixed one would starve a large
	// machine or drown a small one, whose timeouts and retries then feed on each other.
	minWindow, firstWindow, maxWindow = 4_000, 16_000, 1_000_000
	slowSave                          = 300 * time.Millisecond

	// queueWait is how long a batch waits its turn before it is turned away.
	queueWait = 2 * time.Second
	// perRow is added to both for each observation of the batch.
	perRow = 10 * time.Microsecond
)

var errFull = problem(http.StatusTooManyRequests, "this store is full; nothing in the request was saved, so send it again later")

// A gate admits batches in order of arrival, only as many at once as the store can
// work on. Past that it turns them away before they cost anything, so that a
// crowd of devices gets the store's full rate between them.
type gate struct {
	mu             sync.Mutex
	window, inside int
	stretch        int       // of minWindow and slowSave
	narrowed       time.Time // when the window last shrank
	queue          fifo.List // of *pass

	sources map[string]*rate.Limiter // those that have sent lately
	since   time.Time
}

// A pass is one batch's place in the queue, and then inside.
type pass struct {
	rows     int
	admitted time.Time
	called   chan struct{}
}

func newGate() *gate { return &gate{window: firstWindow, stretch: 1} }

// fit suits the gate to a network of so many stores. The window is shared out
// between them all, and calls that carry only a few observations cost more than they move.
func (g *gate) fit(stores int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stretch = 1 + stores/12
}

// enter waits for room for a source's batch. Unless it fails, call leave.
func (g *gate) enter(ctx context.Context, source string, rows int) (*pass, error) {
	p := &pass{rows: max(rows, requestCost), called: make(chan struct{})}
	g.mu.Lock()
	if !g.allow(source, p.rows) {
		g.mu.Unlock()
		return nil, problem(http.StatusTooManyRequests, "this source is over its rate of %d observations a second", sourceRate)
	}
	place := g.queue.PushBack(p)
	g.admit()
	g.mu.Unlock()

	timer := time.NewTimer(queueWait + time.Duration(rows)*perRow)
	defer timer.Stop()
	select {
	case <-p.called:
		return p, nil
	case <-timer.C:
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !p.admitted.IsZero() {
		return p, nil
	}
	g.queue.Remove(place)
	return nil, errFull
}

// admit lets the last batch overhang the window, so that none is too large for it.
func (g *gate) admit() {
	for g.queue.Len() > 0 && g.inside < g.window {
		p := g.queue.Remove(g.queue.Front()).(*pass)
		p.admitted, g.inside = time.Now(), g.inside+p.rows
		close(p.called)
	}
}

// leave narrows the window by a third, once for each round of slow batches, and
// widens it by a quarter for each round of quick ones that others were waiting on.
func (g *gate) leave(p *pass) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	switch slow := now.Sub(p.admitted) > slowSave*time.Duration(g.stretch)+time.Duration(p.rows)*perRow; {
	case slow && !p.admitted.Before(g.narrowed):
		g.window, g.narrowed = max(g.window*2/3, minWindow*g.stretch), now
	case !slow && g.queue.Len() > 0:
		g.window = min(g.window+p.rows/4, maxWindow)
	}
	g.inside -= p.rows
	g.admit()
}

func (g *gate) allow(source string, cost int) bool {
	now := time.Now()
	// Forgetting everyone now and then forgives each one burst, and bounds the memory.
	if now.Sub(g.since) > time.Minute {
		g.sources, g.since = map[string]*rate.Limiter{}, now
	}
	limiter := g.sources[source]
	if limiter == nil {
		limiter = rate.NewLimiter(sourceRate, sourceRate)
		g.sources[source] = limiter
	}
	return limiter.AllowN(now, cost)
}
