package store

import (
	"cmp"
	"slices"
	"sync/atomic"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// An outset is when a round of repair began, by the network's time, and under which map.
type outset struct {
	timeline.Instant
	under placement.ID
}

// caughtUp has, for each partition, the last round after which this store held all that one peer had.
type caughtUp [record.Partitions]atomic.Pointer[outset]

// CaughtUpTo returns a time such that this replica holds all that was saved in a partition, or shown by a read, before it.
// It makes no call, but goes by the rounds of repair. So it stands still while the store is cut off or behind, and is unknown while partitions move.
func CaughtUpTo(s *Store, p record.Partition) (timeline.Instant, bool) {
	l := s.layout()
	replicas := l.Now.Replicas(p)
	if !l.Settled() || !s.standing.Ready(l, p) {
		return timeline.Instant{}, false
	} else if len(replicas) == 1 {
		return s.Keeper.ExactEstimate()
	}
	var times []timeline.Instant
	for _, name := range replicas {
		if o := s.peer(name).caughtUp[p].Load(); name != s.name && o != nil && o.under == l.ID() {
			times = append(times, o.Instant)
		}
	}
	others := len(replicas) / 2 // which make a majority with this one
	if len(times) < others {
		return timeline.Instant{}, false
	}
	slices.SortFunc(times, func(a, b timeline.Instant) int { return cmp.Or(cmp.Compare(b.Era, a.Era), cmp.Compare(b.MS, a.MS)) })
	return times[others-1], true
}
