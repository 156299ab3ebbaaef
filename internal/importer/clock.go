package importer

import (
	"context"
	"time"

	"entente/client"
	"entente/internal/timeline"
)

// A Clock reads two wall clocks, this machine's and the one that labels a network's
// timeline. Either may be wrong, so a stated time counts as future, or as older than
// a stamp, only if it is so by both. The zero Clock knows only this machine's.
type Clock struct {
	ahead time.Duration // of this machine's, the network's is
}

// ReadClock compares this machine's clock with a network's.
func ReadClock(ctx context.Context, source *client.Client) (Clock, error) {
	asked := time.Now()
	now, err := source.Time(ctx)
	if err != nil {
		return Clock{}, err
	}
	// Only what the length of the call cannot explain is a difference.
	return Clock{max(0, time.Until(now.Earliest)) + min(0, now.Latest.Sub(asked))}, nil
}

// Apart returns how far the two clocks disagree.
func (c Clock) Apart() time.Duration { return c.ahead.Abs() }

// latest returns the later of the two readings.
func (c Clock) latest() time.Time { return time.Now().Add(max(0, c.ahead)) }

// network returns the network's reading.
func (c Clock) network() time.Time { return time.Now().Add(c.ahead) }

// earliest returns the least that either clock read when the network's read label.
func (c Clock) earliest(label time.Time) time.Time { return label.Add(-max(0, c.ahead)) }

// provablyAfter reports whether the stamp of a stated time will begin after a label.
func (c Clock) provablyAfter(stated time.Time, accuracy time.Duration, label time.Time) bool {
	const rounding = 3 * time.Second // more than ticks, readings cut to the second, and a token's age add
	drift := c.network().Sub(stated).Abs() / 1e6 * timeline.DriftPPM
	return stated.Sub(label) > accuracy+c.Apart()+drift+rounding
}
