package store

import "entente/internal/platform/alarm"

var (
	alarmDiskDamaged  = alarm.Declare("disk_damaged", alarm.Ticket)
	alarmDiskRefuses  = alarm.Declare("disk_refuses", alarm.Page)
	alarmPartnerFault = alarm.Declare("partner_fault", alarm.Ticket)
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
