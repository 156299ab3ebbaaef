package standing

import (
	"slices"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
)

// A disk that has gone back to a snapshot looks like one that has only restarted. Whatever it has forgotten was saved with other
// replicas, so a replica is confirmed once it has caught up with each of them in this life. So is one that has been refilled
// or gained in this life from confirmed ones, and each of a store that has never run before.

type confirmations struct {
	done     record.PartitionSet
	borrowed record.PartitionSet             // refilled or copied from one that was unconfirmed
	caughtUp map[string]*record.PartitionSet // by peer
}

// CaughtUpWith notes that a replica holds all that a peer's had at some time in this life, and whether that was unconfirmed.
func (st *Standing) CaughtUpWith(l peers.Layout, p record.Partition, peer string, unconfirmed bool) {
	st.mu.Lock()
	defer st.mu.Unlock()
	c := &st.confirmations
	if c.caughtUp == nil {
		c.caughtUp = map[string]*record.PartitionSet{}
	}
	if c.caughtUp[peer] == nil {
		c.caughtUp[peer] = new(record.PartitionSet)
	}
	c.caughtUp[peer][p] = true
	if unconfirmed && (st.replicas.Durable().Recovering[p] || st.gains(l, p)) {
		c.done[p], c.borrowed[p] = false, true
	}
	st.confirm(l, p)
}

// confirm confirms a replica if it can be. The caller holds st.mu.
func (st *Standing) confirm(l peers.Layout, p record.Partition) {
	c, self := &st.confirmations, st.Identity.Node
	if c.done[p] {
		return
	}
	informed, _ := st.replicas.Started()
	c.done[p] = informed && !l.Holds(self, p) || l.Holds(self, p) && !slices.ContainsFunc(l.Holders(p), func(name string) bool {
		return name != self && (c.caughtUp[name] == nil || !c.caughtUp[name][p])
	})
}

// Unconfirmed returns those of some partitions in which another replica may know of more than this one remembers.
func (st *Standing) Unconfirmed(parts []record.Partition) (out []record.Partition) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, p := range parts {
		if !st.confirmations.done[p] {
			out = append(out, p)
		}
	}
	return out
}
