package gateway

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"example.org/entente/internal/platform/socket"
)

// A wire is a connection below TLS. It counts every byte, so that half a TLS
// record on a slow link is still proof of life.
type wire struct {
	net.Conn
	link           *link // nil until it is known; set before the wire is shared
	sent, received int64 // while link is nil
	closed         atomic.Bool
	acked          uint64 // for the link's watchdog
}

func (w *wire) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	if w.link == nil {
		w.received += int64(n)
	} else {
		w.link.count(0, int64(n))
	}
	return n, err
}

func (w *wire) Write(p []byte) (int, error) {
	n, err := socket.WriteApart(w.Conn, p)
	if w.link == nil {
		w.sent += int64(n)
	} else {
		w.link.count(int64(n), 0)
	}
	return n, err
}

func (w *wire) Close() error {
	if !w.closed.Swap(true) && w.link != nil {
		w.link.detach(w)
	}
	return w.Conn.Close()
}

// abort closes the wire and drops its unsent bytes, which the kernel would
// otherwise deliver, to nobody, when the link returns.
func (w *wire) abort() {
	if tcp, ok := w.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // fails only if already closed
	}
	_ = w.Close()
}

// A conn is a wire with TLS on it.
type conn struct {
	net.Conn
	wire *wire
	link *link
	held []byte // not nil while writes are being gathered
}

func newConn(w *wire, secure *tls.Conn) *conn { return &conn{Conn: secure, wire: w, link: w.link} }

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p) // of one record at most
	if n >= fullRecord {
		c.link.proof.full.Add(1)
	}
	return n, err
}

// packet is the payload of a full one on most paths.
const packet = 1448

// gathered returns a write that reaches the socket in one piece. Otherwise net/http
// would send a chunk as three records, each ending in a part-filled packet.
func (c *conn) gathered(write func() error) func() error {
	return func() error {
		buf := chunks.Get().(*[chunk + packet]byte)
		defer chunks.Put(buf)
		c.held = buf[:0]
		err := write()
		held := c.held
		c.held = nil
		_, unsent := c.Write(held)
		return errors.Join(err, unsent)
	}
}

// Write makes TLS records of six packets, about half the usual size. One is of no use
// until it is whole, which takes seconds on a slow link, and the halving costs 0.1%.
func (c *conn) Write(p []byte) (n int, err error) {
	const framing = 22
	if c.held != nil {
		c.held = append(c.held, p...)
		return len(p), nil
	}
	for record := range slices.Chunk(p, 6*packet-framing) {
		written, err := c.Conn.Write(record)
		if n += written; err != nil {
			return n, err
		}
	}
	return n, nil
}

// Close sends no TLS alert, which could block on a dead link. HTTP's own
// framing shows a cut answer.
func (c *conn) Close() error { return c.wire.Close() }

// A connQueue is a listener whose connections are put in by hand.
type connQueue struct {
	conns chan net.Conn
	done  chan struct{}
	once  sync.Once
}

func newConnQueue() *connQueue {
	return &connQueue{conns: make(chan net.Conn), done: make(chan struct{})}
}

func (q *connQueue) put(c net.Conn) {
	select {
	case q.conns <- c:
	case <-q.done:
		c.Close()
	}
}

func (q *connQueue) Accept() (net.Conn, error) {
	select {
	case c := <-q.conns:
		return c, nil
	case <-q.done:
		return nil, net.ErrClosed
	}
}

func (q *connQueue) Close() error {
	q.once.Do(func() { close(q.done) })
	return nil
}

func (*connQueue) Addr() net.Addr { return &net.TCPAddr{} }
