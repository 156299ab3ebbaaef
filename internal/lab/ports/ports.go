// Package ports finds loopback ports for servers whose addresses must be known before they start.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

// Address returns a port's loopback address.
func Address(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// Reserve finds n free ports in a row, below those that the kernel hands
// out. Other callers keep away from them until release is called, even while a node is down.
func Reserve(n int) (first int, release func(), err error) {
	const lowest, block = 10_000, 100
	highest, handedOut := 32_000, 0
	// Only Linux says where its range begins, and some machines begin it early.
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &handedOut); err == nil && handedOut > lowest+20*block {
		highest = min(highest, handedOut)
	}
	// The port just below a row is its lock.
	for range 200 {
		first = lowest + block*rand.IntN(max(1, (highest-lowest-n)/block-1))
		lock, err := net.Listen("tcp", Address(first-1))
		if err != nil {
			continue
		}
		if Free(first, n) == nil {
			return first, func() { lock.Close() }, nil
		}
		lock.Close()
	}
	return 0, nil, fmt.Errorf("found no %d free ports in a row", n)
}

// Free returns an error if any of n ports from first is in use.
func Free(first, n int) error {
	for port := first; port < first+n; port++ {
		l, err := net.Listen("tcp", Address(port))
		if err != nil {
			return fmt.Errorf("the lab needs ports %d to %d: %w", first, first+n-1, err)
		}
		l.Close()
	}
	return nil
}
