package query

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/store"
)

// A picture that did not count a follower's changes sends every alert that it cannot rule out. So that those bury no news,
// it leaves out the ones that never concerned the follower, and marks the ones for which it knows of no cause.

// lookBack is how far a replica may have been behind its partition's checkpoints, or a cursor behind the pass that goes on from it.
const lookBack = 10 * time.Minute

// siftAlerts does that to one partition's. If a bookmark has been found, reported are the things that have had records since.
func (r *Reader) siftAlerts(ctx context.Context, shard store.Shard, ask *changesAsk, alerts []answer.Summary, bookmarked bool, reported []string) []answer.Summary {
	mark := ask.Marks[shard.Partition]
	if len(alerts) == 0 || mark.Pass.Redrawn || mark.OnSummary {
		return alerts
	}
	if !bookmarked {
		read := past.Time{Era: mark.Aged.Era, MS: mark.Aged.MS - clockStep}
		before := past.Time{Era: read.Era, MS: read.MS - lookBack.Milliseconds()}
		if mark.Pass.Again { // it has the time of the pass, and no longer the follower's
			return r.withoutAway(ctx, shard, ask, alerts, past.Time{})
		}
		alerts = r.withoutAway(ctx, shard, ask, alerts, before)
		var known bool
		if reported, known = past.ThingsSince(r.store, shard, read); !known {
			return alerts
		}
	}
	for i := range alerts {
		_, hasCause := slices.BinarySearch(reported, alerts[i].Thing)
		alerts[i].Again = !hasCause && (!ask.Interest.FellDue || !alerts[i].Overdue)
	}
	return alerts
}

// withoutAway leaves out the alerts of things that have been outside the follower's area since a time. It keeps all if it cannot tell.
func (r *Reader) withoutAway(ctx context.Context, shard store.Shard, ask *changesAsk, alerts []answer.Summary, since past.Time) []answer.Summary {
	var outside []string
	for i := range alerts {
		if alerts[i].Outside && alerts[i].InputCount > 0 {
			outside = append(outside, alerts[i].Thing)
		}
	}
	if slices.Sort(outside); outside == nil {
		return alerts
	}
	away, err := r.Past.Away(ctx, shard, slices.Compact(outside), since, ask.Interest.Filter, ask.Stale)
	return slices.DeleteFunc(alerts, func(s answer.Summary) bool { return err == nil && away[s.Thing] && s.Outside && s.InputCount > 0 })
}
