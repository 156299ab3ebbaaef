package socket

import (
	"cmp"
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// unsentLimit bounds the bytes that wait in a socket to be sent for the first
// time. They delay whatever is written next, and are wasted if the link drops.
const unsentLimit = 64 << 10

// Tune asks for BBR, which does not take a radio link's losses for congestion,
// for a short send queue, and for retries that do not back off while only a few
// packets are in flight. A kernel that lacks any of these keeps its default.
func Tune(c net.Conn) {
	control(c, func(fd int) {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
	LimitUnsent(c, unsentLimit)
}

// LimitUnsent makes a write wait while about this many bytes have yet to be sent.
func LimitUnsent(c net.Conn, bytes int) {
	control(c, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// WriteApart is c.Write, but makes LimitUnsent exact. The kernel heeds that limit only when it starts
// a new buffer, and would otherwise first add up to 64 KiB to the last one.
func WriteApart(c net.Conn, p []byte) (n int, err error) {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c.Write(p)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	unready := raw.Write(func(fd uintptr) bool {
		for err = nil; n < len(p) && (err == nil || errors.Is(err, unix.EINTR)); {
			var sent int
			if sent, err = unix.SendmsgN(int(fd), p[n:], nil, nil, unix.MSG_EOR|unix.MSG_NOSIGNAL); err == nil {
				n += sent
			}
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return n, cmp.Or(unready, err)
}

// LimitSegment is a net.Dialer's ControlContext that obeys WithSegment. The limit is
// told to the far end as the connection opens, and so holds both ways.
func LimitSegment(ctx context.Context, _, _ string, c syscall.RawConn) error {
	bytes := Segment(ctx)
	if bytes == 0 {
		return nil
	}
	return c.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, bytes) })
}

// Progress returns the bytes that the far kernel has acknowledged, and the round trip.
func Progress(c net.Conn) (acked uint64, roundTrip time.Duration) {
	control(c, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			acked, roundTrip = info.Bytes_acked, time.Duration(info.Rtt)*time.Microsecond
		}
	})
	return acked, roundTrip
}

// Quiet returns how long ago the kernel last received any data, whether or not that has been read.
func Quiet(c net.Conn) (quiet time.Duration) {
	if outer, wraps := c.(interface{ NetConn() net.Conn }); wraps {
		return Quiet(outer.NetConn())
	}
	control(c, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			quiet = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return quiet
}

func control(c net.Conn, f func(fd int)) {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) }) // fails only if closed
		}
	}
}
