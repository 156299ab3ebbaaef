package query

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A picture that did not count a follower's changes sends every alert that it cannot rule out. So that those bury no news,
// it leaves out the ones that never concerned the follower, and marks the ones for which it knows of no cause.

// lookBack is how far a replica may have been behind its partition's checkpoints, or a cursor behind the pass that goes on from it.
const lookBack = 10 * time.Minute

// siftAlerts does that to one partition's. If a bookmark has been found, reported are the things that have had records since.
func (r *Reader) siftAlerts(ctx context.Context, shard store.Shard, ask *changesAsk, alerts []answer.Summary, bookmarked bool, reported []string) []answer.Summary {
	mark, heard := ask.Marks[shard.Partition], ask.heard(shard.Partition)
	if len(alerts) == 0 || mark.Pass.Redrawn || mark.OnSummary {
		return alerts
	}
	read, things := past.Time{Era: heard.Era, MS: heard.MS - clockStep}, thingsOf(alerts)
	if !bookmarked {
		alerts = r.withoutAway(ctx, shard, ask, alerts, past.Time{Era: read.Era, MS: read.MS - lookBack.Milliseconds()})
		var known bool
		if reported, known = differences.ThingsAmong(r.store, shard, read, things); !known || r.rejudgedSince(ctx, ask, read) {
			return alerts
		}
	}
	stirred, err := r.Differences.StirredSince(ctx, shard, things, read, ask.Stale)
	if err != nil {
		return alerts
	}
	for i := range alerts {
		_, hasCause := slices.BinarySearch(reported, alerts[i].Thing)
		alerts[i].Again = !hasCause && !stirred[alerts[i].Thing] && (!ask.Interest.FellDue || !alerts[i].Overdue)
	}
	// A linked thing to which nothing has happened was outside the area already, and the follower knows as much.
	return slices.DeleteFunc(alerts, func(s answer.Summary) bool {
		_, linked := stirred[s.Thing]
		return linked && s.Again && s.Outside && s.InputCount > 0 && !ask.Stale
	})
}

// heard returns when a follower was last up to date with a partition. A pass that sends everything again puts its own time in the mark.
func (f *feed) heard(p record.Partition) picture.Clock {
	if f.Marks[p].Pass.Again {
		return f.Heard[p]
	}
	return f.Marks[p].Aged
}

// rejudgedSince reads the journal once for all the partitions that were last read together.
func (r *Reader) rejudgedSince(ctx context.Context, ask *changesAsk, t past.Time) bool {
	if ask.rejudged == nil {
		ask.rejudged = map[past.Time]bool{}
	}
	if _, asked := ask.rejudged[t]; !asked {
		ask.rejudged[t] = r.Past.RejudgedSince(ctx, t, ask.Stale)
	}
	return ask.rejudged[t]
}

// thingsOf returns them in order, and once each.
func thingsOf(facts []answer.Summary) (things []string) {
	for i := range facts {
		things = append(things, facts[i].Thing)
	}
	slices.Sort(things)
	return slices.Compact(things)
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
	away, err := r.Differences.Away(ctx, shard, slices.Compact(outside), since, ask.Interest.Filter, ask.Stale)
	return slices.DeleteFunc(alerts, func(s answer.Summary) bool { return err == nil && away[s.Thing] && s.Outside && s.InputCount > 0 })
}
