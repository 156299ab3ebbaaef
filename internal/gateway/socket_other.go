//go:build !linux

package gateway

import (
	"net"
	"time"
)

func tune(net.Conn) {}

func tcpProgress(net.Conn) (acked uint64, roundTrip time.Duration) { return 0, 0 }
