package timekeeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

const (
	// surveyBatch is how many stores a founder asks at once.
	surveyBatch = 8
	// foundingTurn is how long a store waits for each live one before it to found an era.
	foundingTurn = 500 * time.Millisecond
	// promiseLife is how long a member that joined one new era refuses others.
	promiseLife = 300 * time.Millisecond
	// sameWall is how far ahead of a founder's a member's wall clock may be and
	// still count as the same clock, read a little later.
	sameWall = 200 * time.Millisecond
	// joinSpread bounds how far apart the members' clocks start: each is set within half a second of an answer to the survey.
	joinSpread = 4*maxDiscord + callTimeout
	// maxRest bounds the wait between eras while two clocks keep parting and no
	// third can settle it. Readings meanwhile are true, only wider.
	maxRest = 30 * time.Minute
	// maxHeadStart bounds how far before its zero an era may begin. A stamp reaches back 17 years.
	maxHeadStart = 15 * 365 * 24 * time.Hour
)

// A founder replaces an era that cannot be read. No agreement is needed: two eras
// founded at once are both sound, and everyone soon moves to the later one.
type founder struct {
	k        *Keeper
	troubled time.Time // since when enough stores have been alive and the era unwell
	founded  time.Time
	retry    time.Time     // before which a founder that has failed does not try again
	rest     time.Duration // grows while eras keep failing for no visible cause
}

// recover reports whether this store has entered another era.
func (f *founder) recover(ctx context.Context, h health) bool {
	k := f.k
	m := k.homeMap()
	stores, size := candidates(m), committeeSize(m)
	live := k.survey(ctx, stores, size)

	current, _ := k.currentEra()
	for _, e := range erasOf(live) {
		if e.ID == current.ID || e.ID < current.ID && h < cutOff {
			continue
		}
		other := k.poll(ctx, e)
		if other < split {
			k.adopt(e)
			return true
		}
		h = min(h, other)
	}

	turn := slices.IndexFunc(live, func(r reply[surveyAnswer]) bool { return r.store == k.c.Identity.Node })
	if turn < 0 || len(live) < placement.Majority(size) {
		f.troubled = time.Time{}
		return false
	}
	if f.troubled.IsZero() {
		f.troubled = time.Now()
	}
	if time.Now().Before(f.retry) || time.Since(f.troubled) < stretch(troubles[h].grace*k.crowd())+time.Duration(turn)*foundingTurn ||
		(h == split || h == excluding) && time.Since(f.founded) < f.rest || h == cutOff && time.Since(f.founded) < min(f.rest, time.Minute) {
		return false
	}

	members := []string{k.c.Identity.Node}
	for _, r := range live {
		members = appendNew(members, r.store)
	}
	for _, store := range stores {
		members = appendNew(members, store)
	}
	if err := k.found(ctx, members[:size], live, h >= cutOff); err != nil {
		// Founders that all tried again at once could split the members' promises for ever.
		f.retry = time.Now().Add(time.Duration(turn)*foundingTurn + rand.N(promiseLife))
		k.c.Log.Debug("found era", "error", err)
		return false
	}
	k.c.Log.Info("founded era", "because", troubles[h].text)
	if time.Since(f.founded) > 2*f.rest+5*time.Minute {
		f.rest = 0
	}
	f.founded, f.troubled, f.rest = time.Now(), time.Time{}, min(2*f.rest+time.Second, maxRest)
	return true
}

func appendNew(names []string, name string) []string {
	if slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}

const surveyCall rpc.Method[struct{}, surveyAnswer] = "time/survey"

type surveyAnswer struct {
	Era     *era
	Floor   *time.Duration // of Era
	WallMS  int64          // since 1970
	Counter time.Duration
	Gained  time.Duration `cbor:",omitempty"` // by the counter, on Era
	Wall    wallGain
}

func (k *Keeper) serveSurvey(context.Context, struct{}) (a surveyAnswer, _ error) {
	a.WallMS, a.Counter = k.c.Clock.Wall().UnixMilli(), k.c.Clock.Mono()
	k.mu.Lock()
	defer k.mu.Unlock()
	a.Wall = k.wall.Gain
	if t := k.current; t != nil {
		a.Era, a.Gained = new(t.era), k.gained(t.era.ID)
		if t.hasFloor {
			a.Floor = new(t.floor)
		}
	}
	return a, nil
}

// survey asks stores in order until want of them have answered, and returns the
// answers in that order.
func (k *Keeper) survey(ctx context.Context, stores []string, want int) (live []reply[surveyAnswer]) {
	stop := make(chan struct{})
	defer close(stop)
	for batch := range slices.Chunk(stores, surveyBatch) {
		replies := ask(ctx, k, stop, batch, surveyCall, k.serveSurvey, struct{}{})
		gather(ctx, replies, tight, func(r reply[surveyAnswer]) (enough, done bool) {
			if r.err == nil {
				live = append(live, r)
			}
			return len(live) >= placement.Majority(want), false
		})
		if len(live) >= want {
			break
		}
	}
	slices.SortFunc(live, func(a, b reply[surveyAnswer]) int {
		return slices.Index(stores, a.store) - slices.Index(stores, b.store)
	})
	return live
}

// erasOf returns the eras that the stores are in, latest first.
func erasOf(live []reply[surveyAnswer]) (eras []era) {
	for _, r := range live {
		if r.resp.Era != nil {
			eras = append(eras, *r.resp.Era)
		}
	}
	slices.SortFunc(eras, func(a, b era) int { return cmp.Compare(b.ID, a.ID) })
	return slices.CompactFunc(eras, func(a, b era) bool { return a.ID == b.ID })
}

// found starts an era that comes after all that the live stores know of.
func (k *Keeper) found(ctx context.Context, members []string, live []reply[surveyAnswer], stopped bool) error {
	mono := k.c.Clock.Mono()
	wall := k.agreedWall(live, mono)
	e := era{ID: record.NewEra(wall, rand.Uint32()), Members: members}
	for _, old := range erasOf(live) {
		if e.ID <= old.ID {
			e.ID = record.NewEra(old.ID.Label(record.Tick), rand.Uint32())
		}
		var floors []time.Duration
		for _, r := range live {
			if r.resp.Era != nil && r.resp.Era.ID == old.ID && r.resp.Floor != nil {
				floors = append(floors, *r.resp.Floor)
			}
		}
		if floors != nil {
			e.After = append(e.After, mark{old.ID, slices.Max(floors)})
		}
		// That era may have ended before it could record what it followed.
		for _, m := range old.After {
			if k.Order().Relation(k.key(old.ID), k.key(m.Era)) == nil && !slices.Contains(e.After, m) {
				e.After = append(e.After, m)
			}
		}
	}
	// An era whose zero had to be labelled ahead of the wall clock starts below
	// zero, so that its readings are still labelled with the date.
	start := min(max(wall.Sub(e.ID.Label(0)), -maxHeadStart), record.Tick)

	stop := make(chan struct{})
	defer close(stop)
	joined := 0
	req := joinRequest{Era: era{ID: e.ID, Members: members}, Start: start, Counters: map[string]time.Duration{}}
	for _, r := range live {
		req.Counters[r.store] = r.resp.Counter + mono - r.got
	}
	gather(ctx, ask(ctx, k, stop, members, joinCall, k.serveJoin, req), tight, func(r reply[struct{}]) (enough, done bool) {
		if r.err == nil {
			joined++
		}
		return joined >= placement.Majority(len(members)), false
	})
	r := k.read(ctx, e.ID, members, style{patience: tight})
	if !r.ok() {
		return fmt.Errorf("%d of %d members joined", len(r.samples), len(members))
	}
	now := r.confirmed()
	if expected := start + r.sent - mono; now.width() > time.Second || (now.Lo-expected).Abs() > time.Second {
		return errors.New("a member paused, or time jumped, while the clocks were being set")
	}
	if e.Born = now.Hi; stopped {
		// The reports that have been waiting come at once, and their tokens count only if the gap has been measured by then.
		measured := make(chan struct{})
		go func() {
			defer close(measured)
			k.measureGaps(ctx, e)
		}()
		await(ctx, promiseLife, measured, nil)
	}
	k.adopt(e)
	return nil
}

// agreedWall returns the median of the stores' wall clocks, so that one wrong
// clock does not mislabel an era. Of two in the middle it takes the earlier, unless
// that is before a time which has been told. Nothing but labels depends on it.
func (k *Keeper) agreedWall(live []reply[surveyAnswer], mono time.Duration) time.Time {
	own := k.c.Clock.Wall()
	var walls []time.Time
	var told time.Time
	for _, r := range live {
		if r.resp.Floor != nil && r.resp.Era.ID.Label(*r.resp.Floor).After(told) {
			told = r.resp.Era.ID.Label(*r.resp.Floor)
		}
		walls = append(walls, time.UnixMilli(r.resp.WallMS).Add(mono-r.got))
	}
	slices.SortFunc(walls, time.Time.Compare)
	median := walls[len(walls)/2]
	if earlier := walls[(len(walls)-1)/2]; !told.IsZero() && earlier.After(told) {
		median = earlier
	}
	if median.Sub(own).Abs() > sameWall {
		return median
	}
	return own
}

const joinCall rpc.Method[joinRequest, struct{}] = "time/join"

type joinRequest struct {
	Era   era
	Start time.Duration
	// Counters is what each surveyed store's counter read when the era read Start, or a little less.
	Counters map[string]time.Duration
}

// serveJoin starts this member's clock for a new era. The store enters that era
// only when it hears that the founder has.
func (k *Keeper) serveJoin(ctx context.Context, req joinRequest) (struct{}, error) {
	if rpc.Caller(ctx).Role == trust.RoleGateway {
		return struct{}{}, fmt.Errorf("%w: a gateway founds no era", rpc.ErrForbidden)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case k.tracks[req.Era.ID] != nil:
		return struct{}{}, nil
	case k.current != nil && k.current.era.ID > req.Era.ID:
		return struct{}{}, fmt.Errorf("%w: this store is in a later era", rpc.ErrOutdated)
	case time.Since(k.promised) < promiseLife:
		return struct{}{}, fmt.Errorf("%w: another era is being founded", rpc.ErrOutdated)
	}
	mono, start := k.c.Clock.Mono(), req.Start
	// A request that was held up would start a clock that is behind, and with one
	// broken clock more that is a majority. Such a member is treated as restarted.
	due, surveyed := req.Counters[k.c.Identity.Node]
	if !surveyed || (mono-due).Abs() > 2*maxDiscord {
		return struct{}{}, fmt.Errorf("%w: the request to join came late", rpc.ErrOutdated)
	}
	k.promised = time.Now()
	// The same wall clock makes up for the time that the request took. One that is only
	// close must add no more than that, or a faulty clock could pull the era by the rest.
	if own := k.c.Clock.Wall().Sub(req.Era.ID.Label(0)); own > start && own < start+sameWall {
		start = min(own, start+max(mono-due, 0))
	}
	t := k.trackOf(req.Era)
	t.setClock(start, mono, interval{start - joinSpread, start + joinSpread})
	for i, store := range req.Era.Members {
		if _, surveyed := req.Counters[store]; !surveyed {
			t.watch.dropped |= 1 << i // it cannot join
		}
	}
	return struct{}{}, nil
}
