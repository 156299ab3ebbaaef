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
	alarmMoved        = alarm.Declare("store_moved", alarm.Ticket)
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

// peersDown returns the stores that share a partition with this one, and do not answer.
func (s *Store) peersDown(l layout) []string {
	held := partitionsWhere(func(p record.Partition) bool { return l.holds(s.name, p) })
	return slices.DeleteFunc(replicasOf(l, held), func(name string) bool { return !s.peer(name).dead() })
}

// HasMajority reports whether, as far as this store knows, every partition has one.
func (s *Store) HasMajority() bool { return len(s.majorityAlarms()) == 0 }

func (s *Store) majorityAlarms() map[string]string {
	l := s.layout()
	down := s.peersDown(l)
	if len(down) == 0 || l.now.WithoutMajority(down) == 0 {
		return nil
	}
	return map[string]string{s.home: fmt.Sprintf("%s cannot reach %.200s, so %d partitions have no majority, and take no writes. "+
		"Bring those stores back, on other machines and empty disks if need be; do not replace them.",
		s.name, strings.Join(down, ", "), l.now.WithoutMajority(down))}
}
