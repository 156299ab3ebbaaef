package timekeeper

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

const (
	// nowTimeout is how long Now waits for a majority.
	nowTimeout = 2 * time.Second
	// roundGap spaces the rounds of a store that has several callers, but no beat.
	roundGap = 4 * time.Millisecond
	// straggle is how long a round whose first majority disagrees waits for the rest.
	straggle = 25 * time.Millisecond
	// shunWitnesses is how long a store asks the committee after its witnesses failed it.
	shunWitnesses = 250 * time.Millisecond
)

// crowd stretches the pace and the patience of a large network, in which all
// stores share one committee. It is 1 below 32 stores, and 10 at 100.
func (k *Keeper) crowd() time.Duration {
	if n := len(k.homeMap().Stores); n >= 32 {
		return time.Duration(n / 10)
	}
	return 1
}

var errNoTime = fmt.Errorf("%w: no majority of stores confirms the time", rpc.ErrUnavailable)

// A batch is the callers of Now that one round will answer.
type batch struct {
	deadline time.Time
	tended   <-chan struct{}
	callers  int

	expiry *time.Timer // closes done, unless the round ends first
	done   chan struct{}
	confirmation
}

// A confirmation is the outcome of a round.
type confirmation struct {
	reading timeline.Reading
	ok      bool
	// unsettled says that the reading is true but wide, and that a narrower one may soon be had.
	unsettled bool
}

// serves reports whether a caller should take the reading. On a slow network rounds are wide and narrow
// by turns, so each caller counts its own wait for a narrow one.
func (c confirmation) serves(called time.Time) bool {
	return c.ok && (!c.unsettled || time.Since(called) >= settling)
}

func (b *batch) end(c confirmation) {
	if b.expiry.Stop() {
		b.confirmation = c
		close(b.done)
	}
}

// Now returns a reading that a majority confirmed after the call: Latest is at or
// after the era's time at the call, and Earliest at or before its time at the
// return. It waits for no minority. Without a majority, the error wraps
// rpc.ErrUnavailable.
func (k *Keeper) Now(ctx context.Context) (timeline.Reading, error) {
	// The callers of one batch share a deadline, which costs less than one each.
	called, b := time.Now(), k.joinBatch()
	if await(ctx, 0, b.done, nil) && b.serves(called) {
		return b.reading, nil
	}
	ctx, cancel := context.WithDeadlineCause(ctx, b.deadline, errNoTime)
	defer cancel()
	for await(ctx, 50*time.Millisecond, b.tended, nil) {
		if b = k.joinBatch(); await(ctx, 0, b.done, nil) && b.serves(called) {
			return b.reading, nil
		}
	}
	return timeline.Reading{}, fmt.Errorf("read time: %w", context.Cause(ctx))
}

func (k *Keeper) joinBatch() *batch {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.next == nil || time.Now().After(k.next.deadline) {
		wait, done := stretch(nowTimeout), make(chan struct{})
		k.next = &batch{deadline: time.Now().Add(wait), tended: k.tended.Wait(), done: done, expiry: time.AfterFunc(wait, func() { close(done) })}
		k.wantNow.send()
	}
	k.next.callers++
	return k.next
}

// Floor returns the greatest time that a majority has confirmed to this store,
// as Earliest, with no round trip. Latest is unbounded. It is never carried
// forward by this store's own clock, which might be running fast. It reports false
// until a round has succeeded, as the disk may name an era that has ended.
func (k *Keeper) Floor() (timeline.Reading, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.current
	if t == nil || !t.heard {
		return timeline.Reading{}, false
	}
	if t.anchored && t.tracked(k.c.Clock.Mono()).Lo > t.floor+time.Second {
		k.wantTend.send()
	}
	r := interval{t.floor, t.floor}.reading(t.era.ID)
	r.Latest = timeline.MaxMS
	return r, true
}

// confirmBatches holds one round at a time, for the callers that came before it.
func (k *Keeper) confirmBatches(ctx context.Context) {
	c, beat := confirmer{k: k}, beat{interval: time.Second}
	for await(ctx, 0, k.wantNow, nil) {
		period := beat.period(len(k.homeMap().Stores))
		if period > 0 {
			host.Sleep(ctx, k.untilBeat(period))
		}
		k.mu.Lock()
		b := k.next
		k.next = nil
		k.mu.Unlock()
		if b == nil {
			continue // it was nudged for one that it had already taken
		}
		beat.add(b.callers)
		b.end(c.confirm(ctx))
		if rest := roundGap*c.load() - time.Since(beat.last); rest > 0 && period == 0 && (b.callers > 1 || k.crowd() > 1) {
			host.Sleep(ctx, rest)
		}
	}
}

type confirmer struct {
	k         *Keeper
	of        *placement.Map
	witnesses []string
	shunned   time.Time     // until
	vague     time.Time     // since when its rounds have been, or zero
	usual     time.Duration // the running mean of how long a confirmation takes
}

// load is as much of crowd as the recent rounds call for, so that size alone delays no write.
func (c *confirmer) load() time.Duration { return min(c.k.crowd(), 1+c.usual/(2*time.Millisecond)) }

func (c *confirmer) confirm(ctx context.Context) confirmation {
	k := c.k
	e, ok := k.currentEra()
	if !ok {
		return confirmation{}
	}
	defer func(start time.Time) { c.usual += (time.Since(start) - c.usual) / 8 }(time.Now())
	var others canvass
	if k.canvasses(len(e.Members)) {
		if others = k.canvass(ctx, e.ID); !others.quorate {
			k.wantTend.send()
			return confirmation{}
		}
	}
	r, enough := c.byWitnesses(ctx, e), stretch(tight*k.crowd())
	if r != nil && others.isAhead(r) {
		r = nil
	}
	// A second try gets past time that jumped in mid-round.
	for try := 0; try < 2 && (r == nil || r.ok() && r.agreed().width() > enough); try++ {
		r = k.read(ctx, e.ID, e.Members, style{patience: straggle})
	}
	if !r.ok() || r.agreed().width() > tight || k.c.Clock.Mono()-r.sent > time.Second {
		k.wantTend.send()
	}
	// After a jump, the next polls will hear the member that is missing, or drop it.
	if !r.vague() {
		c.vague = time.Time{}
	} else if c.vague.IsZero() {
		c.vague = time.Now()
	}
	if !r.ok() || others.isAhead(r) && !k.bearsOut(ctx, e.ID, r) {
		return confirmation{}
	}
	reading := r.agreed().reading(e.ID)
	k.mu.Lock()
	k.width, k.unsaved = time.Duration(reading.Latest-reading.Earliest)*time.Millisecond, true
	k.mu.Unlock()
	k.wantSave.send()
	return confirmation{reading, true, time.Since(c.vague) < settling}
}

// byWitnesses confirms with a few other stores, where the network is
// so large that the committee should not hear of every write. It returns nil if
// they give no tight answer.
func (c *confirmer) byWitnesses(ctx context.Context, e era) *round {
	m := c.k.homeMap()
	if len(m.Stores) <= 5 || time.Now().Before(c.shunned) {
		return nil
	}
	if m != c.of {
		c.of, c.witnesses = m, witnesses(m, c.k.c.Identity.Node)
	}
	// A bare majority will do as a rule, and costs a call less.
	spares := len(c.witnesses) - placement.Majority(len(c.witnesses))
	r := c.k.read(ctx, e.ID, c.witnesses, style{tracked: true, spares: spares, patience: straggle * c.load()})
	if r.ok() && r.agreed().width() <= tight {
		return r
	}
	c.demote(r)
	r = c.k.read(ctx, e.ID, c.witnesses, style{tracked: true, patience: 4 * straggle * c.k.crowd()})
	if r.ok() && r.agreed().width() <= stretch(tight*c.k.crowd()) {
		return r
	}
	c.shunned = time.Now().Add(shunWitnesses)
	c.k.wantTend.send()
	return nil
}

// demote makes a spare of the witness that spoilt a round: one that did not answer, or else the next in turn.
func (c *confirmer) demote(r *round) {
	asked := c.witnesses[:placement.Majority(len(c.witnesses))]
	at := max(1, slices.IndexFunc(asked, func(store string) bool {
		return !slices.ContainsFunc(r.samples, func(s sample) bool { return s.store == store })
	}))
	c.witnesses = slices.Concat(c.witnesses[:at], c.witnesses[at+1:], c.witnesses[at:at+1])
}
