package store

import (
	"fmt"
	"time"

	"example.org/entente/internal/platform/alarm"
)

// Followed says that somebody follows the queue or the change feed at this replica, which therefore keeps its judging prompt.
func (s Shard) Followed() {
	if s.pacer != nil { // a shard of rows in memory has none
		s.pacer.Followed()
	}
}

func (s writing) Uploaded(records int) time.Duration { return s.judging.Pacer.Uploaded(records) }

// UploadRest returns how long a store should let no further upload in, for the sake of the replicas that are followed.
func UploadRest(s *Store) time.Duration { return s.writer.Rest() }

var alarmDiskSlow = alarm.Declare("disk_slow", alarm.Page)

func (s *Store) slowDiskAlarms() map[string]string {
	usual, slow := s.ledger.Slow()
	if !slow {
		return nil
	}
	return map[string]string{"disk": fmt.Sprintf("The disk of %s takes about %.1f s over each write. Reports and the queue wait if a second replica's is slow too. Check the disk, and what else uses it.", s.name, usual.Seconds())}
}
