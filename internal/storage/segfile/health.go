package segfile

import (
	"fmt"
	"time"
)

const (
	// hungAfter is longer than any caller waits for a write.
	hungAfter = 10 * time.Second
	// failureLasts is how long one failed write speaks for the disk. On a disk
	// that is nearly full, small writes succeed in between.
	failureLasts = 5 * time.Second
	// A disk is slow once its writes have taken slowWrite on average for slowLasts, and until it has had none for as long.
	slowWrite, slowLasts = 750 * time.Millisecond, 30 * time.Second
)

var errHung = fmt.Errorf("the disk has not finished a write in %s", hungAfter)

// health is how commits have gone.
type health struct {
	began  time.Time // the one under way, if any
	failed time.Time // the last that did

	usual     time.Duration // the running mean of how long they take
	ended     time.Time
	slowSince time.Time // zero unless usual is over slowWrite
}

func (h *health) begin() { h.began = time.Now() }

func (h *health) end(err error) {
	// One long write, as in a pause of the process, is no slow disk.
	h.ended, h.usual = time.Now(), h.usual+(min(time.Since(h.began), 3*slowWrite)-h.usual)/4
	if h.usual < slowWrite {
		h.slowSince = time.Time{}
	} else if h.slowSince.IsZero() {
		h.slowSince = h.ended
	}
	if h.began = (time.Time{}); err != nil {
		h.failed = time.Now()
	}
}

func (h *health) hung() bool { return h.busyFor(hungAfter) }

func (h *health) busyFor(d time.Duration) bool { return !h.began.IsZero() && time.Since(h.began) > d }

// Stuck reports whether the write that is under way has taken longer than d.
func (s *Shelf) Stuck(d time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.health.busyFor(d)
}

// Failing reports whether the disk has hung, or has just refused a write.
func (s *Shelf) Failing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.health.hung() || time.Since(s.health.failed) < failureLasts
}

// Slow returns how long writes have lately taken, and whether that has been too long for some time.
func (s *Shelf) Slow() (usual time.Duration, slow bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &s.health
	return h.usual, !h.slowSince.IsZero() && h.ended.Sub(h.slowSince) >= slowLasts && time.Since(h.ended) < slowLasts
}
