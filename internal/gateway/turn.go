package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"entente/internal/host"
	"entente/internal/route"
)

const (
	// abreast is how many answers send a backlog at once, on a long link that they fill.
	// Each stream that stalls sends a burst afterwards, so more would overflow its queue.
	// Fewer leave it idle while they recover, if that queue is short.
	abreast = 4
	// headStart is how much of an answer goes before it has to wait, so that a short one never does.
	headStart = 64 << 10
)

// A turn makes one write of n bytes of an answer, when it is due.
type turn func(ctx context.Context, n int, write func() error) error

// turnsFor returns how the answer to a partner's call is to be written. Call leave after it.
func (l *link) turnsFor(method string) (_ turn, leave func()) {
	rank := slices.Index(route.Fetches[:], method)
	if rank < 0 {
		return func(ctx context.Context, n int, write func() error) error {
			l.pacer.charge(n)
			return l.turns.send(ctx, method, write)
		}, func() {}
	}
	own := l.line.join(rank)
	return func(ctx context.Context, n int, write func() error) error {
		own.sent += n
		for start := time.Now(); own.sent > headStart && l.line.place(own) >= abreast && l.pacer.tight() && time.Since(start) < longestWait; {
			if !host.Sleep(ctx, held) {
				return context.Cause(ctx)
			}
		}
		if !l.awaitWindow(ctx, own.sent <= headStart) {
			return context.Cause(ctx)
		}
		wait, sound := l.pacer.book(n)
		if wait = min(wait, longestWait); sound {
			// It goes just ahead of the piece, so that it measures only what earlier ones have left.
			ahead := min(wait, 5*time.Millisecond)
			if wait > ahead && !host.Sleep(ctx, wait-ahead) {
				return context.Cause(ctx)
			}
			wait = ahead
			l.soundNow()
		}
		if wait > 0 && !host.Sleep(ctx, wait) {
			return context.Cause(ctx)
		}
		return l.turns.send(ctx, route.BacklogCall, write)
	}, func() { l.line.leave(own) }
}

// awaitWindow waits until the pacer's window has room, though not so long that the caller would give up.
func (l *link) awaitWindow(ctx context.Context, young bool) bool {
	for start := time.Now(); time.Since(start) < stuck; {
		full, sound := l.pacer.full(young)
		if sound {
			l.soundNow()
		}
		if !full {
			break
		} else if !host.Sleep(ctx, held/5) {
			return false
		}
	}
	return true
}

func (l *link) soundNow() {
	l.sound.Store(true)
	l.wake()
}

// A line is a link's answers of backlog: by their rank in route.Fetches, and then oldest first.
type line struct {
	mu      sync.Mutex
	answers []*queued
}

type queued struct {
	rank, sent int
}

func (q *line) join(rank int) *queued {
	q.mu.Lock()
	defer q.mu.Unlock()
	answer, at := &queued{rank: rank}, len(q.answers)
	for at > 0 && q.answers[at-1].rank > rank {
		at--
	}
	q.answers = slices.Insert(q.answers, at, answer)
	return answer
}

func (q *line) place(answer *queued) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Index(q.answers, answer)
}

func (q *line) leave(answer *queued) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.answers = slices.DeleteFunc(q.answers, func(other *queued) bool { return other == answer })
}
