package backup

import (
	"fmt"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/alarm"
)

// AlarmOld is raised when the network has gone too long without a backup.
var AlarmOld = alarm.Declare("backup_old", alarm.Ticket)

const (
	// madeMemo says that a store has written a whole backup. Its body is the date, in RFC 3339.
	madeMemo = "backup made"
	// notedEvery spaces those memos, since documents are kept for good.
	notedEvery = 20 * time.Hour
	// oldAfter leaves a weekly job some days' grace.
	oldAfter = 9 * 24 * time.Hour
)

// lastMade passes over a date that only a wrong clock can have given, which would silence the alarm.
func lastMade(state *metadata.State) (last time.Time) {
	for _, memo := range state.Statements(madeMemo) {
		if at, err := time.Parse(time.RFC3339, string(memo.Body)); err == nil && !memo.Shared && at.After(last) && time.Until(at) < notedEvery {
			last = at
		}
	}
	return last
}

func (s *Service) noteMade() {
	if time.Since(lastMade(s.Board.State())) > notedEvery {
		s.Board.Hold(metadata.NewStatement(s.Identity, madeMemo, []byte(time.Now().UTC().Format(time.RFC3339)), false))
	}
}

// AgeAlarms returns the watch for AlarmOld. A network that has never made a backup is given as long from this store's start.
func AgeAlarms(state func() *metadata.State) func() map[string]string {
	const remedy = "Run 'entente backup' from a daily job."
	started := time.Now()
	return func() map[string]string {
		switch last := lastMade(state()); {
		case state().Rehearses():
		case last.IsZero() && time.Since(started) > oldAfter:
			return map[string]string{"backup": "No backup of this network is known. " + remedy}
		case !last.IsZero() && time.Since(last) > oldAfter && time.Since(started) > time.Hour: // after an outage, the job gets its turn first
			return map[string]string{"backup": fmt.Sprintf("The last backup was made on about %s. %s", last.Format(time.DateOnly), remedy)}
		}
		return nil
	}
}
