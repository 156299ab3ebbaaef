package timekeeper

import "time"

// A beat paces a store's rounds when its network is busy. Every store then holds them at
// the same instants of the era, so the writes that they stamp also reach each writer
// together, and share its calls and syncs. One wait does the work of three.
type beat struct {
	last     time.Time
	shared   time.Time     // when a round last had several callers
	interval time.Duration // the running mean of the time between callers
}

// add notes the callers that have come since it was last called.
func (b *beat) add(callers int) {
	const memory = 16 // callers
	now := time.Now()
	weight := time.Duration(min(callers, memory))
	b.interval += (min(now.Sub(b.last), time.Second)/time.Duration(callers) - b.interval) * weight / memory
	if b.last = now; callers > 1 {
		b.shared = now
	}
}

// period is zero if too few callers would share one. It is a power of two of milliseconds,
// so that stores which judge differently still have instants in common.
func (b *beat) period(stores int) (period time.Duration) {
	switch {
	case stores <= 5 && b.interval > time.Millisecond:
		period = 8 * time.Millisecond
	case stores < 32:
		period = 16 * time.Millisecond
	case stores < 128:
		period = 32 * time.Millisecond
	default:
		period = 64 * time.Millisecond
	}
	// One who calls again as soon as it is answered is quick, but no crowd.
	if b.interval*3/2 > period || time.Since(b.shared) > 8*period {
		return 0
	}
	return period
}

// untilBeat returns the time until the era next reads a multiple of the period.
func (k *Keeper) untilBeat(period time.Duration) time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.current
	if t == nil || !t.anchored {
		return 0
	}
	now := t.tracked(k.c.Clock.Mono())
	return period - (now.Lo+now.width()/2).Abs()%period
}
