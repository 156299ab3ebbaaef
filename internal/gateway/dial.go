package gateway

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"entente/internal/host"
	"entente/internal/rpc"
	"entente/internal/socket"
)

// The waits between dials. None grows, so no outage outlives its cause.
const (
	afterFailure = 100 * time.Millisecond // the dial failed outright, which costs the link nothing
	afterSilence = time.Second            // the dial hangs: start another beside it
	afterRefusal = time.Second            // a whole handshake ended in a refusal
)

// keepDialling keeps one link to a target for as long as ctx lasts.
func (g *Gateway) keepDialling(ctx context.Context, slot uint16, target Target) {
	trusting := true
	for segment := 0; ; {
		first, ok := g.reach(ctx, target, segment)
		if !ok {
			return
		}
		l := g.newLink(ctx, first.peer, first.conn.ConnectionState().PeerCertificates[0], target)
		l.hello.Slot, l.segment = slot, first.segment
		rand.Read(l.hello.Link[:])
		// The pool is opened a round trip before the partner's answer, unless the last answer was no.
		err := l.run(first.wire, first.conn, trusting)
		trouble := troubleOf(err)
		g.note(target, trouble)
		segment = l.nextSegment(trouble)
		wait := afterFailure
		if trusting = !trouble.Kind.refusal(); !trusting {
			wait = afterRefusal
		}
		if !host.Sleep(ctx, wait) {
			return
		}
	}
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
	segment int
	err     error
}

// reach dials until a handshake succeeds. Dials overlap: a timeout short enough
// for a link that has just returned would be too short for a slow one.
func (g *Gateway) reach(ctx context.Context, target Target, segment int) (dialled, bool) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialled)
	next := time.NewTimer(0)
	defer next.Stop()
	for hanging := 0; ; {
		select {
		case <-next.C:
			if hanging++; hanging > 3 {
				g.note(target, Trouble{NoRoute, "dials get no answer"})
			}
			next.Reset(afterSilence)
			size := segment
			wg.Go(func() {
				d := g.dial(ctx, target, size, nil)
				select {
				case results <- d:
				case <-ctx.Done():
					if d.err == nil {
						d.wire.abort()
					}
				}
			})
		case d := <-results:
			if d.err == nil {
				return d, true
			}
			if errors.Is(d.err, context.DeadlineExceeded) || ctx.Err() != nil {
				if d.wire != nil {
					segment = (segment + 1) % len(segments) // the handshake may have been too large
				}
				continue
			}
			hanging = 0
			trouble := troubleOf(d.err)
			g.note(target, trouble)
			if !trouble.Kind.refusal() {
				next.Reset(afterFailure)
			}
		case <-ctx.Done():
			return dialled{}, false
		}
	}
}

// dial opens one connection to a target, as part of l if that is not nil.
func (g *Gateway) dial(ctx context.Context, target Target, segment int, l *link) (d dialled) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	raw, err := g.Dial(socket.WithSegment(ctx, segments[segment]), target.Address)
	if err != nil {
		return dialled{err: err}
	}
	socket.Tune(raw)
	d.wire, d.segment = &wire{Conn: raw}, segment
	config := g.tlsConfig()
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if d.peer, err = g.admit(state.PeerCertificates[0]); err == nil && d.peer.Network != target.Network {
			return Trouble{WrongKey, fmt.Sprintf("the gateway at this address belongs to %q", d.peer.Network)}
		}
		return err
	}
	d.conn = tls.Client(d.wire, config)
	if l != nil {
		d.err = l.attach(d.wire)
	}
	if d.err == nil {
		d.err = d.conn.HandshakeContext(ctx)
	}
	if d.err != nil {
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
	d := l.g.dial(l.ctx, l.target, l.segment, l)
	if d.err != nil {
		return false
	}
	if d.peer != l.peer || (hello{u, l.hello.Slot, l.hello.Link}).write(d.conn) != nil {
		d.wire.abort()
		return false
	}
	l.employ(newConn(d.wire, d.conn), u == useDiallerCalls)
	return true
}
