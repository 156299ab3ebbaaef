package fieldagent

import (
	"context"
	"crypto/sha256"
	"net"
	"net/url"
	"sync/atomic"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/packets"

	"example.org/entente/internal/platform/socket"
)

// A connection is one connection to the broker.
type connection struct {
	ctx    context.Context
	cancel context.CancelFunc
	anew   atomic.Bool            // it began a session
	marker atomic.Pointer[marker] // on its way round
	floor  atomic.Pointer[mark]   // of the last that came back; nil while the backlog drains

	// The rest is for the goroutine that receives.
	begun   bool
	last    [sha256.Size]byte // the digest of the last message, unless that was doubled
	standIn bool              // it came by a stand-in subscription
}

func newConnection(ctx context.Context) *connection {
	c := new(connection)
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

func (c *connection) end() {
	if c != nil {
		c.cancel()
	}
}

// pass is told of each message in order, and says where it stands.
func (c *connection) pass(a arrival) arrival {
	p := a.Packet
	if m := c.marker.Load(); m != nil && string(p.Payload) == m.payload && c.marker.CompareAndSwap(m, nil) {
		c.floor.Store(m.mark)
		close(m.back)
	}
	if a.after = c.floor.Load(); p.QoS > 0 {
		a.first, a.anew, c.begun = !c.begun, !c.begun && c.anew.Load(), true
	}
	digest, standIn := digestOfMessage(p), p.Properties != nil && p.Properties.SubscriptionIdentifier != nil
	if a.doubled = digest == c.last && standIn != c.standIn; a.doubled {
		clear(digest[:])
	}
	c.last, c.standIn = digest, standIn
	return a
}

// dial counts any bytes from the broker as its answer to a ping, which may be behind a large message on a slow link.
func (l *listener) dial(ctx context.Context, config autopaho.ClientConfig, broker *url.URL) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, config.ConnectTimeout)
	defer cancel()
	conn, err := socket.Racing(net.Dialer{})(ctx, "tcp", broker.Host)
	if err == nil && broker.Scheme == "mqtts" {
		conn, err = socket.Secure(ctx, conn, config.TlsCfg, broker.Hostname())
	}
	if err != nil {
		return nil, err
	}
	return packets.NewThreadSafeConn(watchedConn{conn, func() {
		config.PingHandler.PingResp()
		l.heard.Store(int64(l.outbox.uptime().Elapsed))
	}}), nil
}

type watchedConn struct {
	net.Conn
	heard func()
}

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.heard()
	}
	return n, err
}
