//go:build !linux

package socket

import (
	"context"
	"net"
	"syscall"
	"time"
)

// Tune does nothing here.
func Tune(net.Conn) {}

// LimitUnsent does nothing here.
func LimitUnsent(net.Conn, int) {}

// WriteApart is c.Write here.
func WriteApart(c net.Conn, p []byte) (int, error) { return c.Write(p) }

// LimitSegment does nothing here.
func LimitSegment(context.Context, string, string, syscall.RawConn) error { return nil }

// Progress knows nothing here.
func Progress(net.Conn) (acked uint64, roundTrip time.Duration) { return 0, 0 }

// Quiet knows nothing here.
func Quiet(net.Conn) time.Duration { return 0 }
