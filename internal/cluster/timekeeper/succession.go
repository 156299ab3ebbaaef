package timekeeper

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/model/timeline"
)

// dutyTurn is how long a store leaves a crossing to each store before it in line.
const dutyTurn = 2 * time.Second

// relateEras records how the current era follows those before it: by a round
// trip while both can be read, by the machines' counters, and otherwise only as "later".
func (k *Keeper) relateEras(ctx context.Context) {
	var last era
	var entered time.Time
	for tended := k.tended.Wait(); await(ctx, 0, tended, nil); {
		tended = k.tended.Wait()
		e, _ := k.currentEra()
		if e.ID != last.ID {
			last, entered = e, time.Now()
		}
		myTurn := func(line []string) bool {
			turn := slices.Index(line, k.c.Identity.Node)
			return turn >= 0 && time.Since(entered) >= time.Duration(turn)*dutyTurn
		}
		if old, ok := k.formerEra(); ok && myTurn(slices.Concat(e.Members, old.Members)) {
			k.crossAtHome(ctx, e, old)
		}
		if myTurn(e.Members) {
			for _, m := range e.After {
				k.recordAtHome(ctx, k.succession(m, e))
			}
			if time.Since(entered) < idleLife {
				k.measureGaps(ctx, e)
			}
		}
		// The founder knew only of the stores that were up by then. Those that knew as much leave it the first turn.
		if turn := 1 + max(slices.Index(candidates(k.homeMap()), k.c.Identity.Node), 0)%max(len(e.Members), 1); time.Since(entered) >= time.Duration(turn)*dutyTurn {
			k.recalled = slices.DeleteFunc(k.recalled, func(m mark) bool {
				return m.Era != e.ID && k.Follow(ctx, m.Era, (m.At-margin).Milliseconds()) == nil
			})
		}
	}
}

// succession returns the crossing which says only that an era began after a mark.
func (k *Keeper) succession(m mark, e era) timeline.Crossing {
	return timeline.Crossing{A: k.key(m.Era), B: k.key(e.ID), OneWay: true, Sent: (m.At - margin).Milliseconds(), Latest: (e.Born + margin).Milliseconds()}
}

// formerEra returns the era that this store has just left. Earlier ones must not
// be read: nobody steers their clocks, so faults on different stores add up.
func (k *Keeper) formerEra() (era, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.former == nil || k.former == k.current {
		return era{}, false
	}
	return k.former.era, true
}

func (k *Keeper) crossAtHome(ctx context.Context, e, old era) {
	c := timeline.Crossing{A: k.key(e.ID), B: k.key(old.ID)}
	if !k.Order().Wants(c) {
		return
	}
	// With the old committee gone, the new one, which tracked it, still bounds it.
	for _, s := range []style{{patience: tight, ended: true}, {patience: tight, ended: true, tracked: true}} {
		group := old.Members
		if s.tracked {
			group = e.Members
		}
		before := k.read(ctx, e.ID, e.Members, style{patience: tight})
		then := k.read(ctx, old.ID, group, s)
		after := k.read(ctx, e.ID, e.Members, style{patience: tight})
		if !before.ok() || !then.ok() || !after.ok() {
			continue
		}
		own := interval{before.agreed().Lo, after.agreed().Hi}
		// A wider one saw time jump or this store pause. The next poll tries again.
		if own.width() <= 3*callTimeout {
			a, b := own.reading(e.ID), then.agreed().reading(old.ID)
			c.Sent, c.Back, c.Earliest, c.Latest = a.Earliest, a.Latest, b.Earliest, b.Latest
			k.recordAtHome(ctx, c)
		}
		return
	}
}

// recordAtHome leaves a failure to the next poll, which finds the crossing still wanted.
func (k *Keeper) recordAtHome(ctx context.Context, crossings ...timeline.Crossing) {
	var wanted []statement
	for _, c := range crossings {
		if k.Order().Wants(c) {
			wanted = append(wanted, homeStatement(c))
		}
	}
	if wanted == nil {
		return
	}
	if err := k.publish(ctx, wanted...); err != nil {
		k.c.Log.Debug("record crossing", "from", crossings[0].A, "to", crossings[0].B, "error", err)
	}
}
