// Package schedlag measures how long the machine keeps this process from running, as a crowded host or
// a cgroup's quota does. The process's own work hardly shows, since Go runs a woken goroutine first.
// What its own delay explains is no fault of its peers', so timeouts stretch with it.
package schedlag

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/host"
)

// late is global because the scheduler is.
var late atomic.Int64

var watching atomic.Int32

// A pulse is when Watch last ran, and the last few stops that it has seen.
type pulse struct {
	ran   time.Time
	stops []stop
}

type stop struct{ from, to time.Time }

var lastPulse atomic.Pointer[pulse]

// stopAfter is the gap between two of Watch's timers that shows a stop.
const stopAfter = 500 * time.Millisecond

// Stopped returns for how long this process has stood still since a recent time, as in a pause or a wait for swap. It is zero unless Watch is running.
func Stopped(since time.Time) (total time.Duration) {
	for _, s := range lastPulse.Load().at(time.Now()).stops {
		total += max(0, min(s.to.Sub(s.from), s.to.Sub(since)))
	}
	return total
}

// at returns the pulse that follows. So a goroutine that wakes before Watch does still learns of the stop.
func (p *pulse) at(now time.Time) *pulse {
	const kept = 16
	switch {
	case p == nil:
		return &pulse{ran: now}
	case now.Sub(p.ran) > stopAfter:
		return &pulse{now, append([]stop{{p.ran, now}}, p.stops[:min(len(p.stops), kept-1)]...)}
	}
	return &pulse{now, p.stops}
}

// Late returns how late a timer has lately fired, on average. It is zero unless Watch is running.
func Late() time.Duration { return time.Duration(late.Load()) }

// High reports whether the process is so late that work which can wait should.
func High() bool { return Late() > 30*time.Millisecond }

// Stretch lengthens the pause between the rounds of some recurring work while the process is late, though not beyond longest.
// Such work would otherwise take the same processor time however little there is, and leave none for work that ends.
func Stretch(pause, longest time.Duration) time.Duration {
	const punctual = 2 * time.Millisecond
	return max(pause, min(pause*(Late()/time.Microsecond)/(punctual/time.Microsecond), longest))
}

// Watch measures until ctx ends.
func Watch(ctx context.Context) {
	defer late.Store(0)
	defer crowds.Store(0)
	defer swamps.Store(0)
	watching.Add(1)
	defer watching.Add(-1)
	defer lastPulse.Store(nil)
	for {
		lastPulse.Store(lastPulse.Load().at(time.Now()))
		// A fixed wait would fall into step with a cgroup's quota, and always end on time.
		wait, start := 50*time.Millisecond+rand.N(100*time.Millisecond), time.Now()
		if !host.Sleep(ctx, wait) {
			return
		}
		note(time.Since(start) - wait)
		lookForCrowd()
	}
}

func note(lateness time.Duration) {
	const most = 200 * time.Millisecond // one long pause says nothing of the next
	late.Add(int64(min(lateness, most)-Late()) / 8)
}
