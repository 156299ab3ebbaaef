package sim

import (
	"sync"
	"time"
)

// A clock is a host.Clock that runs off true time by as much as it is told.
type clock struct {
	truth func() time.Duration

	mu   sync.Mutex
	at   time.Duration // the true time when it last read mono
	mono time.Duration
	ppm  int64
	held int // freezes in force
	zero time.Time

	strayed time.Duration // the sum of its steps and past freezes
}

func (w *world) newClock(ppm int64, wrongBy time.Duration) *clock {
	return &clock{truth: w.now, at: w.now(), ppm: ppm, zero: w.began.Round(0).Add(w.now() + wrongBy)}
}

// read returns the monotonic reading at a true time. The caller holds c.mu.
func (c *clock) read(now time.Duration) time.Duration {
	if c.held > 0 {
		return c.mono
	}
	passed := now - c.at
	return c.mono + passed + time.Duration(float64(passed)*float64(c.ppm)/1e6)
}

func (c *clock) Mono() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.read(c.truth())
}

func (c *clock) Wall() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.zero.Add(c.read(c.truth()))
}

func (c *clock) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.truth()
	if c.held > 0 {
		c.strayed += now - c.at
	}
	c.mono, c.at = c.read(now), now
	f()
}

func (c *clock) drift(ppm int64) { c.change(func() { c.ppm = ppm }) }
func (c *clock) freeze()         { c.change(func() { c.held++ }) }
func (c *clock) thaw()           { c.change(func() { c.held-- }) }

func (c *clock) step(d time.Duration) {
	c.change(func() { c.zero, c.strayed = c.zero.Add(d), c.strayed+d.Abs() })
}

func (c *clock) hasStrayed() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.strayed
}

// lifeClock is a clock as one process sees it: its monotonic reading starts at zero.
type lifeClock struct {
	*clock
	born time.Duration
}

func (c lifeClock) Mono() time.Duration { return c.clock.Mono() - c.born }
