package gateway

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// spares is the number of unused connections kept ready, so that a call seldom waits for a handshake.
const spares = 2

// idleAfter is how long any more than those are kept unused, since each costs its keep-alives.
const idleAfter = time.Minute

// A pool holds the connections on which this end has not yet called. Once used,
// a connection belongs to the link's http.Transport, which reuses it.
type pool struct {
	mu      sync.Mutex
	fresh   []net.Conn
	stock   int // connections fresh or on order, less the calls waiting for one
	arrived host.Signal

	ahead     <-chan dialled // brings the first connections of both directions, if they were dialled before the link
	tookAhead atomic.Int64
}

// fill opens both directions' pools at once.
func (l *link) fill() {
	for range l.g.Pool {
		l.supply(useDiallerCalls)
		l.supply(useListenerCalls)
	}
}

// tend replaces the spares that have been taken, and closes what came with the link and was
// never needed. It does so now and then, since handshakes would crowd a link that has just come up.
func (l *link) tend() {
	for p := &l.pool; host.Sleep(l.ctx, 5*time.Second); {
		p.mu.Lock()
		for ; p.stock < spares; p.stock++ {
			l.order()
		}
		for ; time.Since(l.began) > idleAfter && p.stock > spares && len(p.fresh) > spares; p.stock, p.fresh = p.stock-1, p.fresh[1:] {
			_ = p.fresh[0].Close()
		}
		p.mu.Unlock()
	}
}

// employ puts a new connection to work, for this end's calls or the partner's.
func (l *link) employ(c *conn, ours bool) {
	if !ours {
		l.g.inbound.put(c)
		return
	}
	l.pool.mu.Lock()
	l.pool.fresh = append(l.pool.fresh, c)
	l.pool.mu.Unlock()
	l.pool.arrived.Raise()
}

// order has one more connection opened for this end's calls.
func (l *link) order() {
	if l.dialler() {
		l.supply(useDiallerCalls)
		return
	}
	l.wanted.Add(1)
	l.wake()
}

// take returns a fresh connection. It is the link transport's way to dial.
func (l *link) take(context.Context, string, string) (net.Conn, error) {
	p := &l.pool
	p.mu.Lock()
	short := p.stock == 0
	if !short {
		p.stock--
	}
	p.mu.Unlock()
	if short {
		l.order()
	}
	late := time.NewTimer(handshakeTimeout)
	defer late.Stop()
	for {
		arrived := p.arrived.Wait()
		if c := p.pop(); c != nil {
			return c, nil
		}
		select {
		case <-arrived:
		case <-late.C:
			// One on order was lost on the way. The next call orders its own.
			return nil, fmt.Errorf("%w: no connection came in %s", rpc.ErrUnavailable, handshakeTimeout)
		case <-l.ctx.Done():
			return nil, l.errShut()
		}
	}
}

func (p *pool) pop() net.Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.fresh) == 0 {
		return nil
	}
	c := p.fresh[0]
	p.fresh = p.fresh[1:]
	return c
}
