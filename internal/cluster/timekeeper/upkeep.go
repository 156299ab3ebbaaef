package timekeeper

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/host"
)

const (
	// memberPeriod and trackerPeriod are how often an idle store polls the committee.
	memberPeriod  = 2 * time.Second
	trackerPeriod = 5 * time.Second
	// pollGap is the least time between polls, however often one is asked for.
	pollGap = 50 * time.Millisecond
	// maxDiscord is how far the closest majority may disagree before the era is
	// replaced. With a member missing, nobody can tell which of the rest is right.
	maxDiscord = 250 * time.Millisecond
	// farOff is the correction of a clock that raises an alarm.
	farOff = time.Second
)

// A health is what a poll finds. From cutOff on, the era cannot be read.
type health int

const (
	healthy health = iota
	unsuited
	capped
	forged
	unplaced
	excluding
	split
	stranded
	cutOff
	weakened
	lost
)

// troubles gives each health's meaning, and how long it must last to end an era.
var troubles = [...]struct {
	text  string
	grace time.Duration
}{
	unsuited:  {"the map has changed", 0},
	capped:    {"the era was caught post-dating", 0},
	forged:    {"a stolen key may have forged reports of the era", 0},
	unplaced:  {"a member restarted, and the others answer too slowly to set its clock by", 10 * time.Second},
	excluding: {"a member that answers has no clock, and may reach too few of the others to set one", 15 * time.Second},
	split:     {"the members that answer disagree", time.Second},
	stranded:  {"a member restarted, and the others disagree", 200 * time.Millisecond},
	cutOff:    {"no majority of members answers in this era", time.Second},
	weakened:  {"some members restarted and the rest do not answer", 200 * time.Millisecond},
	lost:      {"no majority of members has a clock", 0},
}

// upkeep polls the era, follows other stores into a later one, and founds one
// when there is none to be read.
func (k *Keeper) upkeep(ctx context.Context) {
	f := founder{k: k}
	retry := pollGap
	for polls := 0; ; polls++ {
		k.forgetIdle()
		h := k.tend(ctx)
		if h != healthy && f.recover(ctx, h) {
			h = k.tend(ctx)
		}
		k.mu.Lock()
		k.trouble = ""
		if h >= split {
			k.trouble, k.rank = troubles[h].text, -1
		}
		period := memberPeriod
		if k.rank < 0 {
			period = trackerPeriod
		}
		k.mu.Unlock()

		if h < cutOff {
			k.tended.Raise()
		}
		if h == healthy {
			f.troubled, retry = time.Time{}, pollGap
			k.lookAbroad(ctx, polls)
		} else {
			period, retry = retry, min(retry+retry/8, memberPeriod/2)
		}
		if gap := stretch(pollGap * k.crowd()); !host.Sleep(ctx, gap) || period > gap && !await(ctx, period-gap, k.wantTend, nil) {
			return
		}
	}
}

func (k *Keeper) tend(ctx context.Context) health {
	k.mu.Lock()
	rival := k.rival
	k.rival = nil
	k.mu.Unlock()
	e, ok := k.currentEra()
	if rival != nil && rival.ID > e.ID {
		if h := k.poll(ctx, *rival); h < split {
			k.adopt(*rival)
			return h
		}
	}
	if !ok {
		return lost
	}
	return k.poll(ctx, e)
}

// lookAbroad asks one more store for its era, a different one each time. After a
// large network was cut in two, each half's committee hears only of itself.
func (k *Keeper) lookAbroad(ctx context.Context, turn int) {
	e, _ := k.currentEra()
	stores := candidates(k.homeMap())
	if len(stores) > len(e.Members) && slices.Contains(e.Members, k.c.Identity.Node) {
		offset := slices.Index(e.Members, k.c.Identity.Node) * len(stores) / len(e.Members)
		go func() {
			for _, r := range k.survey(ctx, []string{stores[(turn+offset)%len(stores)]}, 1) {
				k.hearOf(r.resp.Era)
			}
		}()
	}
}

// poll reads an era from all its members, and sets this store's clock by them.
func (k *Keeper) poll(ctx context.Context, e era) health {
	k.mu.Lock()
	t := k.trackOf(e)
	k.mu.Unlock()
	r := k.read(ctx, e.ID, e.Members, style{thorough: true, patience: tight})
	dropped := r.dropped&setOf(e.Members, k.c.Identity.Node) != 0
	if dropped {
		k.mu.Lock()
		t.hasClock = false // the others' readings no longer cover it
		k.mu.Unlock()
	}
	switch {
	case r.lost():
		return lost
	case !r.ok() && r.lacking > 0:
		return weakened
	case !r.ok():
		return cutOff
	}
	mono := k.c.Clock.Mono()
	placed := k.steer(t, r, mono, dropped)
	_, isCapped := k.Order().Cap(k.key(e.ID))
	switch {
	case r.lacking > 0 && r.suspect(mono):
		return stranded
	case r.discord(mono) > maxDiscord:
		return split
	case isCapped:
		return capped
	case metadata.TheftsOf(k.c.Board.State()).MustLeave(e.ID):
		return forged
	case !e.suits(k.homeMap()):
		return unsuited
	case !placed:
		return unplaced
	case r.lacking > 0:
		// Any era that it founded would leave out a member that it cannot reach, and that one would found the next.
		return excluding
	}
	return healthy
}

// steer moves this store's clock only as far as the nearest time that the median
// can have. A clock that moves toward the median, and not past it, leaves it unchanged.
// It reports false if this store is a member and still has no clock.
func (k *Keeper) steer(t *track, r *round, mono time.Duration, dropped bool) (placed bool) {
	now, healthy, stated := r.at(mono), r.healthyAt(mono), k.statedLostTime()
	k.mu.Lock()
	defer k.mu.Unlock()
	if t.hasClock {
		if t.watch.healthy.after(mono-t.watch.healthyAt).width() > healthy.width()+margin {
			t.checkedAt = mono // see unchecked
		}
		if t.watch.note(r, mono) {
			k.wantTend.send()
		}
		healthy = t.watch.healthy
	}
	t.anchor, t.anchoredAt, t.anchored = now.union(healthy), mono, true
	k.noteAnchor(t)
	k.noteWall(t, stated)
	if now.width() > time.Second {
		// This store was paused, or time jumped, in mid-round.
		k.wantTend.send()
	}
	k.width = r.confirmed().width() + 2*margin

	me := slices.Index(t.era.Members, k.c.Identity.Node)
	switch {
	case me < 0 || dropped:
	case t.hasClock && mono-r.sent > callTimeout && instant(mono+t.offset).overlaps(healthy):
		// The others may have forgotten where their clocks were.
	case t.hasClock:
		clock := mono + t.offset
		by := min(max(clock, now.Lo), now.Hi) - clock
		k.noteStep(t.era.ID, by)
		if by != 0 && instant(clock).overlaps(healthy) {
			t.watch.steps = append(t.watch.steps, step{t.offset, mono})
		}
		if t.offset += by; len(r.samples) > placement.Majority(len(r.group)) {
			t.checkedAt = mono
		}
		if by.Abs() > farOff {
			k.corrected = time.Now()
			k.c.Log.Warn("corrected this store's clock", "by", by)
		}
	case now.width() <= r.healthyDiscord()+margin && !r.suspect(mono):
		// A restarted member takes its place again, between the others. It is then
		// the median, so half the error of a broken clock would stay in the era for good.
		// A slow round could hide that error.
		common := r.common(mono)
		t.setClock(common.Lo+common.width()/2, mono, t.anchor)
	}

	k.rank = -1
	if me >= 0 {
		k.rank = 0
		for _, s := range r.samples {
			if slices.Index(t.era.Members, s.store) < me {
				k.rank++
			}
		}
	}
	return me < 0 || t.hasClock
}
