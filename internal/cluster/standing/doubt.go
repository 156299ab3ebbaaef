package standing

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/alarm"
)

var (
	alarmDiskDamaged = alarm.Declare("disk_damaged", alarm.Ticket)
	alarmDiskRefuses = alarm.Declare("disk_refuses", alarm.Page)
)

func (st *Standing) noteDamage(what any) {
	st.Alarms.Note(alarmDiskDamaged, "disk", "%v. %s is refilling from its peers. Check its disk.", what, st.Identity.Node)
}

// NoteRefusal raises the alarm for a write that the disk has refused.
func (st *Standing) NoteRefusal(err error) {
	st.Alarms.Note(alarmDiskRefuses, "write", "%s cannot write to disk: %v. Free some space, or replace the disk.", st.Identity.Node, err)
}

// Refilled reports whether the disk has been whole at some time since it was last put in doubt.
func (st *Standing) Refilled() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	var under placement.ID
	if st.replicas.Durable().Emptied {
		under = st.layout().ID()
	}
	st.dirty = st.replicas.NoteRefill(under) || st.dirty
	return st.replicas.Durable().Refilled
}

// doubtDisk makes every replica recover, and begins an incarnation unless one has only just begun. It is named
// for the present life if it can be: the disk was already in place for all of that.
func (st *Standing) doubtDisk(life frontier.Life) {
	if !st.doubtedInLife {
		st.Incarnation = quorum.Incarnation{Disk: life}
	} else if slices.Contains(st.replicas.Durable().Recovering[:], false) {
		st.Incarnation = freshIncarnation()
	}
	// An emptied disk has forgotten its count, and a peer that is away may remember it. The time puts this doubt
	// after those. If the clock is slow, that peer's memory only causes one doubt more.
	st.Doubts = max(st.Doubts+1, uint64(life.Began().Unix()))
	st.caughtAt, st.doubtedInLife = time.Time{}, true
	st.replicas.SuspectDisk()
	for _, p := range record.AllPartitions() {
		st.forget(p)
	}
}

// forget voids what rested on a replica's holdings.
func (st *Standing) forget(p record.Partition) {
	st.undeclared[p], st.setAside[p], st.dirty = nil, false, true
	st.losses[p]++
	for _, points := range st.Imports {
		points[p] = watermark.Point{}
	}
	for _, points := range st.Left {
		points[p] = watermark.Point{}
	}
	st.changed.Raise()
}

// Lose is called by the ledger when part of a partition is unreadable.
func (st *Standing) Lose(p record.Partition, err error) {
	st.mu.Lock()
	st.Incarnation.Losses++
	onlyThis := st.setAside[p] || !st.replicas.Durable().Recovering[p]
	st.replicas.Suspect(p)
	st.forget(p)
	st.setAside[p] = onlyThis && st.ledger != nil // before Load, nothing is known of the replica
	st.mu.Unlock()
	st.noteDamage(fmt.Errorf("partition %d: %w", p, err))
}

// LossCounts returns how often each partition has been put in doubt.
func (st *Standing) LossCounts() [record.Partitions]int {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.losses
}

// CaughtOut doubts the disk if a clue has just shown it to be old. It returns whether one has, and lately.
func (st *Standing) CaughtOut(shown bool) (caught, lately bool) {
	const oneEvent = 10 * time.Minute
	st.mu.Lock()
	news := shown && st.caughtAt.IsZero()
	if news {
		st.doubtDisk(st.Life)
		st.caughtAt = time.Now()
	}
	at := st.caughtAt
	st.mu.Unlock()
	if news {
		st.noteDamage("the disk lacks what it once sent to a partner or a device")
		st.Save()
	}
	return !at.IsZero(), time.Since(at) < oneEvent
}

// DiskName is how a metadata.Loss names a store's incarnation.
func DiskName(store string, i quorum.Incarnation) string {
	return fmt.Sprintf("%s/%016x/%d", store, uint64(i.Disk), i.Losses)
}

// lossOf returns the loss that a store must declare before it counts again for a partition whose
// coverage is lost. It is nil while the map may be long past. The caller holds st.mu.
func (st *Standing) lossOf(self string, p record.Partition) *metadata.Loss {
	if st.replicas.Durable().Blank {
		return nil
	}
	disks, all := st.replicas.LostDisks(p)
	disks = append(disks, DiskName(self, st.Incarnation))
	slices.Sort(disks)
	return &metadata.Loss{Disks: disks, Documents: all, Emptied: st.replicas.Durable().Emptied}
}

func declared(state *metadata.State, disk string, p record.Partition) bool {
	return slices.ContainsFunc(state.Losses(), func(l metadata.Loss) bool {
		return slices.Contains(l.Disks, disk) && slices.Contains(l.Partitions, p)
	})
}

// TakeUndeclared returns the losses that keep replicas recovering or copying until they are declared. Hear finds each again until it is.
func (st *Standing) TakeUndeclared() []metadata.Loss {
	losses := map[string]*metadata.Loss{}
	st.mu.Lock()
	for p, loss := range st.undeclared {
		if loss != nil {
			key := strings.Join(loss.Disks, " ")
			if losses[key] == nil {
				losses[key] = loss
			}
			losses[key].Partitions, st.undeclared[p] = append(losses[key].Partitions, record.Partition(p)), nil
		}
	}
	st.mu.Unlock()
	var all []metadata.Loss
	for _, key := range slices.Sorted(maps.Keys(losses)) {
		loss := *losses[key]
		// Each round of declarations keeps its partitions waiting, so one covers all that the store held.
		if loss.Suspicion != nil && !loss.Suspicion.Emptied {
			loss.Partitions = slices.Compact(slices.Sorted(slices.Values(append(heldBefore(st.layout(), loss.Suspicion.Absent), loss.Partitions...))))
		}
		all = append(all, loss)
	}
	return all
}

// Stranded reports whether the store has lost its documents, and is the only one in the map of its folder.
func (st *Standing) Stranded() bool {
	l := st.layout()
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.stranded(l)
}

func (st *Standing) stranded(l peers.Layout) bool {
	return st.replicas.Durable().Blank && l.Settled() && len(l.Now.Stores) == 1
}

// TrustMap takes an operator's attempt to end a loss as word that the map in force here is the network'st.
func (st *Standing) TrustMap() {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.replicas.Durable().Blank {
		st.replicas.SetBlank(false)
		st.dirty = true
		st.changed.Raise()
	}
}
