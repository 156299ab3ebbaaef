package timekeeper

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/schedlag"
)

const (
	// callTimeout ends a call to a home store.
	callTimeout = time.Second
	// callsPerPeer bounds the calls that wait on one store, so that a paused one
	// does not collect a connection for every write.
	callsPerPeer = 3
	// tight is the width at which a round need not wait for more answers.
	tight = 100 * time.Millisecond
)

// stretch lengthens a wait while this store is busy, as the others then are too. To give
// up on them would refuse writes, and a new era would have every fact judged again.
func stretch(wait time.Duration) time.Duration {
	if schedlag.Swamped() {
		return wait * min(max(schedlag.Late()/(10*time.Millisecond), 4), 8)
	} else if !schedlag.High() {
		return wait
	}
	return wait * min(schedlag.Late()/(10*time.Millisecond), 8)
}

// A reply is one store's answer, and this store's counter when it came.
type reply[Resp any] struct {
	store string
	resp  Resp
	err   error
	got   time.Duration
}

// ask calls every store at once, and this one through local. Closing stop drops
// the calls that have not begun. The others run on, which keeps their connections.
func ask[Req, Resp any](ctx context.Context, k *Keeper, stop <-chan struct{}, stores []string,
	method rpc.Method[Req, Resp], local func(context.Context, Req) (Resp, error), req Req,
) <-chan reply[Resp] {
	replies := make(chan reply[Resp], len(stores))
	for _, store := range stores {
		if store == k.c.Identity.Node {
			resp, err := local(ctx, req)
			replies <- reply[Resp]{store, resp, err, k.c.Clock.Mono()}
			continue
		}
		host.Go(func() {
			gate := k.gate(store)
			select {
			case gate <- struct{}{}:
				defer func() { <-gate }()
			case <-stop:
				return
			}
			ctx, cancel := context.WithTimeout(ctx, stretch(callTimeout))
			defer cancel()
			r := reply[Resp]{store: store}
			var to rpc.Endpoint
			if to, r.err = k.endpoint(store); r.err == nil {
				r.resp, r.err = method.Call(ctx, to, req)
			}
			r.got = k.c.Clock.Mono()
			replies <- r
		})
	}
	return replies
}

// gather hands replies to take until all have come, or patience after take first
// reports enough, or at once when it reports done.
func gather[Resp any](ctx context.Context, replies <-chan reply[Resp], patience time.Duration,
	take func(reply[Resp]) (enough, done bool),
) {
	deadline := time.NewTimer(stretch(callTimeout))
	defer deadline.Stop()
	for left, waiting := cap(replies), false; left > 0; left-- {
		select {
		case r := <-replies:
			enough, done := take(r)
			if done {
				return
			}
			if enough && !waiting {
				waiting = true
				deadline.Reset(stretch(patience))
			}
		case <-deadline.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (k *Keeper) gate(store string) chan struct{} {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.gates[store] == nil {
		k.gates[store] = make(chan struct{}, callsPerPeer)
	}
	return k.gates[store]
}

func (k *Keeper) endpoint(store string) (rpc.Endpoint, error) {
	node, ok := k.homeMap().Store(store)
	if previous := k.c.Board.State().PreviousMap(); !ok && previous != nil {
		node, ok = previous.Store(store)
	}
	if !ok {
		return rpc.Endpoint{}, fmt.Errorf("%s is not in the map", store)
	}
	return rpc.At(k.c.Transport, node.Name, node.Address), nil
}

const readCall rpc.Method[readRequest, readAnswer] = "time/read"

type readRequest struct {
	_       struct{} `cbor:",toarray"`
	Era     record.Era
	Tracked bool           // ask for the tracked interval, in place of a member's clock
	Floor   *time.Duration // the caller's; a store that is behind it checks its clock
}

type readAnswer struct {
	_     struct{}  `cbor:",toarray"`
	Time  *interval // nil if the store has none for that era
	Later *era      // the store's own era, if later than the one asked for
	// Unchecked is how long a member's clock has run since it was last compared with more than a bare majority.
	Unchecked time.Duration
	Spread    *spread // with a member's clock
}

func (k *Keeper) serveRead(ctx context.Context, req readRequest) (a readAnswer, _ error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.current != nil && k.current.era.ID > req.Era {
		a.Later = new(k.current.era)
	}
	mono := k.c.Clock.Mono()
	switch t := k.tracks[req.Era]; {
	case t == nil:
	case req.Tracked && t.anchored:
		a.Time = new(t.tracked(mono))
	case !req.Tracked && t.hasClock:
		a.Time, a.Unchecked, a.Spread = new(instant(mono+t.offset)), t.unchecked(mono), t.spread(mono)
		if t.watch.dropped&setOf(t.era.Members, rpc.Caller(ctx).Node) != 0 && time.Since(k.recheckedAt) > settling/4 {
			k.recheckedAt = time.Now() // it is back, and waits to be seen without its clock
			k.wantTend.send()
		}
	}
	if a.Time != nil && req.Floor != nil && a.Time.Hi+margin < *req.Floor ||
		req.Tracked && a.Later == nil && (a.Time == nil || a.Time.width() > tight) {
		k.wantTend.send()
	}
	// After a jump or a cut the clocks may be apart, and all must close in at once.
	if t := k.current; t != nil && t.anchored && mono-t.anchoredAt > 2*trackerPeriod &&
		rpc.Caller(ctx).Node != "" && (mono-k.hurriedAt).Abs() > time.Second {
		k.hurriedAt = mono
		k.wantTend.send()
	}
	return a, nil
}

// A sample is one store's reading, taken at some instant of a round.
type sample struct {
	interval
	store     string
	got       time.Duration
	unchecked time.Duration
	spread    *spread // nil for a tracked interval
}

// A round is the readings of one era that a group of stores gave to one request.
type round struct {
	sent    time.Duration // this store's counter before the request
	group   []string
	samples []sample
	lacking int // stores that answered that they have no reading, or have been dropped
	left    int // stores that have one, but have entered a later era

	answered, clockless memberSet
	dropped             memberSet // by any that answered
}

func (r *round) ok() bool { return len(r.samples) >= placement.Majority(len(r.group)) }

// lost reports whether so many stores lack the era that no majority can have it.
func (r *round) lost() bool { return len(r.group)-r.lacking < placement.Majority(len(r.group)) }

// hopeless reports whether too few stores remain for a majority.
func (r *round) hopeless() bool {
	return len(r.group)-r.lacking-r.left < placement.Majority(len(r.group))
}

// across returns the greatest Lo that a majority reached, and the least Hi that
// a majority did not pass, of the samples as adjust gives them.
func (r *round) across(adjust func(sample) interval) interval {
	var los, his []time.Duration
	for _, s := range r.samples {
		i := adjust(s)
		los, his = append(los, i.Lo), append(his, i.Hi)
	}
	slices.Sort(los)
	slices.Sort(his)
	return interval{los[len(los)-placement.Majority(len(r.group))], his[placement.Majority(len(r.group))-1]}
}

// confirmed bounds the era's time at the round's end from below, and at its
// start from above. It trusts no clock in particular, this store's included.
func (r *round) confirmed() interval {
	return r.across(func(s sample) interval { return s.interval })
}

// agreed is confirmed, made safe to stamp with: it holds every healthy member's clock.
// A healthy witness's interval does so by itself.
func (r *round) agreed() interval {
	if r.samples[0].spread == nil {
		return r.closest()
	}
	return r.closest().union(r.healthy())
}

// closest spans a majority that agrees closely, or failing that every sample.
func (r *round) closest() interval {
	samples := slices.SortedFunc(slices.Values(r.samples), func(a, b sample) int { return cmp.Compare(a.Lo, b.Lo) })
	span := func(samples []sample) interval {
		return interval{samples[0].Lo, slices.MaxFunc(samples, func(a, b sample) int { return cmp.Compare(a.Hi, b.Hi) }).Hi}
	}
	best := span(samples)
	for n := placement.Majority(len(r.group)); len(samples) >= n; samples = samples[1:] {
		if i := span(samples[:n]); i.width() <= min(tight, best.width()) {
			best = i
		}
	}
	return best
}

// carry returns what an interval of a sample says of the instant when this store's counter read mono.
func (r *round) carry(i interval, s sample, mono time.Duration) interval {
	return interval{i.after(mono - s.got).Lo, i.after(mono - r.sent).Hi}
}

// at bounds the era's time when this store's counter read mono, if that counter is healthy.
func (r *round) at(mono time.Duration) interval {
	return r.across(func(s sample) interval { return r.carry(s.interval, s, mono) })
}

// discord is by how much, at least, the closest majority disagrees. Delay on the
// way, or time that passed for everyone in mid-round, does not add to it.
func (r *round) discord(mono time.Duration) time.Duration {
	return r.across(func(s sample) interval {
		i := r.carry(s.interval, s, mono)
		return interval{i.Hi, i.Lo}
	}).width()
}

// suspect reports whether the closest majority disagrees by more than healthy drift explains.
func (r *round) suspect(mono time.Duration) bool {
	return r.discord(mono) > r.healthyDiscord() || r.common(mono).width() < 0
}

func (r *round) healthyDiscord() time.Duration {
	unchecked := slices.MinFunc(r.samples, func(a, b sample) int { return cmp.Compare(a.unchecked, b.unchecked) }).unchecked
	return min(margin+interval{}.after(unchecked).width()/2, maxDiscord)
}

// A style says how a round is held.
type style struct {
	tracked  bool          // of witnesses, not members
	ended    bool          // of an era that is being left, to relate it to the next
	thorough bool          // wait for every store even when a majority agrees
	spares   int           // of the group, at its end, who are not asked
	patience time.Duration // for the rest, once a majority has answered
}

// read asks a group of stores for their readings of an era. A store that has entered
// a later one does not count, so an era that a majority has left gives no stamp.
func (k *Keeper) read(ctx context.Context, id record.Era, stores []string, s style) *round {
	req := readRequest{Era: id, Tracked: s.tracked}
	k.mu.Lock()
	if t := k.tracks[id]; t != nil && t.hasFloor {
		req.Floor = new(t.floor)
	}
	k.mu.Unlock()

	stop := make(chan struct{})
	defer close(stop)
	r := &round{sent: k.c.Clock.Mono(), group: stores}
	gather(ctx, ask(ctx, k, stop, stores[:len(stores)-s.spares], readCall, k.serveRead, req), s.patience, func(a reply[readAnswer]) (enough, done bool) {
		if a.err == nil {
			r.answered |= setOf(stores, a.store)
		}
		switch {
		case a.err != nil:
		case a.resp.Time == nil:
			r.lacking++
			r.clockless |= setOf(stores, a.store)
		case a.resp.Later != nil && !s.ended:
			r.left++
		default:
			r.add(sample{*a.resp.Time, a.store, a.got, a.resp.Unchecked, a.resp.Spread})
		}
		k.hearOf(a.resp.Later)
		// Witnesses have the committee to fall back on, so they get only patience.
		return r.ok() || s.tracked, r.hopeless() || !s.thorough && r.ok() && r.agreed().width() <= tight
	})
	if r.ok() {
		k.mu.Lock()
		if t := k.tracks[id]; t != nil {
			t.raiseFloor(r.agreed().Lo)
			if !t.heard && t == k.current {
				k.saveAtOnce()
			}
			t.heard = true
		}
		k.mu.Unlock()
	}
	return r
}

// hearOf notes another store's era, which may be nil, for upkeep to try.
func (k *Keeper) hearOf(e *era) {
	if e == nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if (k.current == nil || e.ID > k.current.era.ID) && (k.rival == nil || e.ID > k.rival.ID) {
		k.rival = e
		k.wantTend.send()
	}
}
