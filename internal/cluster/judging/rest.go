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

// Rest waits between two rounds of such work, for as long as is wanted, up to the usual. But it sits out a flood, which would undo
// the work. It ends when that does, since a list or a partner may then come. It reports whether ctx is still live.
func (s *Scheduler) Rest(ctx context.Context, wanted time.Duration) bool {
	const look, burst, ebb = 5 * time.Second, 100_000, 10 // a flood is more than a burst, and has not ended if it has only slowed
	began, first, flooded := time.Now(), s.Appended(), false
	for rest := min(wanted, usualRest); time.Since(began) < rest; {
		before, step := s.Appended(), min(rest-time.Since(began), look)
		if !host.Sleep(ctx, step) {
			break
		}
		if now := s.Appended(); isFlood(now-before, step) && now-first >= burst {
			rest, flooded = floodRest, true
		} else if flooded && !isFlood(ebb*(now-before), step) {
			break
		}
	}
	return ctx.Err() == nil
}
