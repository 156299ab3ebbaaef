package store

import (
	"time"

	"entente/internal/placement"
	"entente/internal/platform/alarm"
	"entente/internal/route"
)

// A network that goes back to an earlier map has either started again on earlier stores, or has two sites, which each
// say that theirs is in force. Neither site can vouch for what the other has saved. So its import points wait to see.

// twoSitesShowWithin is longer than a site takes to hear what the other has said, and answer.
const twoSitesShowWithin = 3 * time.Minute

// runTwoSites notes when each other network goes back to an earlier map.
func (s *Store) runTwoSites() {
	for last := map[string]placement.ID{}; ; {
		changed, state := s.Board.Changed(), s.Board.State()
		for _, origin := range state.Others() {
			m := state.Map(origin)
			if m == nil {
				continue
			}
			if m.ID < last[origin] {
				if before, again := s.wentBack.Swap(origin, time.Now()); again && time.Since(before.(time.Time)) < alarm.Linger {
					s.Alarms.Note(route.AlarmCopied, origin, "%s keeps going back to an earlier map, so two sites are running as that network, and its import point stands still. "+
						"Have its operator stand down the former site, or switch off the copy.", origin)
				}
			}
			last[origin] = m.ID
		}
		if !pause(s.ctx, time.Hour, changed) {
			return
		}
	}
}

func (s *Store) mayHaveTwoSites(origin string) bool {
	at, ever := s.wentBack.Load(origin)
	return ever && time.Since(at.(time.Time)) < twoSitesShowWithin
}
