package gateway

import (
	"context"
	"net"
	"time"

	"example.org/entente/internal/platform/socket"
)

// keepAlive makes the most forgetful NAT remember a pooled connection. Heartbeats, not this, find a dead link.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 12 * time.Second, Interval: 6 * time.Second, Count: 20}

// DialTCP is the Dial of a gateway on a real network.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{KeepAliveConfig: keepAlive, ControlContext: socket.LimitSegment}).DialContext(ctx, "tcp", address)
}

// ListenTCP returns the Listener of a gateway on a real network.
func ListenTCP(ctx context.Context, address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", address)
}
