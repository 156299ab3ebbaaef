package linking

import (
	"slices"
	"time"

	"example.org/entente/internal/model/record"
)

// recentCuts are those that a store's hosts have lately been judged for, the oldest first. Every store that takes part in a list asks it for their rows.
type recentCuts []recentCut

type recentCut struct {
	ids    []uint64 // in order
	policy string
	parts  []record.Partition
	at     time.Time
}

// has reports whether some partitions' hosts need not be judged again for a round.
//
// A long export keeps its cut, and the guests behind its rows must not grow much older than the claims beside them. But a store that only
// wants rows makes many calls in one round. If each had the hosts judged again, a slow round would grow slower with every call.
func (all recentCuts) has(r *round, parts []record.Partition) bool {
	return !slices.ContainsFunc(r.IDs, func(id uint64) bool {
		return !slices.ContainsFunc(all, func(c recentCut) bool {
			_, among := slices.BinarySearch(c.ids, id)
			return among && c.policy == r.Began.PolicyVersion && slices.Equal(c.parts, parts) && (r.HostsOnly || time.Since(c.at) <= time.Second)
		})
	})
}

func (all recentCuts) with(r *round, parts []record.Partition) recentCuts {
	const most = 256
	return append(all[max(0, len(all)+1-most):], recentCut{r.IDs, r.Began.PolicyVersion, parts, time.Now()})
}
