package gateway

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/socket"
)

// The waits between dials. None grows, so no outage outlives its cause.
const (
	afterFailure = 100 * time.Millisecond // the dial failed outright, which costs the link nothing
	afterSilence = 850 * time.Millisecond // the dial hangs: start another beside it, out of step with TCP's own retries
	afterRefusal = time.Second            // a whole handshake ended in a refusal
)

// keepDialling keeps one link to a target for as long as ctx lasts. A process that no store uses does not dial: it may be on a
// machine that the gateway has left, and the partner would take the two for two sites, and refuse one for good.
func (g *Gateway) keepDialling(ctx context.Context, slot uint16, target Target) {
	d := dialler{g: g, target: target, trusting: true}
	for wait := time.Duration(0); host.Sleep(ctx, wait) && g.stores.awaitUse(ctx); {
		d.link(ctx, slot)
		if wait = afterFailure; !d.trusting {
			wait = afterRefusal
		}
	}
}

// A dialler is what one target's next link should know of its last.
type dialler struct {
	g        *Gateway
	target   Target
	trusting bool // the last answer was not no, so the pool is opened before the next has come
	segment  int  // an index into segments
	turn     int  // of the name's addresses
	dials    sync.WaitGroup
}

// link makes one link, and returns when it has ended.
func (d *dialler) link(ctx context.Context, slot uint16) {
	defer d.dials.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first, ahead, ok := d.reach(ctx)
	if !ok {
		return
	}
	if !d.g.stores.inUse() { // reach lasts as long as a cut
		first.wire.abort()
		return
	}
	l := d.g.newLink(ctx, first.peer, first.conn.ConnectionState().PeerCertificates[0], d.target)
	l.hello.Slot, l.address, l.segment, l.pool.ahead = slot, first.address, first.segment, ahead
	rand.Read(l.hello.Link[copy(l.hello.Link[:], l.g.process[:]):])
	trouble := troubleOf(l.run(first.wire, first.conn, d.trusting))
	d.g.note(d.target, trouble)
	d.trusting, d.segment = !trouble.Kind.refusal(), l.nextSegment(trouble)
}

// nextSegment returns the size of segment to dial with after a link has ended.
func (l *link) nextSegment(why Trouble) int {
	const lasted = 10 * time.Minute // after which the path may have been mended
	switch {
	// The last message of a handshake is lost in silence if it is too large.
	case why.Kind == SmallPackets, why.Kind == NoRoute && l.theirs == 0:
		return (l.segment + 1) % len(segments)
	case time.Since(l.began) > lasted:
		return 0
	}
	return l.segment
}

// A dialled connection has finished its handshake.
type dialled struct {
	wire    *wire
	conn    *tls.Conn
	peer    rpc.Peer
	address string
	segment int
	err     error
}

// start dials in the background. The outcome is sent to results, unless ctx ends first.
func (d *dialler) start(ctx context.Context, results chan<- dialled, dial func(segment int) dialled) {
	segment := d.segment
	d.dials.Go(func() {
		outcome := dial(segment)
		select {
		case results <- outcome:
		case <-ctx.Done():
			if outcome.err == nil {
				outcome.wire.abort()
			}
		}
	})
}

// reach dials until a handshake succeeds, at each of the name's addresses in turn. Dials overlap: a timeout short enough
// for a link that has just returned would be too short for a slow one. If the far end
// is far, the pool is dialled as soon as it answers at all, and will come on ahead.
func (d *dialler) reach(life context.Context) (_ dialled, ahead chan dialled, ok bool) {
	const far = 50 * time.Millisecond
	ctx, cancel := context.WithCancel(life)
	defer cancel()
	results, shaking := make(chan dialled), make(chan string, 1)
	next := time.NewTimer(0)
	defer next.Stop()
	var isFar <-chan time.Time
	var answering string
	for hanging, mayLead := 0, d.trusting; ; {
		select {
		case <-next.C:
			if hanging++; hanging > 3 {
				d.g.note(d.target, Trouble{NoRoute, "dials get no answer"})
			}
			next.Reset(afterSilence)
			turn := d.turn
			d.turn++
			d.start(ctx, results, func(segment int) dialled { return d.g.dialName(ctx, d.target, turn, segment, shaking) })
		case address := <-shaking:
			if mayLead && isFar == nil {
				isFar, answering = time.After(far), address
			}
		case <-isFar:
			ahead, mayLead, isFar = make(chan dialled), false, nil
			to := Target{d.target.Network, answering}
			for range 2 * d.g.Pool {
				d.start(life, ahead, func(segment int) dialled { return d.g.dial(life, to, segment, nil) })
			}
		case outcome := <-results:
			if outcome.err == nil {
				if outcome.address != answering {
					ahead = nil // those went to another address
				}
				return outcome, ahead, true
			}
			if outcome.wire != nil {
				ahead, isFar = nil, nil // those will fare no better
			}
			if errors.Is(outcome.err, context.DeadlineExceeded) || ctx.Err() != nil {
				if outcome.wire != nil {
					d.segment = (d.segment + 1) % len(segments) // the handshake may have been too large
				}
				continue
			}
			hanging = 0
			trouble := troubleOf(outcome.err)
			d.g.note(d.target, trouble)
			if !trouble.Kind.refusal() {
				next.Reset(afterFailure)
			}
		case <-ctx.Done():
			return dialled{}, nil, false
		}
	}
}

// dialName is dial for one of the addresses of a target's name.
func (g *Gateway) dialName(ctx context.Context, target Target, turn, segment int, connected chan<- string) dialled {
	if g.Resolve != nil {
		lookUp, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		all, err := g.Resolve(lookUp, target.Address)
		if err != nil {
			return dialled{err: err}
		}
		slices.Sort(all) // a name server may rotate them, and keep one from ever having its turn
		target.Address = all[turn%len(all)]
	}
	return g.dial(ctx, target, segment, connected)
}

// dial opens one connection to a target. Before the handshake of TLS it sends the address to connected, if that has room.
func (g *Gateway) dial(ctx context.Context, target Target, segment int, connected chan<- string) (d dialled) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := g.Dial(socket.WithSegment(ctx, segments[segment]), target.Address)
	if err != nil {
		return dialled{err: err}
	}
	socket.Tune(raw)
	d.wire, d.address, d.segment = &wire{Conn: raw}, target.Address, segment
	config := g.tlsConfig()
	config.NextProtos = protocolsOf(g.currentTerms().Site)
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if d.peer, err = g.admit(state.PeerCertificates[0]); err == nil && d.peer.Network != target.Network {
			return Trouble{WrongKey, fmt.Sprintf("the gateway at this address belongs to %q", d.peer.Network)}
		}
		return err
	}
	d.conn = tls.Client(d.wire, config)
	select {
	case connected <- target.Address:
	default:
	}
	if d.err = d.conn.HandshakeContext(ctx); d.err != nil {
		d.wire.abort()
	}
	return d
}

// supply opens one more connection of a dialled link, trying until the link ends.
func (l *link) supply(u use) {
	if l.ordered.Add(1) > maxConnections {
		l.end(Trouble{Lost, "the partner asked for too many connections"})
	}
	l.spawn(func() {
		defer l.ordered.Add(-1)
		for !l.openOne(u) && host.Sleep(l.ctx, afterSilence) {
			l.g.Log.Debug("dialling a pooled connection again", "partner", l.partner.name)
		}
	})
}

func (l *link) openOne(u use) bool {
	var d dialled
	if l.pool.ahead != nil && l.pool.tookAhead.Add(1) <= int64(2*l.g.Pool) {
		select {
		case d = <-l.pool.ahead:
		case <-l.ctx.Done():
			return false
		}
	} else {
		d = l.g.dial(l.ctx, Target{l.target.Network, l.address}, l.segment, nil)
	}
	if d.err != nil {
		return false
	}
	if d.peer != l.peer || l.attach(d.wire) != nil || (hello{u, l.hello.Slot, l.hello.Link}).write(d.conn) != nil {
		d.wire.abort()
		return false
	}
	l.employ(newConn(d.wire, d.conn), u == useDiallerCalls)
	return true
}
