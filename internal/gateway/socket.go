package gateway

import (
	"context"
	"net"
	"time"
)

// keepAlive is seldom enough to cost an idle link little, and often enough for
// a NAT to remember a pooled connection. Heartbeats, not this, find a dead link.
const keepAlive = 4 * time.Minute

// DialTCP is the Dial of a gateway on a real network.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: keepAlive}).DialContext(ctx, "tcp", address)
}

// ListenTCP returns the Listener of a gateway on a real network.
func ListenTCP(ctx context.Context, address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", address)
}
