package store

import (
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
)

// A network that goes back to an earlier map has either started again on earlier stores, or has two sites, which each
// say that theirs is in force. Neither site can vouch for what the other has saved. So its import and picture points wait to see.

// twoSitesShowWithin is longer than a site takes to hear what the other has said, and answer.
const twoSitesShowWithin = 3 * time.Minute

// A setback is a network's last going back to an earlier map.
type setback struct {
	at   time.Time
	lone bool // it is known to have followed no other closely, as after a restore
}

// A siteNote is what a restart must not forget of another network's sites.
type siteNote struct {
	Map  placement.ID // under which it last said that it runs
	Held bool         // its points wait, and after a restart they wait afresh
}

// openTwoSites follows the loading of the standing.
func (s *Store) openTwoSites() {
	if s.standing.Sites == nil {
		s.standing.Sites = map[string]siteNote{}
	}
	for key, note := range s.standing.Sites {
		if seen, ok := sightingOf(key); ok && note.Held {
			s.sighted.Store(seen, time.Now())
		} else if m := s.Board.State().Map(key); note.Held || m != nil && m.ID < note.Map {
			s.wentBack.Store(key, setback{at: time.Now()})
		}
	}
}

// runTwoSites notes when each other network goes back to an earlier map.
func (s *Store) runTwoSites() {
	for last := map[string]placement.ID{}; ; {
		changed, state, wait := s.Board.Changed(), s.Board.State(), time.Hour
		for _, origin := range state.Others() {
			m := state.Map(origin)
			if m == nil {
				continue
			}
			if m.ID < last[origin] {
				again := time.Since(s.lastSetback(origin).at) < alarm.Linger
				if s.wentBack.Store(origin, setback{time.Now(), !again}); again {
					s.Alarms.Note(route.AlarmCopied, origin, "%s keeps going back to an earlier map, so two sites are running as that network, and its import point stands still. "+
						"Have its operator stand down the former site, or switch off the copy.", origin)
				}
			}
			last[origin] = m.ID
			held := s.wentBackLately(origin)
			if s.standing.noteSite(origin, siteNote{m.ID, held}); held {
				wait = time.Second
			}
		}
		if !host.Pause(s.ctx, wait, changed) {
			return
		}
	}
}

func (st *standing) noteSite(key string, note siteNote) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.Sites[key] != note {
		st.Sites[key], st.dirty = note, true
	}
}

// mayHaveTwoSites also asks the gateways, since a site that was left by a move has the same map.
func (s *Store) mayHaveTwoSites(origin string) bool {
	return s.wentBackLately(origin) || s.hasSecondSite(origin)
}

// holdsCarriedPoint lets one setback pass while there is no link. The file itself may have
// brought word of it, no second site can then show itself, and nothing would bring the point later.
func (s *Store) holdsCarriedPoint(origin string) bool {
	linked := len(s.Routes.Gateways(origin)) > 0
	return s.hasSecondSite(origin) || s.wentBackLately(origin) && (linked || !s.lastSetback(origin).lone)
}

func (s *Store) wentBackLately(origin string) bool {
	return time.Since(s.lastSetback(origin).at) < twoSitesShowWithin
}

func (s *Store) lastSetback(origin string) setback {
	v, _ := s.wentBack.Load(origin)
	last, _ := v.(setback)
	return last
}
