package store

import (
	"fmt"
	"slices"
	"strings"

	"entente/internal/platform/alarm"
	"entente/internal/record"
)

var (
	alarmDiskDamaged  = alarm.Declare("disk_damaged", alarm.Ticket)
	alarmDiskRefuses  = alarm.Declare("disk_refuses", alarm.Page)
	alarmPartnerFault = alarm.Declare("partner_fault", alarm.Ticket)
	alarmNoMajority   = alarm.Declare("no_majority", alarm.Page)
	alarmFork         = alarm.Declare("fork", alarm.Page)
)

func (s *Store) noteDamage(what any) {
	s.Alarms.Note(alarmDiskDamaged, "disk", "%v. %s is refilling from its peers. Check its disk.", what, s.name)
}

func (s *Store) noteRefusal(err error) {
	s.Alarms.Note(alarmDiskRefuses, "write", "%s cannot write to disk: %v. Free some space, or replace the disk.", s.name, err)
}

func (s *Store) notePartnerFault(partner string, err error) {
	s.Alarms.Note(alarmPartnerFault, "partner "+partner, "%v. Tell the operator of %s.", err, partner)
}

// withoutMajority returns this store's partitions of which it reaches too few replicas.
func (s *Store) withoutMajority(l layout) []record.Partition {
	return partitionsWhere(func(p record.Partition) bool {
		replicas := l.now.Replicas(p)
		return l.now.Holds(s.name, p) && len(replicas)-len(s.deadAmong(replicas)) < majority(replicas)
	})
}

func (s *Store) deadAmong(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !s.peer(name).dead() })
}

// HasMajority reports whether this store reaches a majority of the replicas of all its partitions.
func (s *Store) HasMajority() bool { return len(s.withoutMajority(s.layout())) == 0 }

func (s *Store) majorityAlarms() map[string]string {
	l := s.layout()
	parts := s.withoutMajority(l)
	if len(parts) == 0 {
		return nil
	}
	return map[string]string{s.home: fmt.Sprintf("%s cannot reach %.200s, so %d partitions have no majority, and take no writes. "+
		"Bring those stores back, on other machines and empty disks if need be; do not replace them.",
		s.name, strings.Join(s.deadAmong(replicasOf(l, parts)), ", "), len(parts))}
}
