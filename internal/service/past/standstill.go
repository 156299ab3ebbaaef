package past

import (
	"time"

	"example.org/entente/internal/platform/schedlag"
)

// A standstill is the last long stop of this process. All the stores may have stopped, as when their host is suspended,
// and then no look has seen the partners' points stand.
type standstill struct {
	looked   Time      // at the last look that had a time
	lookedAt time.Time // at the last look
	began    Time      // the last look before the stop
	ended    time.Time
}

// look takes the present, which may be zero.
func (s *standstill) look(now Time) {
	if !s.lookedAt.IsZero() && schedlag.Stopped(s.lookedAt) >= time.Duration(standsAfter)*lookEvery {
		s.began, s.ended = s.looked, time.Now()
	}
	if s.lookedAt = time.Now(); now != (Time{}) {
		s.looked = now
	}
}

// lately returns when it began, or zero if it is long over.
func (s *standstill) lately() Time {
	if time.Since(s.ended) > stalledAfter {
		return Time{}
	}
	return s.began
}
