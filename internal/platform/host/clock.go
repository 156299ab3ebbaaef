// Package host is what a node needs from its machine: a clock and a disk. Both
// are handed in, so that a simulation can supply its own.
package host

import (
	"context"
	"time"
)

// A Clock is what a node measures with. Timers and deadlines use package time
// directly: they cost only delay when wrong, and never reach an answer.
type Clock interface {
	// Mono is the time since some instant in the past. It never steps back, but
	// it may drift, or stand still.
	Mono() time.Duration
	// Wall is the machine's idea of the date, which may be anything.
	Wall() time.Time
}

// SystemClock returns the clock of package time. A time daemon can slew it, so a node uses uptime.Clock.
func SystemClock() Clock { return systemClock{time.Now()} }

type systemClock struct{ start time.Time }

func (c systemClock) Mono() time.Duration { return time.Since(c.start) }
func (systemClock) Wall() time.Time       { return time.Now().Round(0) }

// Pause waits for d or for wake, and reports whether ctx is still live.
func Pause(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	t := time.NewTimer(d)
	defer t.Stop()
	select {
	case <-t.C:
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Sleep is a Pause that only ctx cuts short.
func Sleep(ctx context.Context, d time.Duration) bool { return Pause(ctx, d, nil) }
