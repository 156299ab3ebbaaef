package api

import (
	fifo "container/list"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"entente/internal/platform/budget"
	"entente/internal/trust"
)

// connections are the clients' open connections. Past the most that it may have, a store
// hangs up on the one that has been idle longest. That costs a device only a handshake.
type connections struct {
	most int

	mu   sync.Mutex
	open map[net.Conn]*connection
	idle fifo.List // of net.Conn, longest first
}

type connection struct {
	conn net.Conn
	last atomic.Pointer[string] // the token that was last used on it
	idle *fifo.Element
}

type connectionKey struct{}

// connectionSize is about what an idle one takes, in buffers and stack.
const connectionSize = 32 << 10

// newConnections leaves half of a process's files, or 8,192 if that is fewer, to its disk and its peers. It takes a sixth of its memory.
func newConnections(files int, b *budget.Budget) *connections {
	most := min(int64(files-min(files/2, 8192)), b.Limit()/6/connectionSize)
	return &connections{most: int(most), open: map[net.Conn]*connection{}}
}

func (cs *connections) opened(ctx context.Context, conn net.Conn) context.Context {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := &connection{conn: conn}
	cs.open[conn], c.idle = c, cs.idle.PushBack(conn)
	if len(cs.open) > cs.most {
		idlest := cs.idle.Front().Value.(net.Conn) // the newcomer itself, if all others are at work
		cs.forget(idlest)
		cut(idlest)
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

func (cs *connections) changed(conn net.Conn, state http.ConnState) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	switch c := cs.open[conn]; {
	case c == nil || state == http.StateNew:
	case state == http.StateActive:
		cs.wake(c)
	case state == http.StateIdle:
		cs.wake(c)
		c.idle = cs.idle.PushBack(conn)
	default:
		cs.forget(conn)
	}
}

func (cs *connections) wake(c *connection) {
	if c.idle != nil {
		cs.idle.Remove(c.idle)
		c.idle = nil
	}
}

func (cs *connections) forget(conn net.Conn) {
	cs.wake(cs.open[conn])
	delete(cs.open, conn)
}

// cut closes a connection. Closing TLS politely would wait for a peer that has stopped reading.
func cut(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}

// end closes the connections whose token is no longer good, with any stream on them.
func (cs *connections) end(check func(token string) (trust.Claims, error)) {
	cs.mu.Lock()
	open := maps.Clone(cs.open)
	cs.mu.Unlock()
	for conn, c := range open {
		if token := c.last.Load(); token != nil {
			if _, err := check(*token); err != nil {
				cut(conn)
			}
		}
	}
}
