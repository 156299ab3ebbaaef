// Package linksim is the wire between two gateways: a TCP relay that can be cut,
// and that caps, delays and counts what it carries. It moves bytes, not packets,
// so it loses none and knows nothing of congestion windows.
package linksim

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/entente/internal/testkit/lab/ports"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/socket"
)

// A Side is one end of a link, and names the direction that leads away from it.
type Side int

// The two ends.
const (
	A Side = iota
	B
)

// segment is the payload of a packet on an ordinary network.
const segment = 1448

// remoteBuffer is what a relay holds, on each side of it, of what it sends on a real network.
const remoteBuffer = 3 * segment

// A Link joins two ends. All connections in one direction share its rate,
// whichever end opened them. A new link is up.
type Link struct {
	profile Profile
	wires   [2]wire
	work    sync.WaitGroup

	mu        sync.Mutex
	up        context.Context // ends with each cut
	cut       context.CancelFunc
	listeners []net.Listener
}

// New returns a link with no entrances yet.
func New(p Profile) *Link {
	l := &Link{profile: p}
	l.wires[A].profile, l.wires[B].profile = p, p
	l.up, l.cut = context.WithCancel(context.Background())
	return l
}

// Forward opens an entrance: connections that one end makes to listen are
// carried to target at the other end. It returns the address it listens on.
func (l *Link) Forward(from Side, listen, target string) (string, error) {
	// On a real network the relay sends in its gateway's place. What it holds would hide that network from the gateway.
	buffer, remote := l.profile.queue(), isRemote(target)
	if remote {
		buffer = remoteBuffer
	}
	config := net.ListenConfig{Control: shrinkTo(buffer)}
	listener, err := config.Listen(context.Background(), "tcp", listen)
	if err != nil {
		return "", fmt.Errorf("open link entrance: %w", err)
	}
	l.mu.Lock()
	l.listeners = append(l.listeners, listener)
	l.mu.Unlock()
	l.work.Go(func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			l.work.Go(func() { l.carry(from, near, target, remote) })
		}
	})
	return listener.Addr().String(), nil
}

func isRemote(target string) bool {
	address, err := net.ResolveTCPAddr("tcp", target)
	return err == nil && !address.IP.IsLoopback()
}

// shrinkTo keeps the kernel from hiding megabytes ahead of a slow link.
// Loopback's huge segments would inflate the sender's buffer too.
// A size of 0 leaves them as they are.
func shrinkTo(size int) func(_, _ string, c syscall.RawConn) error {
	return func(_, _ string, c syscall.RawConn) (err error) {
		if size == 0 {
			return nil
		}
		if failed := c.Control(func(fd uintptr) {
			// Some kernels refuse this before a connection exists; the cap holds without it.
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segment)
			err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, size)
		}); failed != nil {
			return failed
		}
		return err
	}
}

func (l *Link) carry(from Side, near net.Conn, target string, remote bool) {
	defer near.Close()
	l.mu.Lock()
	ctx, hangUp := context.WithCancel(l.up)
	l.mu.Unlock()
	defer hangUp()
	out, back := &l.wires[from], &l.wires[1-from]
	// The handshake takes a round trip, which needs both directions.
	if ctx.Err() != nil || !out.audible(ctx) || !back.audible(ctx) || !host.Sleep(ctx, l.profile.RoundTrip) {
		return
	}
	dialer := net.Dialer{Control: shrinkTo(l.profile.queue()), Timeout: 10 * time.Second}
	far, err := dialer.DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	defer far.Close()
	if remote {
		socket.Tune(far)
		socket.LimitUnsent(far, remoteBuffer)
	}
	defer context.AfterFunc(ctx, func() { near.Close(); far.Close() })()
	var both sync.WaitGroup
	both.Go(func() { out.relay(ctx, hangUp, far, near) })
	back.relay(ctx, hangUp, near, far)
	both.Wait()
}

// Cut breaks every connection, loses what was in flight, and turns new ones away.
func (l *Link) Cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut()
}

// Silence is a one-way cut: nothing that one end sends arrives, and neither end is told.
func (l *Link) Silence(from Side) { l.wires[from].setSilent(true) }

// Heal ends every kind of cut, and any flaw.
func (l *Link) Heal() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.up.Err() != nil {
		l.up, l.cut = context.WithCancel(context.Background())
	}
	l.wires[A].setSilent(false)
	l.wires[B].setSilent(false)
	l.Spoil(Sound)
}

// Up reports whether bytes can pass both ways.
func (l *Link) Up() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.up.Err() == nil && !l.wires[A].silent.Load() && !l.wires[B].silent.Load()
}

// Bytes returns how much one end has put on the wire, whether or not it arrived.
func (l *Link) Bytes(from Side) int64 { return l.wires[from].bytes.Load() }

// Close ends the link and waits for its goroutines.
func (l *Link) Close() {
	l.mu.Lock()
	l.cut()
	for _, listener := range l.listeners {
		ports.Close(listener)
	}
	l.mu.Unlock()
	l.work.Wait()
}
