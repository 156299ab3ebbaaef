package sites

import (
	"context"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/cluster/standing"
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

// runTwoSites notes when each other network goes back to an earlier map.
func (t *Tracker) runTwoSites(ctx context.Context) {
	for last := map[string]placement.ID{}; ; {
		changed, state, wait := t.Board.Changed(), t.Board.State(), time.Hour
		for _, origin := range state.Others() {
			m := state.Map(origin)
			if m == nil {
				continue
			}
			if m.ID < last[origin] {
				again := time.Since(t.lastSetback(origin).at) < alarm.Linger
				if t.wentBack.Store(origin, setback{time.Now(), !again}); again {
					t.Alarms.Note(route.AlarmCopied, origin, "%s keeps going back to an earlier map, so two sites are running as that network, and its import point stands still. "+
						"Have its operator stand down the former site, or switch off the copy.", origin)
				}
			}
			last[origin] = m.ID
			held := t.wentBackLately(origin)
			if t.Notes.NoteSite(origin, standing.SiteNote{Map: m.ID, Held: held}); held {
				wait = time.Second
			}
		}
		if !host.Pause(ctx, wait, changed) {
			return
		}
	}
}

// MayHaveTwo also asks the gateways, since a site that was left by a move has the same map.
func (t *Tracker) MayHaveTwo(origin string) bool {
	return t.wentBackLately(origin) || t.hasSecondSite(origin)
}

// HoldsCarriedPoint lets one setback pass while there is no link. The file itself may have
// brought word of it, no second site can then show itself, and nothing would bring the point later.
func (t *Tracker) HoldsCarriedPoint(origin string) bool {
	linked := len(t.Routes.Gateways(origin)) > 0
	return t.hasSecondSite(origin) || t.wentBackLately(origin) && (linked || !t.lastSetback(origin).lone)
}

func (t *Tracker) wentBackLately(origin string) bool {
	return time.Since(t.lastSetback(origin).at) < twoSitesShowWithin
}

func (t *Tracker) lastSetback(origin string) setback {
	v, _ := t.wentBack.Load(origin)
	last, _ := v.(setback)
	return last
}
