package standing

import (
	"slices"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// Uncounted returns the partitions for which this store is part of no majority.
func (st *Standing) Uncounted(parts []record.Partition) (out []record.Partition) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, p := range parts {
		if !st.replicas.Counts(p) {
			out = append(out, p)
		}
	}
	return out
}

// Informed reports whether this store has taken the documents of the peers in reach since it started.
func (st *Standing) Informed() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	informed, _ := st.replicas.Started()
	return informed
}

// Start is replica.Set.Start.
func (st *Standing) Start(checked, caughtUp bool) {
	l := st.layout()
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.replicas.Start(checked, caughtUp) {
		st.changed.Raise()
	}
	for _, p := range record.AllPartitions() {
		st.confirm(l, p)
	}
}

// Ready reports whether this store may write and answer for a partition.
func (st *Standing) Ready(l peers.Layout, p record.Partition) bool {
	return st.State(l, p) == replica.Ready && l.Holds(st.Identity.Node, p)
}

// State returns that of a replica.
func (st *Standing) State(l peers.Layout, p record.Partition) replica.State {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.replicas.State(l, p)
}

// WasReady reports whether this store may give stale answers for a partition. A move that
// cannot finish, for want of a majority, must not take those away too.
func (st *Standing) WasReady(l peers.Layout, p record.Partition) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	_, caughtUp := st.replicas.Started()
	return caughtUp && (!st.replicas.Durable().Recovering[p] || st.stranded(l)) && slices.ContainsFunc(l.Maps(), func(m *placement.Map) bool {
		return m.Holds(st.Identity.Node, p) && st.replicas.HasCopied(m, p)
	})
}

// AllReady returns the partitions for which Ready holds.
func (st *Standing) AllReady(l peers.Layout) []record.Partition {
	held := record.PartitionsWhere(func(p record.Partition) bool { return l.Holds(st.Identity.Node, p) })
	st.mu.Lock()
	defer st.mu.Unlock()
	return slices.DeleteFunc(held, func(p record.Partition) bool { return st.replicas.State(l, p) != replica.Ready })
}

// Unready returns the partitions that this store holds, and may not answer for.
func (st *Standing) Unready(l peers.Layout) []record.Partition {
	st.mu.Lock()
	unready := record.PartitionsWhere(func(p record.Partition) bool { return st.replicas.State(l, p) != replica.Ready })
	st.mu.Unlock()
	return slices.DeleteFunc(unready, func(p record.Partition) bool { return !l.Holds(st.Identity.Node, p) })
}

// Gained returns the partitions that the map in force has brought to this store, and that it has yet to copy.
func (st *Standing) Gained(l peers.Layout) (set record.PartitionSet) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, p := range record.AllPartitions() {
		set[p] = !l.Settled() && !l.Before[0].Holds(st.Identity.Node, p) && !st.replicas.HasCopied(l.Now, p)
	}
	return set
}

// Hear notes a source for a partition, if one is named, and takes the replica as far toward ready as its sources allow.
func (st *Standing) Hear(l peers.Layout, p record.Partition, losses int, name string, source replica.Source) {
	broken, regained := st.ledger.Broken(p), st.ledger.Regained(p)
	replicas := &st.replicas
	st.mu.Lock()
	defer st.mu.Unlock()
	// A source may have brought word of a rival map, under which more was saved.
	if replicas.Whole(l, p) || st.losses[p] != losses || broken || replicas.Durable().Dropping[p] || !l.Same(st.layout()) {
		return
	}
	if name != "" {
		replicas.AddSource(p, name, source)
	}
	if st.undeclared[p] = nil; replicas.Durable().Recovering[p] {
		// A loss is declared first, so that whoever takes this store's word learns of it.
		// And the documents that it has been given must outlast a restart, as its word will.
		switch coverage, state := replicas.Coverage(l, st.Identity.Node, p), st.Board.State(); {
		case coverage == replica.Pending:
		case coverage == replica.Lost && (!st.setAside[p] || !regained) && !declared(state, DiskName(st.Identity.Node, st.Incarnation), p):
			st.undeclared[p] = st.lossOf(st.Identity.Node, p)
		case coverage == replica.Covered && st.awaitsSuspicion(l, p):
		case state == st.Board.Saved():
			replicas.Recover(p)
			st.confirmations.done[p], st.dirty = !st.confirmations.borrowed[p], true
			st.confirm(l, p)
		}
	}
	if !st.awaitsAbsent(l, p) && replicas.FinishCopy(l, st.own(l, p), p, st.gone(p)) {
		st.dirty = true
	}
	if replicas.Whole(l, p) {
		st.mends++
		st.changed.Raise()
	}
}

func (st *Standing) own(l peers.Layout, p record.Partition) replica.Own {
	return replica.Own{Name: st.Identity.Node, Disk: DiskName(st.Identity.Node, st.Incarnation), MapUnsaved: !st.HasSaved(l), Unconfirmed: !st.confirmations.done[p]}
}

func (st *Standing) gone(p record.Partition) replica.Gone {
	return replica.Gone{Dead: st.Dead, Declared: func(disk string) bool { return declared(st.Board.Saved(), disk, p) }}
}

// HeldUp returns the partitions for which replica.Set.HeldUpBy names disks, and those disks, which may repeat.
func (st *Standing) HeldUp(l peers.Layout) (parts []record.Partition, disks []string) {
	unready := st.Unready(l)
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, p := range unready {
		if by := st.replicas.HeldUpBy(l, st.own(l, p), p, st.gone(p)); len(by) > 0 {
			parts, disks = append(parts, p), append(disks, by...)
		}
	}
	return parts, disks
}

// HasSaved reports whether this store would still know of a layout's map after a restart.
func (st *Standing) HasSaved(l peers.Layout) bool {
	m := st.Board.Saved().Map(st.Identity.Network)
	return m != nil && m.ID >= l.ID()
}

// BeginDrop is replica.Set.BeginDrop, unless the layout has changed.
func (st *Standing) BeginDrop(l peers.Layout, strays []record.Partition) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	if !l.Same(st.layout()) {
		return false
	}
	for _, p := range strays {
		st.replicas.BeginDrop(p)
		st.forget(p)
	}
	return true
}

// Release is replica.Set.Release.
func (st *Standing) Release(parts []record.Partition) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, p := range parts {
		st.replicas.Release(p)
		st.forget(p)
	}
}

// IsDropping reports whether any of some replicas is being deleted.
func (st *Standing) IsDropping(parts []record.Partition) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return slices.ContainsFunc(parts, func(p record.Partition) bool { return st.replicas.Durable().Dropping[p] })
}

// RecoveringUnowned returns the partitions that are in doubt here, and are not this store's.
func (st *Standing) RecoveringUnowned(l peers.Layout) []record.Partition {
	st.mu.Lock()
	defer st.mu.Unlock()
	return record.PartitionsWhere(func(p record.Partition) bool {
		return st.replicas.Durable().Recovering[p] && !l.Holds(st.Identity.Node, p)
	})
}
