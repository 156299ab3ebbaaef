package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

const (
	callTimeout = 8 * time.Second         // of a small call between home stores
	deadAfter   = 1500 * time.Millisecond // of silence, before a peer's duties are taken over
	firstLook   = 16 * time.Millisecond   // after a call begins; longer than one of a crowd takes
	lookEvery   = 8 * time.Millisecond    // from then on
)

// slack is added to the time between looks at a peer. A store may be waiting for
// all of its peers at once, so at a fixed pace a large network would do little but ping.
func (s *Store) slack() time.Duration {
	return time.Duration(max(0, len(s.layout().now.Stores)/4-1)) * lookEvery
}

const callPing rpc.Method[struct{}, struct{}] = "store/ping"

// A peer is what this store believes about one store of its network, which may
// be itself. The beliefs steer work away from trouble; no answer rests on them.
//
// A slow answer alone proves little, since the disk or the query may be slow.
// So a peer that has gone quiet is pinged, and only an unanswered ping counts.
type peer struct {
	store *Store
	name  string

	writes   outbox
	briefs   outbox // for saves of so few records that someone is waiting on each
	lease    lease
	meetings meetings
	word     atomic.Pointer[word]
	lookout  lookout
	appends  atomic.Int32  // calls in flight
	poked    host.Signal   // asks for a round of repair
	teaching chan struct{} // held while its documents are taken
	taught   atomic.Uint64 // its digest of governance when they last were

	mu        sync.Mutex
	heard     time.Time
	silent    time.Time // since when a ping has been unanswered; zero if none is
	failed    bool      // the last call did not get through
	pinging   bool
	pinged    time.Time
	slowest   time.Duration // of the pings until slowAt
	slowAt    time.Time
	usual     time.Duration // the running mean of those pings
	unready   partitionSet  // as it last said
	uncounted partitionSet  // likewise
	life      frontier.Life // likewise
	restarts  [2]time.Time  // the last two that were seen
	failing   bool          // its disk, as it last said
}

func (s *Store) peer(name string) *peer {
	p, ok := s.peers.Load(name)
	if !ok {
		calls := make(chan struct{}, max(4, 192/max(3, len(s.layout().now.Stores))))
		p, _ = s.peers.LoadOrStore(name, &peer{store: s, name: name, briefs: outbox{brief: true}, meetings: meetings{calls: calls}, teaching: make(chan struct{}, 1)})
	}
	return p.(*peer)
}

func (p *peer) outbox(brief bool) *outbox {
	if brief {
		return &p.briefs
	}
	return &p.writes
}

func (p *peer) self() bool { return p.name == p.store.name }

func (p *peer) endpoint() rpc.Endpoint {
	ahead := layout{now: p.store.layout().now, before: p.store.Board.State().MapsAhead()}
	return rpc.At(p.store.Transport, p.name, ahead.address(p.name))
}

// note learns from the outcome of a call.
func (p *peer) note(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case err == nil || rpc.Answered(err):
		p.heard, p.silent, p.failed = time.Now(), time.Time{}, false
	case !errors.Is(err, context.Canceled) && time.Since(p.heard) > lookEvery:
		if p.failed = true; p.silent.IsZero() {
			p.silent = time.Now()
		}
	}
}

// probe pings a peer that has not been heard just now.
func (p *peer) probe() {
	const gapWhenFailed = 100 * time.Millisecond
	slack := p.store.slack()
	rest := p.pace().beat // a peer is not quiet for want of being called
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.self() || now.Sub(p.heard) < firstLook+2*slack+rest || p.failed && now.Sub(p.pinged) < gapWhenFailed+slack {
		return
	}
	if p.silent.IsZero() {
		p.silent = now
	}
	if p.pinging {
		return
	}
	p.pinging, p.pinged = true, now
	timeout := time.Second + 16*slack + 2*p.strain()
	go func() {
		ctx, cancel := context.WithTimeout(p.store.ctx, timeout)
		defer cancel()
		_, err := callPing.Call(ctx, p.endpoint(), struct{}{})
		p.note(err)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.pinging = false; err == nil {
			p.usual += (min(time.Since(now), time.Second) - p.usual) / 8
			p.slowest, p.slowAt = max(p.pingTime(), min(time.Since(now), 400*time.Millisecond+4*slack)), time.Now()
		}
	}()
}

// pingTime is the slowest recent ping. It rises at once and fades over seconds,
// because handing work on from a peer that is only busy makes everyone busier.
func (p *peer) pingTime() time.Duration {
	const halfLife = 2 * time.Second
	return time.Duration(float64(p.slowest) * math.Exp2(-time.Since(p.slowAt).Seconds()/halfLife.Seconds()))
}

// strain is how much longer a peer gets before it is given up, if its pings are slow as a
// rule. Then it is busy, or this store is, and to refuse or repeat its work would only add to that.
func (p *peer) strain() time.Duration { return 12 * p.usual }

// silentFor reports whether the peer has been silent for d more than its pings explain,
// and with lenient, for its strain too.
func (p *peer) silentFor(d time.Duration, lenient bool) bool {
	d += 4 * p.store.slack()
	p.mu.Lock()
	if lenient {
		d += p.strain()
	}
	silent := !p.silent.IsZero() && time.Since(p.silent) > d+2*p.pingTime()
	p.mu.Unlock()
	if silent {
		p.probe()
	}
	return silent
}

// down reports whether calls are failing outright.
func (p *peer) down() bool {
	p.mu.Lock()
	failed := p.failed
	p.mu.Unlock()
	if failed {
		p.probe()
	}
	return failed
}

// suspect reports whether another replica is likely to answer sooner.
func (p *peer) suspect() bool { return p.down() || p.silentFor(12*time.Millisecond, false) }

// stalled reports whether waiting is useless even with nobody else to ask.
func (p *peer) stalled() bool { return p.silentFor(500*time.Millisecond, true) }

func (p *peer) out() bool { return p.down() || p.stalled() }

func (p *peer) dead() bool { return p.silentFor(deadAfter, true) }

// storesNothing reports whether the peer is dead, or its disk takes no writes.
func (p *peer) storesNothing() bool {
	p.mu.Lock()
	failing := p.failing
	p.mu.Unlock()
	return failing || p.dead()
}

// hear notes what the peer has said of itself in a round of repair.
func (p *peer) hear(reply *compareReply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != 0 && p.life != reply.Life {
		p.restarts = [2]time.Time{p.restarts[1], time.Now()}
	}
	p.life, p.unready, p.uncounted, p.failing = reply.Life, setOf(reply.Unready), setOf(reply.Uncounted), reply.Failing
}

// restless reports whether the peer has restarted twice of late, and so may not last through a fetch.
func (p *peer) restless() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.restarts[0]) < 2*time.Minute
}

// gaveUp is a cancellation, so that a call which it ends is no news about the peer.
type gaveUp string

func (g gaveUp) Error() string { return string(g) + " does not answer" }
func (g gaveUp) Unwrap() error { return context.Canceled }

// attend runs a conversation with a peer, and breaks it off when giveUp says so.
func attend[T any](ctx context.Context, p *peer, giveUp func(*peer) bool, talk func(context.Context) (T, error)) (T, error) {
	if !p.self() {
		var quit context.CancelCauseFunc
		ctx, quit = context.WithCancelCause(ctx)
		defer quit(nil)
		defer p.unwatch(p.watch(giveUp, quit))
	}
	v, err := talk(ctx)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", rpc.ErrUnavailable, context.Cause(ctx))
	}
	return v, err
}

// ask calls a method of a peer, or serve if the peer is this store.
func ask[Req, Resp any](ctx context.Context, p *peer, giveUp func(*peer) bool,
	method rpc.Method[Req, Resp], serve func(context.Context, Req) (Resp, error), req Req,
) (Resp, error) {
	if p.self() {
		return serve(ctx, req)
	}
	return attend(ctx, p, giveUp, func(ctx context.Context) (Resp, error) { return call(ctx, p, method, req) })
}

func call[Req, Resp any](ctx context.Context, p *peer, method rpc.Method[Req, Resp], req Req) (Resp, error) {
	resp, err := method.Call(ctx, p.endpoint(), req)
	p.note(err)
	if err != nil {
		err = fmt.Errorf("%s: %w", p.name, err)
	}
	return resp, err
}

// fromStore keeps a call from gateways, which face other networks and so are trusted less.
func fromStore[Req, Resp any](serve func(context.Context, Req) (Resp, error)) func(context.Context, Req) (Resp, error) {
	return func(ctx context.Context, req Req) (resp Resp, err error) {
		if err := requireStore(ctx); err != nil {
			return resp, err
		}
		return serve(ctx, req)
	}
}

func requireStore(ctx context.Context) error {
	if rpc.Caller(ctx).Role != trust.RoleStore {
		return fmt.Errorf("%w: only a store may make this call", rpc.ErrForbidden)
	}
	return nil
}
