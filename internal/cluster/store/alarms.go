package store

import (
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
)

var (
	alarmDiskDamaged  = alarm.Declare("disk_damaged", alarm.Ticket)
	alarmDiskRefuses  = alarm.Declare("disk_refuses", alarm.Page)
	alarmPartnerFault = alarm.Declare("partner_fault", alarm.Ticket)
	alarmMoved        = alarm.Declare("store_moved", alarm.Ticket)
	alarmFormerServes = alarm.Declare("former_store_serves", alarm.Page)
)

// AlarmNoMajority is raised while some partition takes no writes, for want of stores.
var AlarmNoMajority = alarm.Declare("no_majority", alarm.Page)

func (s *Store) noteDamage(what any) {
	s.Alarms.Note(alarmDiskDamaged, "disk", "%v. %s is refilling from its peers. Check its disk.", what, s.name)
}

func (s *Store) noteRefusal(err error) {
	s.Alarms.Note(alarmDiskRefuses, "write", "%s cannot write to disk: %v. Free some space, or replace the disk.", s.name, err)
}

func (s *Store) notePartnerFault(partner string, err error) {
	s.Alarms.Note(alarmPartnerFault, "partner "+partner, "%v. Tell the operator of %s.", err, partner)
}

// peersDown returns the stores that share a partition with this one, and do not answer.
func (s *Store) peersDown(l layout) []string {
	held := record.PartitionsWhere(func(p record.Partition) bool { return l.Holds(s.name, p) })
	names := replicasOf(l, held)
	for _, p := range s.unready(l) { // which may be waiting for the stores that it is leaving
		names = append(names, slices.DeleteFunc(slices.Clone(l.Holders(p)), func(name string) bool { return slices.Contains(names, name) })...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !s.peer(name).Dead() })
}

// HasMajority reports whether, as far as this store knows, every partition has one.
func (s *Store) HasMajority() bool { return len(s.majorityAlarms()) == 0 }

// HasAnyMajority reports whether, as far as this store knows, some partition that it holds has one.
func (s *Store) HasAnyMajority() bool {
	l := s.layout()
	// Thousands of devices probe a store just when it is slow, and one partition is as a rule enough to tell.
	if p := record.Partition(slices.IndexFunc(record.AllPartitions(), func(p record.Partition) bool { return l.Holds(s.name, p) })); l.Settled() {
		replicas := l.Now.Replicas(p)
		if len(slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return s.peer(name).Dead() || !s.peer(name).counts(p) })) >= placement.Majority(len(replicas)) && l.Holds(s.name, p) {
			return true
		}
	}
	stuck, _ := s.withoutMajority(l)
	set := setOf(stuck)
	return len(stuck) == 0 || slices.ContainsFunc(record.AllPartitions(), func(p record.Partition) bool { return l.Holds(s.name, p) && !set[p] })
}

// withoutMajority returns the partitions that have none while some peers are down.
func (s *Store) withoutMajority(l layout) (stuck []record.Partition, down []string) {
	if down = s.peersDown(l); len(down) == 0 {
		return nil, nil
	}
	return record.PartitionsWhere(func(p record.Partition) bool {
		lacks := func(m *placement.Map) bool {
			return len(slices.DeleteFunc(slices.Clone(m.Replicas(p)), func(name string) bool {
				return slices.Contains(down, name) || !s.peer(name).counts(p)
			})) < placement.Majority(len(m.Replicas(p)))
		}
		// One that is still to be copied needs a majority of the map that it is leaving too.
		return lacks(l.Now) || slices.ContainsFunc(l.Before, lacks) && l.Holds(s.name, p) && !s.ready(l, p)
	}), down
}

func (s *Store) majorityAlarms() map[string]string {
	stuck, down := s.withoutMajority(s.layout())
	if len(stuck) == 0 {
		return nil
	}
	return map[string]string{s.home: fmt.Sprintf("%s cannot reach %.200s, so %d partitions have no majority, and take no writes. A store that is refilling counts toward none. "+
		"Bring those stores back, on other machines and empty disks if need be; do not replace them.",
		s.name, strings.Join(down, ", "), len(stuck))}
}

// counts reports whether the peer is believed to count toward a partition's majority, if it is up.
func (p *peer) counts(part record.Partition) bool {
	if p.Self() {
		return len(p.store.standing.uncounted([]record.Partition{part})) == 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.uncounted[part]
}
