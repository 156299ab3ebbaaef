package timekeeper

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/uptime"
)

// Machines that a hypervisor saves and resumes together agree that no time has passed. All that shows it is that their
// wall clocks are set forward afterwards, and that looks the same as clocks that were merely slow. See journal/lost-time.md.

// AlarmLostTime stands for a day after a network has stated that its time may have stood still.
var AlarmLostTime = alarm.Declare("time_lost", alarm.Ticket)

const lostTimeAlarmLife = 24 * time.Hour

// A lostTime is a timeline.LostTime of the statement's era.
type lostTime struct {
	At    int64
	Since record.Era
	Total int64
}

// A wallGain is by how much one store's wall clock has outrun both its counter and its network's time. All are in milliseconds.
type wallGain struct {
	// Unstated is the gain beyond Stated. It is negative if this machine alone was frozen, until its wall clock has caught up.
	Unstated, Stated int64
	Since            record.Era // the first in which this store has watched its wall clock without a break
}

// A wallWatch follows a store's wallGain from poll to poll, and across restarts.
type wallWatch struct {
	Gain wallGain
	Last wallSample

	running bool // Last was taken in this life of the process
}

type wallSample struct {
	Era     record.Era
	Time    interval
	Counter uptime.Reading
	WallMS  int64
}

// add takes the next sample, and the total that the network has stated by then.
func (w *wallWatch) add(next wallSample, stated int64) {
	last, g := w.Last, &w.Gain
	// Each reading is cut to milliseconds, as the wall clock's is. To cut their difference would lose a part of one at every poll.
	wall, counted := next.WallMS-last.WallMS, next.Counter.Elapsed.Milliseconds()-last.Counter.Elapsed.Milliseconds()
	passed := next.Time.Lo.Milliseconds() - last.Time.Hi.Milliseconds()
	sameBoot := w.running || next.Counter.Boot != "" && next.Counter.Boot == last.Counter.Boot && counted >= 0
	switch {
	case sameBoot && next.Era == last.Era:
		g.step(wall - counted)
		g.Unstated -= max(passed-counted, 0)
	case sameBoot:
		g.step(wall - counted)
	case next.Era == last.Era:
		g.step(wall - passed)
	default:
		*g = wallGain{Stated: stated, Since: next.Era}
	}
	g.step(min(g.Stated-stated, 0))
	g.Stated, w.Last, w.running = stated, next, true
}

// step moves the gain. A clock that is set back undoes a gain, but earns no credit against a later one.
func (g *wallGain) step(ms int64) { g.Unstated = max(g.Unstated+ms, min(g.Unstated, 0)) }

// noteWall follows each poll of the current era. The caller holds k.mu.
func (k *Keeper) noteWall(t *track, stated int64) {
	wall := k.c.Clock.Wall()
	if t != k.current || t.anchor.width() > time.Second || k.c.Clock.Mono()-t.anchoredAt > time.Second {
		return // this store was paused, or time jumped, between the readings
	}
	counter := k.counterAt(t.anchoredAt)
	if counter.Boot == "" {
		counter.Elapsed = t.anchoredAt
	}
	k.wall.add(wallSample{t.era.ID, t.anchor, counter, wall.UnixMilli()}, stated)
}

// watchWalls states each gain that most members' wall clocks share.
func (k *Keeper) watchWalls(ctx context.Context) {
	k.watchWallClocks(ctx, func(era) bool {
		k.mu.Lock()
		own := k.wall.Gain
		k.mu.Unlock()
		return k.isUnstated(own.Stated + own.Unstated)
	}, func(ctx context.Context, e era) (*statement, bool) {
		found, measured := k.measureLostTime(ctx, e)
		if !k.isUnstated(found.Total) {
			return nil, measured
		}
		return &statement{Format: format, Era: e.ID, Lost: &found}, measured
	})
}

func (k *Keeper) statedLostTime() int64 {
	last, _ := k.Order().LastLostTime(k.c.Identity.Network)
	return last.Total
}

func (k *Keeper) isUnstated(total int64) bool {
	return total-k.statedLostTime() > slipStep.Milliseconds()
}

// measureLostTime returns the total that a majority of the members' wall clocks has gained, at least.
func (k *Keeper) measureLostTime(ctx context.Context, e era) (_ lostTime, measured bool) {
	majority := placement.Majority(len(e.Members))
	live := k.survey(ctx, e.Members, len(e.Members))
	r := k.read(ctx, e.ID, e.Members, style{patience: tight})
	if !r.ok() || len(live) < majority {
		return lostTime{}, false
	}
	total := func(r reply[surveyAnswer]) int64 { return r.resp.Wall.Stated + r.resp.Wall.Unstated }
	slices.SortFunc(live, func(a, b reply[surveyAnswer]) int { return cmp.Compare(total(b), total(a)) })
	found := lostTime{At: r.agreed().reading(e.ID).Latest, Since: e.ID, Total: total(live[majority-1])}
	for _, member := range live[:majority] {
		found.Since = min(found.Since, member.resp.Wall.Since)
	}
	return found, true
}

// LostTimeAlarms returns the message of AlarmLostTime by network, while it stands.
func (k *Keeper) LostTimeAlarms() map[string]string {
	order, home := k.Order(), k.c.Identity.Network
	last, ms := order.LastLostTime(home)
	now, known := k.Estimate()
	present := timeline.Present{Now: now, Order: order}
	if ms == 0 || !known || present.MayBePast(timeline.Instant{EraKey: last.Era, MS: last.At + lostTimeAlarmLife.Milliseconds()}) {
		return nil
	}
	return map[string]string{home: fmt.Sprintf("Most stores' wall clocks have gained %v on their counters, so the machines may have been frozen for that long. "+
		"Earlier reports fall due that much sooner. Shut machines down in place of saving them, and keep their clocks set.", (time.Duration(ms) * time.Millisecond).Round(time.Minute))}
}
