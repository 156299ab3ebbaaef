package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// Delivered reports whether the far kernel is known to have acknowledged all that was written.
func Delivered(c net.Conn) (delivered bool) {
	if outer, wraps := c.(interface{ NetConn() net.Conn }); wraps {
		return Delivered(outer.NetConn())
	}
	control(c, func(fd int) {
		unacked, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		delivered = err == nil && unacked == 0
	})
	return delivered
}
