// Package condition lets any store find out how all the stores of its network are, with or without a majority.
// Self-repair and the health report both start from it.
//
// No store watches the whole network. Each one times the silence of the few with which it shares a
// partition, and says so in its Report. Monitor.Poll asks every store for that, once, and only on demand.
package condition

import (
	"time"

	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
)

// A Report is one store's account of itself and of its neighbours.
type Report struct {
	Map        placement.ID // in force there
	LastRepair int          // see metadata.State.LastRepair

	// Unready holds the State of each of its replicas that is not Ready.
	Unready map[record.Partition]replica.State
	// Sound means that nothing puts the store as a whole in doubt, so that it could take more partitions.
	Sound   bool
	Failing bool // its disk takes no writes
	Merging bool // large blocks are moving through it, or waiting to

	Records              map[record.Partition]int64 // how many each of its replicas has
	HeldBytes, FreeBytes int64
	DiskBytes            int64 // the size of its disk, or 0 if that is not known

	// Silent says for how long each store that shares a partition with it has not answered.
	Silent   map[string]time.Duration
	Backlogs map[string]Backlog // by partner
	Alarms   []alarm.Alarm
}

// A Backlog is what a store has yet to import from one partner, for the partitions that it imports.
type Backlog struct {
	Records, Urgent int64
	Linked          bool   // it reaches a gateway that has a link to the partner
	Stall           string // where and why it stands still, if it does
}

// Reports holds, by name, the Report of each store that answered a poll.
type Reports map[string]*Report

// Serves reports whether a store answered, can write, and is Ready for a partition that it holds.
func (rs Reports) Serves(store string, p record.Partition) bool {
	r := rs[store]
	return r != nil && !r.Failing && r.Unready[p] == replica.Ready
}

// Dead returns for how long each dead store of a map has been so. A store is dead if it did not answer the poll, and
// every neighbour that did answer finds it silent too. One that holds no partition has no neighbour, and is left out.
func (rs Reports) Dead(m *placement.Map) map[string]time.Duration {
	dead, heard := map[string]time.Duration{}, map[string]bool{}
	for _, replicas := range m.Partitions {
		for _, store := range replicas {
			for _, neighbour := range replicas {
				if rs[store] != nil || rs[neighbour] == nil {
					continue
				}
				if silence, silent := rs[neighbour].Silent[store]; silent {
					dead[store] = max(dead[store], silence) // a neighbour that has restarted knows of less
				} else {
					heard[store] = true
				}
			}
		}
	}
	for store := range heard {
		delete(dead, store)
	}
	return dead
}
