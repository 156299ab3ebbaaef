package peers

import (
	"sync"
	"time"
)

// A Timing is a running mean of how long something takes.
type Timing struct {
	mu       sync.Mutex
	mean     time.Duration
	at       time.Time // of the last sample
	underWay int
	moved    time.Time // when one of those began or, if later, another ended
}

// timingLasts is how long a mean speaks for the present.
const timingLasts = 5 * time.Second

func (t *Timing) add(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.at) > timingLasts+took {
		t.mean = took
	}
	t.mean, t.at = t.mean+(took-t.mean)/4, time.Now()
}

// Begin times one more, which counts in recent even before it is done.
func (t *Timing) Begin() (done func()) {
	start := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.underWay++; t.underWay == 1 {
		t.moved = start
	}
	return func() {
		t.add(time.Since(start))
		t.mu.Lock()
		defer t.mu.Unlock()
		t.underWay, t.moved = t.underWay-1, time.Now()
	}
}

// Recent returns the mean, or zero if it is out of date. It is at least the time for which work has stood still.
func (t *Timing) Recent() (took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.at) <= timingLasts+t.mean {
		took = t.mean
	}
	if t.underWay > 0 {
		took = max(took, time.Since(t.moved))
	}
	return took
}
