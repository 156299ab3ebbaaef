package store

import (
	"fmt"

	"example.org/entente/internal/platform/alarm"
)

var alarmDiskHangs = alarm.Declare("disk_hangs", alarm.Page)

// failing reports whether the disk has hung, or has just refused a write.
func (s *Store) failing() bool { return s.ledger.Failing() || s.Disk.Hung() }

func (s *Store) hangAlarms() map[string]string {
	if s.Disk.Hung() {
		return map[string]string{"disk": fmt.Sprintf("The disk of %s does not answer, so its peers do its work. Check the disk, or stop the store.", s.name)}
	}
	return nil
}
