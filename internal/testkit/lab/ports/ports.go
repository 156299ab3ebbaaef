// Package ports finds loopback ports for servers whose addresses must be known before they start.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Address returns a port's loopback address.
func Address(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// Rows begin at multiples of block. The port just below a row is its lock.
const lowest, block = 10_000, 100

// Reserve finds n free ports in a row, below those that the kernel hands
// out. Other callers keep away from them until release is called, even while a node is down.
func Reserve(n int) (first int, release func(), err error) {
	highest, handedOut := 32_000, 0
	// Only Linux says where its range begins, and some machines begin it early.
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &handedOut); err == nil && handedOut > lowest+20*block {
		highest = min(highest, handedOut)
	}
	for range 200 {
		first = lowest + block*rand.IntN(max(1, (highest-lowest-n)/block-1))
		lock, err := net.Listen("tcp", Address(first-1))
		if err != nil {
			continue
		}
		if Free(first, n) == nil {
			return first, func() { Close(lock) }, nil
		}
		lock.Close()
	}
	return 0, nil, fmt.Errorf("found no %d free ports in a row", n)
}

// Reclaim reserves again a row that Reserve once returned. It does nothing
// for any other, or for one that is reserved, as it may be by the caller.
func Reclaim(first int) (release func()) {
	if first >= lowest && first%block == 0 {
		if lock, err := net.Listen("tcp", Address(first-1)); err == nil {
			return func() { Close(lock) }
		}
	}
	return func() {}
}

// Free returns an error if any of n ports from first is in use.
func Free(first, n int) error {
	for port := first; port < first+n; port++ {
		l, err := net.Listen("tcp", Address(port))
		if err != nil {
			return fmt.Errorf("the lab needs ports %d to %d: %w", first, first+n-1, err)
		}
		Close(l)
	}
	return nil
}

// Close closes a TCP listener, and frees its port at once. A child that is being
// started has a copy of every socket, which would keep the port after a plain close.
func Close(l net.Listener) {
	if raw, err := l.(*net.TCPListener).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RD) }) // not every system can
	}
	l.Close()
}
