package timekeeper

import "time"

// A beat paces a store's rounds when its network is busy. Every store then holds them at
// the same instants of the era, so the writes that they stamp also reach each writer
// together, and share its calls and syncs. One wait does the work of three.
type beat struct {
	last     time.Time
	interval time.Duration // the running mean of the time between callers
}

// add notes the callers that have come since it was last called.
func (b *beat) add(callers int) {
	const memory = 16 // callers
	now := time.Now()
	weight := time.Duration(min(callers, memory))
	b.interval += (min(now.Sub(b.last), time.Second)/time.Duration(callers) - b.interval) * weight / memory
	b.last = now
}

// period is zero for a network that is not busy. It is a power of two of milliseconds,
// so that stores which judge differently still have instants in common.
func (b *beat) period(stores int) time.Duration {
	switch overall := b.interval / time.Duration(max(stores, 1)); {
	case overall > time.Second/1000:
		return 0
	case overall > time.Second/3000 && stores <= 5:
		return 8 * time.Millisecond
	case stores < 32:
		return 16 * time.Millisecond
	case stores < 128:
		return 32 * time.Millisecond
	default:
		return 64 * time.Millisecond
	}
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
