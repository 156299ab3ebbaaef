package memnet

import (
	"context"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"example.org/entente/internal/platform/host"
)

// segment is the most that arrives at once on a path with a cap.
const segment = 1400

// A pipe is one direction of one connection. Its fields are guarded by net.mu.
type pipe struct {
	net       *Net
	from, to  *Host
	out, back *path
	resets    int
	segment   int // the most in one packet of a stream; 0 for a call
	stirred   host.Signal

	waiting  []parcel // for their turns on a fair path
	queue    []parcel
	ended    bool // the last parcel is queued
	closed   bool // by the reader
	deadline time.Time
}

// A parcel is bytes, or the pipe's end, and when they arrive.
type parcel struct {
	at     time.Time
	bytes  []byte
	end    error
	packet int // the size of the largest that it was sent in
}

func (n *Net) pipe(from, to *Host) *pipe {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := &pipe{net: n, from: from, to: to, out: n.path(from.name, to.name), back: n.path(to.name, from.name)}
	p.resets = p.out.resets + p.back.resets
	return p
}

func (p *pipe) broken() bool {
	return p.from.life.Err() != nil || p.to.life.Err() != nil ||
		p.out.cut == Reset || p.back.cut == Reset || p.resets != p.out.resets+p.back.resets
}

// lost draws whether a message is lost.
func (p *pipe) lost() bool {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	return p.out.Loss > 0 && p.out.random.Float64() < p.out.Loss
}

// send queues b, and after it the pipe's end if that is not nil.
func (p *pipe) send(b []byte, end error) error {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	if p.ended || p.closed || p.broken() {
		return syscall.EPIPE
	}
	defer p.stirred.Raise()
	if p.out.Fair || len(p.waiting) > 0 {
		p.line(b, end)
		return nil
	}
	out, now := p.out, time.Now()
	delay := out.delay()
	out.bytes += int64(len(b))
	size := max(len(b), 1)
	if out.BytesPerSecond > 0 {
		size = segment
	}
	for part := range slices.Chunk(slices.Clone(b), size) {
		sent := now
		if out.BytesPerSecond > 0 {
			if out.busyUntil.After(now) {
				sent = out.busyUntil
			}
			sent = sent.Add(time.Duration(len(part)) * time.Second / time.Duration(out.BytesPerSecond))
			out.busyUntil = sent
		}
		p.queue = append(p.queue, parcel{at: sent.Add(delay), bytes: part, packet: min(len(b), p.segment)})
	}
	if end != nil {
		p.queue, p.ended = append(p.queue, parcel{at: now.Add(delay), end: end}), true
	}
	return nil
}

// read waits for bytes, or for the pipe's end.
func (p *pipe) read(ctx context.Context, b []byte) (int, error) {
	for {
		if ctx.Err() != nil {
			return 0, context.Cause(ctx)
		}
		changed, stirred := p.net.changed.Wait(), p.stirred.Wait()
		n, wake, err := p.poll(b)
		if n > 0 || err != nil || len(b) == 0 {
			return n, err
		}
		var due <-chan time.Time
		if !wake.IsZero() {
			due = time.After(time.Until(wake))
		}
		select {
		case <-changed:
		case <-stirred:
		case <-due:
		case <-ctx.Done():
		}
	}
}

// poll reads what has arrived. With nothing, it says when to look again, if ever.
func (p *pipe) poll(b []byte) (n int, wake time.Time, err error) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	now, wake := time.Now(), p.deadline
	switch {
	case p.closed || p.to.life.Err() != nil:
		return 0, wake, net.ErrClosed
	case !wake.IsZero() && !wake.After(now):
		return 0, wake, os.ErrDeadlineExceeded
	case p.to.paused || p.out.cut == Silent:
		return 0, wake, nil
	case p.broken():
		return 0, wake, syscall.ECONNRESET
	case p.from.paused || len(p.queue) == 0:
		return 0, wake, nil
	}
	next := &p.queue[0]
	if p.out.MTU > 0 && next.packet > p.out.MTU {
		return 0, wake, nil
	}
	if next.at.After(now) {
		if wake.IsZero() || next.at.Before(wake) {
			wake = next.at
		}
		return 0, wake, nil
	}
	n = copy(b, next.bytes)
	if next.bytes = next.bytes[n:]; len(next.bytes) == 0 && next.end == nil {
		p.queue = p.queue[1:]
	}
	return n, wake, next.end
}

// set changes the reader's side of the pipe.
func (p *pipe) set(f func()) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	f()
	p.stirred.Raise()
}

// signal sends one empty message from a to b, and waits for it to arrive.
func (n *Net) signal(ctx context.Context, a, b *Host) error {
	p := n.pipe(a, b)
	_ = p.send([]byte{0}, nil) // the read says why not
	_, err := p.read(ctx, make([]byte, 1))
	return err
}
