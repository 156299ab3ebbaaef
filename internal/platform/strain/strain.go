// Package strain measures how far this process is from getting the processor time that it asks for.
// What its own delay explains is no fault of its peers', so timeouts stretch with it.
package strain

import (
	"context"
	"sync/atomic"
	"time"

	"entente/internal/host"
)

// late is global because the scheduler is.
var late atomic.Int64

// Late returns how late a timer has lately fired, on average. It is zero unless Watch is running.
func Late() time.Duration { return time.Duration(late.Load()) }

// High reports whether the process is so late that work which can wait should.
func High() bool { return Late() > 40*time.Millisecond }

// Watch measures until ctx ends.
func Watch(ctx context.Context) {
	// One long pause counts for little: it says nothing of the next.
	const every, most = 100 * time.Millisecond, 250 * time.Millisecond
	defer late.Store(0)
	for start := time.Now(); host.Sleep(ctx, every); start = time.Now() {
		late.Add(int64(min(time.Since(start)-every, most)-Late()) / 8)
	}
}
