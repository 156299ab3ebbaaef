package fileimport

import (
	"context"
	"time"

	"example.org/entente/client"
)

// A Clock reads two wall clocks, this machine's and the one that labels a network's
// timeline. Either may be wrong, so a stated time counts as future, or as older than
// a stamp, only if it is so by both. The zero Clock knows only this machine's.
type Clock struct {
	ahead time.Duration // of this machine's, the network's is
	read  client.Time   // the network's, when they were compared
}

// ReadClock compares this machine's clock with a network's. Call it before the file is read:
// a file that is true now is dated from that moment, however long its import then stalls.
func ReadClock(ctx context.Context, source *client.Client) (Clock, error) {
	asked := time.Now()
	now, err := source.Time(ctx)
	if err != nil {
		return Clock{}, err
	}
	// Only what the length of the call cannot explain is a difference.
	return Clock{max(0, time.Until(now.Earliest)) + min(0, now.Latest.Sub(asked)), *now}, nil
}

// Apart returns how far the two clocks disagree.
func (c Clock) Apart() time.Duration { return c.ahead.Abs() }

// Bounds returns the earlier and the later of the two readings.
func (c Clock) Bounds() (earliest, latest time.Time) {
	return time.Now().Add(min(0, c.ahead)), c.latest()
}

// latest returns the later of the two readings.
func (c Clock) latest() time.Time { return time.Now().Add(max(0, c.ahead)) }

// readAt returns when the clocks were compared, by this machine's. The zero Clock gives now.
func (c Clock) readAt(now time.Time) time.Time {
	if c.read.Token == "" {
		return now
	}
	return c.read.Earliest.Add(-c.ahead)
}
