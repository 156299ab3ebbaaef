package standing

import (
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// awaitsAbsent reports whether a copy must not finish yet, since a store that it has not heard may alone hold saved reports.
// It goes on once a loss is suspected, so that whoever takes this store's word learns of that. The caller holds st.mu.
func (st *Standing) awaitsAbsent(l peers.Layout, p record.Partition) bool {
	// The partition answers nobody meanwhile, so a store that is only slow is not waited for long.
	const heardWithin = 2 * time.Second
	saved := st.Board.Saved()
	for _, name := range st.replicas.Unheard(l, st.own(l, p), p, st.gone(p)) {
		// One name serves every store that copies for this map, so that one hand-over ends all their suspicions.
		disk := fmt.Sprintf("%s/absent/%s/%x", name, l.ID(), l.Now.Addressing())
		if saved.HasHandedOver(name) || saved.HasSuspected(disk, p) {
			continue
		}
		if st.absentSince[p].IsZero() {
			st.absentSince[p] = time.Now()
		}
		if st.Dead(name) || time.Since(st.absentSince[p]) > heardWithin {
			st.undeclared[p] = &metadata.Loss{Disks: []string{disk}, Suspicion: &metadata.Suspicion{Absent: name, Map: l.ID()}}
		}
		return true
	}
	st.absentSince[p] = time.Time{}
	return false
}

// heldBefore returns the partitions that a store held under the maps that a layout is moving from.
func heldBefore(l peers.Layout, store string) []record.Partition {
	return record.PartitionsWhere(func(p record.Partition) bool {
		return slices.ContainsFunc(l.Before, func(m *placement.Map) bool { return m.Holds(store, p) })
	})
}
