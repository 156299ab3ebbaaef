//go:build !linux

package socket

import "net"

// Delivered knows nothing here.
func Delivered(net.Conn) bool { return false }
