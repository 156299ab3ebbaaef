package standing

import (
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
)

// What a disk that has gone back to a snapshot has forgotten may have been on one other disk alone. If that is lost too, nothing can
// tell the first from one that has only restarted. So a store that has lost its disk cannot speak for what it once held.

// Emptied reports whether the store has lost its notes or its documents, and has yet to refill.
func (st *Standing) Emptied() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.replicas.Durable().Emptied
}

// awaitsSuspicion reports whether an emptied replica must not count yet, since its refill rests on unconfirmed ones.
// It goes on once a loss is suspected, so that whoever takes its word learns of that. The caller holds st.mu.
func (st *Standing) awaitsSuspicion(l peers.Layout, p record.Partition) bool {
	const heardWithin = 10 * time.Second
	if !st.replicas.Durable().Emptied {
		return false
	}
	self := st.Identity.Node
	disk := DiskName(self, st.Incarnation) + "/emptied"
	unsure, unheard := st.replicas.Unsure(l, self, p)
	// Every replica stays unconfirmed until it has met one that is away, which may then have what they lack.
	if !unsure || slices.ContainsFunc(unheard, st.Dead) || st.Board.Saved().HasSuspected(disk, p) {
		st.unsureSince[p] = time.Time{}
		return false
	}
	if st.unsureSince[p].IsZero() {
		st.unsureSince[p] = time.Now()
	}
	if len(unheard) == 0 || time.Since(st.unsureSince[p]) > heardWithin {
		st.undeclared[p] = &metadata.Loss{Disks: []string{disk}, Suspicion: &metadata.Suspicion{Absent: self, Emptied: true}}
	}
	return true
}

// CanAllay reports whether a loss is suspected for want of this store, and it still has the disk that it had then.
func (st *Standing) CanAllay(s *metadata.Suspicion) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	d := st.replicas.Durable()
	return s.Absent == st.Identity.Node && !s.Emptied && !d.Emptied && (d.RefilledUnder == "" || d.RefilledUnder < s.Map)
}
