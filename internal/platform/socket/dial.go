package socket

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"
)

// attemptDelay is how long one address has to itself before the next is dialled too, as RFC 8305 advises.
const attemptDelay = 250 * time.Millisecond

// answered holds, for each name with several addresses, the one that last took a connection.
var answered sync.Map

// A DialFunc is what net.Dialer.DialContext is.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Resolve returns the addresses of a host:port, each with that port.
func Resolve(ctx context.Context, address string) ([]string, error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil || name == "" {
		return []string{address}, err
	}
	all, err := net.DefaultResolver.LookupHost(ctx, name)
	for i := range all {
		all[i] = net.JoinHostPort(all[i], port)
	}
	return all, err
}

// Racing returns d.DialContext, changed to connect to whichever address of a name answers first. By itself that
// gives each address of one family at least two seconds, and begins again with the dead ones at every dial.
func Racing(d net.Dialer) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if d.Timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, d.Timeout)
			defer cancel()
		}
		all, err := Resolve(ctx, address)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		return race(ctx, address, all, func(ctx context.Context, one string) (net.Conn, error) { return d.DialContext(ctx, network, one) })
	}
}

// race dials a name's addresses, beginning with the one that last answered. If all fail, it returns the first error.
func race(ctx context.Context, name string, addresses []string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	if len(addresses) == 1 {
		return dial(ctx, addresses[0])
	}
	if last, ok := answered.Load(name); ok {
		i := max(slices.Index(addresses, last.(string)), 0)
		addresses = slices.Concat(addresses[i:], addresses[:i])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		address string
		conn    net.Conn
		err     error
	}
	outcomes, returned := make(chan outcome), make(chan struct{})
	defer close(returned)
	var failure error
	for begun, failed := 0, 0; failed < len(addresses); {
		var next <-chan time.Time
		if begun < len(addresses) {
			address := addresses[begun]
			begun, next = begun+1, time.After(attemptDelay)
			go func() {
				conn, err := dial(ctx, address)
				select {
				case outcomes <- outcome{address, conn, err}:
				case <-returned:
					if err == nil {
						_ = conn.Close() // nothing was sent on it
					}
				}
			}()
		}
		select {
		case <-next:
		case o := <-outcomes:
			if o.err == nil {
				answered.Store(name, o.address)
				return o.conn, nil
			}
			failed, failure = failed+1, cmp.Or(failure, o.err)
		}
	}
	return nil, failure
}

// Secure does for a connection to a host what tls.Dialer does after it has dialled. It closes the connection if it fails.
func Secure(ctx context.Context, conn net.Conn, config *tls.Config, host string) (net.Conn, error) {
	config = cmp.Or(config.Clone(), new(tls.Config))
	config.ServerName = cmp.Or(config.ServerName, host)
	secure := tls.Client(conn, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = conn.Close() // the handshake's error says more
		return nil, err
	}
	return secure, nil
}
