package trust

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
)

// A watchedConn lies under TLS. Once its peer is no longer admitted, it hangs up, and carries no further byte either way.
// That ends pooled connections, trunks and streams alike, whichever end opened them.
type watchedConn struct {
	net.Conn
	recheck atomic.Pointer[func() error] // nil until the peer has been admitted
}

func (c *watchedConn) check() (err error) {
	if recheck := c.recheck.Load(); recheck != nil {
		if err = (*recheck)(); err != nil {
			_ = c.Close() // the refusal is the error that matters
		}
	}
	return err
}

func (c *watchedConn) Write(p []byte) (int, error) {
	if err := c.check(); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if refusal := c.check(); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// NetConn returns the socket.
func (c *watchedConn) NetConn() net.Conn { return c.Conn }

// watch returns a connection, and its own copy of config, such that it ends when g stops admitting its peer.
func (g *Gate) watch(socket net.Conn, config *tls.Config) (net.Conn, *tls.Config) {
	conn, own := &watchedConn{Conn: socket}, config.Clone()
	own.VerifyConnection = func(state tls.ConnectionState) error {
		if recheck := g.Recheck(&state); recheck() == nil {
			conn.recheck.Store(&recheck)
		}
		return config.VerifyConnection(state)
	}
	return conn, own
}

// A DialFunc opens a connection.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dialer is for http.Transport.DialTLSContext, which makes the handshake. That may take so long.
func (g *Gate) Dialer(dial DialFunc, handshake time.Duration) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		config, late := g.Config(""), time.AfterFunc(handshake, func() { _ = socket.Close() })
		// This is asked for once the server's part of the handshake has wholly arrived.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			late.Stop()
			return &g.certificate, nil
		}
		return tls.Client(g.watch(socket, config)), nil
	}
}

// Listener is tls.NewListener. A peer that config lets in, and g does not, keeps its connection, so that Handler can tell it why.
func (g *Gate) Listener(sockets net.Listener, config *tls.Config) net.Listener {
	return listener{sockets, g, config}
}

type listener struct {
	net.Listener
	gate   *Gate
	config *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tls.Server(l.gate.watch(socket, l.config)), nil
}
