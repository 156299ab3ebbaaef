package condition

import (
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
)

// Majorities tells which of one store's partitions have a majority, from what that store knows. It makes no call.
type Majorities struct {
	Network  string
	Peers    *peers.Table
	Standing *standing.Standing
	// Counts reports whether a store is believed to count toward a partition's majority, if it is up.
	Counts func(store string, p record.Partition) bool
}

// AlarmNoMajority is raised while some partition takes no writes, for want of stores.
var AlarmNoMajority = alarm.Declare(alarm.NoMajority, alarm.Page)

// PeersDown returns the stores that share a partition with this one, and do not answer.
func (v *Majorities) PeersDown(l peers.Layout) []string {
	held := record.PartitionsWhere(func(p record.Partition) bool { return l.Holds(v.Peers.Self, p) })
	names := l.Now.ReplicasOfAny(held)
	for _, p := range v.Standing.Unready(l) { // which may be waiting for the stores that it is leaving
		names = append(names, slices.DeleteFunc(slices.Clone(l.Holders(p)), func(name string) bool { return slices.Contains(names, name) })...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !v.Peers.Get(name).Dead() })
}

// All reports whether, as far as this store knows, every partition has one.
func (v *Majorities) All() bool { return len(v.Alarms()) == 0 }

// Any reports whether, as far as this store knows, some partition that it holds has one.
func (v *Majorities) Any() bool {
	l := v.Peers.Layout()
	// Thousands of devices probe a store just when it is slow, and one partition is as a rule enough to tell.
	if p := record.Partition(slices.IndexFunc(record.AllPartitions(), func(p record.Partition) bool { return l.Holds(v.Peers.Self, p) })); l.Settled() {
		replicas := l.Now.Replicas(p)
		if len(slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return v.Peers.Get(name).Dead() || !v.Counts(name, p) })) >= placement.Majority(len(replicas)) && l.Holds(v.Peers.Self, p) {
			return true
		}
	}
	stuck, _ := v.withoutMajority(l)
	set := record.SetOf(stuck)
	return len(stuck) == 0 || slices.ContainsFunc(record.AllPartitions(), func(p record.Partition) bool { return l.Holds(v.Peers.Self, p) && !set[p] })
}

// withoutMajority returns the partitions that have none while some peers are down.
func (v *Majorities) withoutMajority(l peers.Layout) (stuck []record.Partition, down []string) {
	if down = v.PeersDown(l); len(down) == 0 {
		return nil, nil
	}
	return record.PartitionsWhere(func(p record.Partition) bool {
		lacks := func(m *placement.Map) bool {
			return len(slices.DeleteFunc(slices.Clone(m.Replicas(p)), func(name string) bool {
				return slices.Contains(down, name) || !v.Counts(name, p)
			})) < placement.Majority(len(m.Replicas(p)))
		}
		// One that is still to be copied needs a majority of the map that it is leaving too.
		return lacks(l.Now) || slices.ContainsFunc(l.Before, lacks) && l.Holds(v.Peers.Self, p) && !v.Standing.Ready(l, p)
	}), down
}

// Alarms returns the message of AlarmNoMajority by network, while it stands.
func (v *Majorities) Alarms() map[string]string {
	l := v.Peers.Layout()
	stuck, down := v.withoutMajority(l)
	if len(stuck) == 0 {
		return nil
	}
	text := fmt.Sprintf("%s cannot reach %.200s, so %d partitions have no majority, and take no writes. A store that is refilling counts toward none. "+
		"Bring those stores back, on other machines and empty disks if need be; do not replace them.",
		v.Peers.Self, strings.Join(down, ", "), len(stuck))
	if held, _ := v.Standing.HeldUp(l); len(held) > 0 {
		text += " They alone could have what a moved store saved before its disk was emptied. If they are gone for good, 'entente accept-loss' goes on without that."
	}
	return map[string]string{v.Network: text}
}
