package main

import (
	"context"
	"sync"
	"time"
)

// A Moment is an instant, measured from the start of a run. True counts the
// time that "fault advance" added, and Real does not.
type Moment struct{ Real, True time.Duration }

// A Span is a stretch that holds the whole of a call or a fault.
type Span struct{ Start, End Moment }

func (s Span) overlaps(t Span) bool { return s.Start.Real <= t.End.Real && t.Start.Real <= s.End.Real }
func (s Span) holds(t Span) bool    { return s.Start.Real <= t.Start.Real && t.End.Real <= s.End.Real }

// clock tells true time. Nobody can read it during an advance, so every reading
// is exact.
type clock struct {
	zero     time.Time
	mu       sync.RWMutex
	advanced time.Duration
}

func (c *clock) now() Moment {
	c.mu.RLock()
	defer c.mu.RUnlock()
	passed := time.Since(c.zero)
	return Moment{Real: passed, True: passed + c.advanced}
}

// advance adds d, while apply adds it to the servers' clocks.
func (c *clock) advance(d time.Duration, apply func() error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advanced += d
	return apply()
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// await reports whether done became true within limit.
func await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for start := time.Now(); !done(); {
		if time.Since(start) > limit || !sleep(ctx, 100*time.Millisecond) {
			return false
		}
	}
	return true
}
