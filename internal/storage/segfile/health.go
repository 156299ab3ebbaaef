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
)

var errHung = fmt.Errorf("the disk has not finished a write in %s", hungAfter)

// health is how commits have gone.
type health struct {
	began  time.Time // the one under way, if any
	failed time.Time // the last that did
}

func (h *health) begin() { h.began = time.Now() }

func (h *health) end(err error) {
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
