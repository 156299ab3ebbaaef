package timekeeper

import (
	"context"

	"example.org/entente/internal/model/timeline"
)

// Estimate returns the latest that the era can read by this store's own clock, rounded up to a second. It
// takes no round trip, and goes on without a majority, so that reports age in stale reads too. If the store has not
// heard the time since it started, it reports false, with an instant of an era that is related to no other.
func (k *Keeper) Estimate() (timeline.Instant, bool) {
	const second = 1000
	now, known := k.ExactEstimate()
	now.MS = (now.MS/second + 1) * second
	return now, known
}

// ExactEstimate is Estimate, to the millisecond.
func (k *Keeper) ExactEstimate() (timeline.Instant, bool) {
	now := timeline.Instant{EraKey: timeline.EraKey{Network: k.c.Identity.Network}}
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.current
	if t == nil || !t.anchored {
		if t = k.former; t == nil || !t.anchored {
			return now, false
		}
	}
	now.Era, now.MS = t.era.ID, max(t.tracked(k.c.Clock.Mono()).Hi, t.floor).Milliseconds()
	return now, true
}

// AwaitEstimate waits for the store's first poll of the time, but no longer than Now does. Without
// one, every report is taken to be overdue. A round of Now would not do, since it sets no clock.
func (k *Keeper) AwaitEstimate(ctx context.Context) {
	if _, known := k.Estimate(); known {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stretch(nowTimeout))
	defer cancel()
	k.wantTend.send()
	for {
		tended := k.tended.Wait()
		if _, known := k.Estimate(); known || !await(ctx, 0, tended, nil) {
			return
		}
	}
}

// Heed takes another store's ExactEstimate. If that is ahead, this store may have been frozen, so it asks a majority for the time.
func (k *Keeper) Heed(ctx context.Context, other Moment) error {
	const slackMS = 2000
	own, known := k.ExactEstimate()
	if !known || other.Era < own.Era || other.Era == own.Era && other.MS <= own.MS+slackMS {
		return nil
	}
	_, err := k.Now(ctx)
	return err
}
