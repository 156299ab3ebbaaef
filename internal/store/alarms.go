package store

import (
	"example.org/entente/internal/platform/alarm"
)

var alarmPartnerFault = alarm.Declare("partner_fault", alarm.Ticket)

func (s *Store) notePartnerFault(partner string, err error) {
	s.Alarms.Note(alarmPartnerFault, "partner "+partner, "%v. Tell the operator of %s.", err, partner)
}
