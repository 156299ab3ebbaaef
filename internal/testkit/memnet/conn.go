package memnet

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"example.org/entente/internal/platform/socket"
)

// Listen returns the host's listener for streams. It takes every port.
func (h *Host) Listen() net.Listener {
	l := &listener{conns: make(chan net.Conn, 4096)}
	l.open, l.close = context.WithCancel(h.life)
	h.net.change(func() { h.listener = l })
	return l
}

type listener struct {
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error { l.close(); return nil }
func (*listener) Addr() net.Addr { return &net.TCPAddr{} }

// Dial opens a stream, in one round trip. A dial that starts during a silent
// cut is never answered, as when a firewall drops it.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	n := h.net
	far, _ := n.at(address)
	if far == nil {
		return nil, syscall.ECONNREFUSED
	}
	n.mu.Lock()
	l, dropped := far.listener, n.path(h.name, far.name).cut == Silent || n.path(far.name, h.name).cut == Silent
	n.mu.Unlock()
	if dropped {
		<-ctx.Done()
	}
	err := errors.Join(n.signal(ctx, h, far), n.signal(ctx, far, h))
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err != nil || l == nil || l.open.Err() != nil {
		return nil, syscall.ECONNREFUSED
	}
	out, back := n.pipe(h, far), n.pipe(far, h)
	out.segment = cmp.Or(socket.Segment(ctx), segment)
	back.segment = out.segment
	select {
	case l.conns <- conn{out, back}:
		return conn{back, out}, nil
	default:
		return nil, syscall.ECONNREFUSED
	}
}

type conn struct{ in, out *pipe }

func (c conn) Read(b []byte) (int, error) { return c.in.read(context.Background(), b) }

func (c conn) Write(b []byte) (int, error) {
	if err := c.out.send(b, nil); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (c conn) Close() error {
	_ = c.out.send(nil, io.EOF) // may be closed already
	c.in.set(func() { c.in.closed = true })
	return nil
}

func (c conn) SetReadDeadline(t time.Time) error {
	c.in.set(func() { c.in.deadline = t })
	return nil
}

func (c conn) SetDeadline(t time.Time) error  { return c.SetReadDeadline(t) }
func (conn) SetWriteDeadline(time.Time) error { return nil }
func (conn) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (conn) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
