package judging

import (
	"context"
	"time"

	"example.org/entente/internal/platform/host"
)

// Some background work costs in proportion to all that a store holds. At a fixed interval, its share of
// a flood of uploads would grow with the flood, and slow it further. See journal/saving-the-real-storm.md.
const (
	floodRate = 10_000 // records a second
	// usualRest is the longest outside a flood, and floodRest the longest in one.
	usualRest, floodRest = 2 * time.Minute, 30 * time.Minute
)

func isFlood(records int64, in time.Duration) bool { return float64(records) > floodRate*in.Seconds() }

// Rest waits between two rounds of such work, for as long as is wanted if that is no more than usual or a flood lasts. It ends
// when a flood does, since a list or a partner may then come for the work. It reports whether ctx is still live.
func (s *Scheduler) Rest(ctx context.Context, wanted time.Duration) bool {
	const look, ebb = 5 * time.Second, 10 // a flood that has only slowed has not ended
	for began, flooded := time.Now(), false; ; {
		before, step := s.Appended(), min(min(wanted, floodRest)-time.Since(began), look)
		if step <= 0 || !host.Sleep(ctx, step) {
			return ctx.Err() == nil
		}
		came := s.Appended() - before
		flooded = flooded || isFlood(came, step)
		if flooded && !isFlood(ebb*came, step) || !flooded && time.Since(began) >= usualRest {
			return true
		}
	}
}
