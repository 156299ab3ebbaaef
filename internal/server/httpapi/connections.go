package httpapi

import (
	fifo "container/list"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/trust"
)

// connections are the clients' open connections. Past the most that it may have, a store
// hangs up on the one that has been idle longest. That costs a device only a handshake.
// If few are idle, it hangs up on the newest request of the source that has the most, so that source's older ones can still end.
type connections struct {
	most int

	mu   sync.Mutex
	open map[net.Conn]*connection
	// These are of net.Conn, longest first. Those that wait are in the middle of a request with a good token.
	idle, waiting fifo.List
	// These are by source, and of the net.Conn of its requests that are under way, oldest first. Those of many have over fewRequests.
	requests, many map[string]*fifo.List
}

const fewRequests = 4

type connection struct {
	conn  net.Conn
	last  atomic.Pointer[string] // the token that was last used on it
	line  *fifo.List             // idle, waiting or nil
	place *fifo.Element
	since time.Time

	source  string        // of its request
	request *fifo.Element // among that source's, or nil
}

type connectionKey struct{}

// stateWaiting is that of a connection whose request waits for the client to send or to take some bytes.
// One with a good token counts as idle only once it has stalled, or a rush of slow uploads would cut each other off.
const (
	stateWaiting http.ConnState = -1
	stalled                     = 3 * time.Second
)

// connectionSize is about what an idle one takes, in buffers and stack.
const connectionSize = 32 << 10

// newConnections leaves half of a process's files to its disk and its peers. It takes a sixth of its memory.
func newConnections(files int, b *budget.Budget) *connections {
	most := min(int64(files-files/2), b.Limit()/6/connectionSize)
	return &connections{most: int(most), open: map[net.Conn]*connection{}, requests: map[string]*fifo.List{}, many: map[string]*fifo.List{}}
}

func (cs *connections) opened(ctx context.Context, conn net.Conn) context.Context {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := &connection{conn: conn}
	cs.open[conn] = c
	c.join(&cs.idle)
	if len(cs.open) > cs.most {
		spare := cs.spare()
		cs.forget(spare)
		cut(spare)
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

// spare returns the connection to hang up on, once a newcomer has joined the idle.
func (cs *connections) spare() net.Conn {
	idlest := cs.idle.Front().Value.(net.Conn) // the newcomer itself, if all others are at work
	if first := cs.waiting.Front(); first != nil {
		if w := cs.open[first.Value.(net.Conn)]; time.Since(w.since) > stalled && w.since.Before(cs.open[idlest].since) {
			return w.conn
		}
	}
	if cs.idle.Len() > 1+cs.most/8 || len(cs.many) == 0 {
		return idlest
	}
	most := new(fifo.List)
	for _, requests := range cs.many {
		if requests.Len() > most.Len() {
			most = requests
		}
	}
	return most.Back().Value.(net.Conn)
}

// authorized notes whose request a connection has.
func (cs *connections) authorized(c *connection, token, source string) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.last.Store(&token); cs.open[c.conn] == nil {
		return
	}
	if cs.endRequest(c); cs.requests[source] == nil {
		cs.requests[source] = new(fifo.List)
	}
	requests := cs.requests[source]
	if c.source, c.request = source, requests.PushBack(c.conn); requests.Len() > fewRequests {
		cs.many[source] = requests
	}
}

func (cs *connections) endRequest(c *connection) {
	if c.request == nil {
		return
	}
	requests := cs.requests[c.source]
	requests.Remove(c.request)
	if c.request = nil; requests.Len() == 0 {
		delete(cs.requests, c.source)
	} else if requests.Len() == fewRequests {
		delete(cs.many, c.source)
	}
}

func (cs *connections) changed(conn net.Conn, state http.ConnState) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	switch c := cs.open[conn]; {
	case c == nil || state == http.StateNew:
	case state == http.StateActive:
		c.join(nil)
	case state == stateWaiting && c.last.Load() != nil:
		c.join(&cs.waiting)
	case state == http.StateIdle || state == stateWaiting:
		cs.endRequest(c)
		c.join(&cs.idle)
	default:
		cs.forget(conn)
	}
}

// join puts a connection at the back of a line, or with nil in none.
func (c *connection) join(line *fifo.List) {
	if c.line != nil {
		c.line.Remove(c.place)
	}
	if c.line = line; line != nil {
		c.place, c.since = line.PushBack(c.conn), time.Now()
	}
}

func (cs *connections) forget(conn net.Conn) {
	cs.endRequest(cs.open[conn])
	cs.open[conn].join(nil)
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
