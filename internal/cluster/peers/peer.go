package peers

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/entente/internal/platform/rpc"
)

const (
	stalledAfter = 500 * time.Millisecond  // of silence, before waiting is useless
	deadAfter    = 1500 * time.Millisecond // of silence, before a peer's duties are taken over
	firstLook    = 16 * time.Millisecond   // after a call begins; longer than one of a crowd takes
	lookEvery    = 8 * time.Millisecond    // from then on
)

const callPing rpc.Method[struct{}, pong] = "store/ping"

type pong struct {
	Unfit bool `cbor:",omitempty"`
}

// A Peer is what this store believes about one store of its network, which may
// be itself. The beliefs steer work away from trouble; no answer rests on them.
//
// A slow answer alone proves little, since the disk or the query may be slow.
// So a peer that has gone quiet is pinged, and only an unanswered ping counts.
type Peer struct {
	Name string

	table        *Table
	speed        speed
	prompt, bulk watchers
	diskFailing  atomic.Bool // as it last said

	mu      sync.Mutex
	heard   time.Time
	silent  time.Time // since when a ping has been unanswered; zero if none is
	failed  bool      // the last call did not get through
	refused bool      // and was turned away, so that another costs no wait
	pinging bool
	pinged  time.Time
	slowest time.Duration // of the pings until slowAt
	slowAt  time.Time
	usual   time.Duration // the running mean of those pings
	unfit   bool          // as it last said
	unfitAt time.Time     // when it said so, or was last asked
}

// Self reports whether the peer is this store.
func (p *Peer) Self() bool { return p.Name == p.table.Self }

// Endpoint returns where the peer is called.
func (p *Peer) Endpoint() rpc.Endpoint { return p.table.Endpoint(p.Name) }

// Note learns from the outcome of a call.
func (p *Peer) Note(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case err == nil || rpc.Answered(err):
		p.heard, p.silent, p.failed = time.Now(), time.Time{}, false
	case !errors.Is(err, context.Canceled) && time.Since(p.heard) > lookEvery:
		if p.failed, p.refused = true, errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET); p.silent.IsZero() {
			p.silent = time.Now()
		}
	}
}

// Probe pings a peer that has not been heard just now.
func (p *Peer) Probe() { p.probe(p.table.Slack(), 0) }

func (p *Peer) probe(slack, rest time.Duration) {
	const gapWhenFailed = 100 * time.Millisecond
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.Self() || now.Sub(p.heard) < firstLook+2*slack+rest || p.failed && now.Sub(p.pinged) < gapWhenFailed+slack {
		return
	}
	p.ping()
}

// ping sends one, unless one is under way. The caller holds p.mu.
func (p *Peer) ping() {
	now, most := time.Now(), p.table.Slack()
	if p.silent.IsZero() {
		p.silent = now
	}
	if p.pinging {
		return
	}
	p.pinging, p.pinged = true, now
	timeout := time.Second + 16*most + 2*p.strain()
	go func() {
		ctx, cancel := context.WithTimeout(p.table.Context, timeout)
		defer cancel()
		said, err := callPing.Call(ctx, p.Endpoint(), struct{}{})
		p.Note(err)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.pinging = false; err == nil {
			p.unfit, p.unfitAt = said.Unfit, time.Now()
			p.usual += (min(time.Since(now), time.Second) - p.usual) / 8
			p.slowest, p.slowAt = max(p.pingTime(), min(time.Since(now), 400*time.Millisecond+4*most)), time.Now()
			p.table.pings.add(min(time.Since(now), most/4))
		}
	}()
}

// pingTime is the slowest recent ping. It rises at once and fades over seconds,
// because handing work on from a peer that is only busy makes everyone busier.
func (p *Peer) pingTime() time.Duration {
	const halfLife = 2 * time.Second
	return time.Duration(float64(p.slowest) * math.Exp2(-time.Since(p.slowAt).Seconds()/halfLife.Seconds()))
}

// strain is how much longer a peer gets before it is given up, if its pings are slow as a
// rule. Then it is busy, or this store is, and to refuse or repeat its work would only add to that.
func (p *Peer) strain() time.Duration { return 12 * p.usual }

// silentFor reports whether the peer has been silent for d more than its pings explain,
// and with lenient, for its strain too.
func (p *Peer) silentFor(d time.Duration, lenient bool) bool {
	d += 4 * p.table.slackNow()
	p.mu.Lock()
	if lenient {
		d += p.strain()
	}
	silent := !p.silent.IsZero() && time.Since(p.silent) > d+2*p.pingTime()
	p.mu.Unlock()
	if silent {
		p.Probe()
	}
	return silent
}

// Down reports whether calls are failing outright.
func (p *Peer) Down() bool {
	p.mu.Lock()
	failed := p.failed
	p.mu.Unlock()
	if failed {
		p.Probe()
	}
	return failed
}

// Suspect reports whether another replica is likely to answer sooner.
func (p *Peer) Suspect() bool { return p.Down() || p.silentFor(12*time.Millisecond, false) }

// Stalled reports whether waiting is useless even with nobody else to ask.
func (p *Peer) Stalled() bool { return p.silentFor(stalledAfter, true) }

// LastResort reports whether to ask the peer for what nobody else can say, and for how long.
// One that was refusing calls may have started since, however long it has been silent.
func (p *Peer) LastResort() (_ GiveUp, ask bool) {
	p.mu.Lock()
	refusing := p.failed && p.refused
	p.mu.Unlock()
	asked := time.Now()
	return func(p *Peer) bool { return p.Stalled() && (!refusing || time.Since(asked) > stalledAfter) }, refusing || !p.Stalled()
}

// Out reports whether the peer is down or stalled.
func (p *Peer) Out() bool { return p.Down() || p.Stalled() }

// Dead reports whether the peer's duties should be taken over.
func (p *Peer) Dead() bool { return p.silentFor(deadAfter, true) }

// SetDiskFailing notes what the peer has said of its disk.
func (p *Peer) SetDiskFailing(failing bool) { p.diskFailing.Store(failing) }

// StoresNothing reports whether the peer is dead, or its disk takes no writes.
func (p *Peer) StoresNothing() bool { return p.diskFailing.Load() || p.Dead() }
