package store

import (
	"fmt"

	"example.org/entente/internal/platform/alarm"
)

var alarmDiskHangs = alarm.Declare("disk_hangs", alarm.Page)

// failing reports whether the disk has hung, has just refused a write, or gives nothing back.
func (s *Store) failing() bool { return s.ledger.Failing() || s.Disk.Hung() }

func (s *Store) hangAlarms() map[string]string {
	if s.Disk.Hung() {
		return map[string]string{"disk": fmt.Sprintf("The disk of %s does not answer, so its peers do its work. Check the disk, or stop the store.", s.name)}
	}
	if err := s.ledger.Unreadable(); err != nil {
		return map[string]string{"disk": fmt.Sprintf("The disk of %s fails to give reports that it holds (%v). The store keeps them, and tries again. Check the disk.", s.name, err)}
	}
	return nil
}
