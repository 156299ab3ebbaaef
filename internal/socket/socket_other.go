//go:build !linux

package socket

import (
	"net"
	"time"
)

// Tune does nothing here.
func Tune(net.Conn) {}

// LimitUnsent does nothing here.
func LimitUnsent(net.Conn, int) {}

// Progress knows nothing here.
func Progress(net.Conn) (acked uint64, roundTrip time.Duration) { return 0, 0 }
