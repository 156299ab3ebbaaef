package standing

import (
	"slices"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
)

// A disk that has gone back to a snapshot looks like one that has only restarted. Whatever it has forgotten was saved with other
// replicas, so a replica is confirmed once it has caught up with each of them in this life. So is one that has been refilled
// from confirmed ones, and one that no map had given to the store when this life began. A disk that has never run is no exception,
// since a snapshot can be that old.

type confirmations struct {
	done     record.PartitionSet
	current  bool                            // NoteCurrent has been called
	borrowed record.PartitionSet             // refilled from one that was unconfirmed
	caughtUp map[string]*record.PartitionSet // by peer
}

// CaughtUpWith notes that a replica holds all that a peer's had at some time in this life, and whether that was unconfirmed.
// One that is emptied confirms no disk. See awaitsSuspicion for what it does before it counts again.
func (st *Standing) CaughtUpWith(l peers.Layout, p record.Partition, peer string, unconfirmed, emptied bool) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if emptied && !st.replicas.Durable().Recovering[p] {
		return
	}
	c := &st.confirmations
	if c.caughtUp == nil {
		c.caughtUp = map[string]*record.PartitionSet{}
	}
	if c.caughtUp[peer] == nil {
		c.caughtUp[peer] = new(record.PartitionSet)
	}
	c.caughtUp[peer][p] = true
	if unconfirmed && st.replicas.Durable().Recovering[p] {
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
	c.done[p] = l.Holds(self, p) && !slices.ContainsFunc(l.Holders(p), func(name string) bool {
		return name != self && (c.caughtUp[name] == nil || !c.caughtUp[name][p])
	})
}

// NoteCurrent confirms the partitions that are not the store's, once it has all the documents that were published before
// it started. It has acknowledged nothing in them that a later map would need it to remember.
func (st *Standing) NoteCurrent() {
	l := st.layout()
	st.mu.Lock()
	defer st.mu.Unlock()
	c := &st.confirmations
	for _, p := range record.AllPartitions() {
		c.done[p] = c.done[p] || !l.Holds(st.Identity.Node, p)
	}
	c.current = true
}

// IsCurrent reports whether NoteCurrent has been called.
func (st *Standing) IsCurrent() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.confirmations.current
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
