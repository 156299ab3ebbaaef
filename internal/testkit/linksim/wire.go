package linksim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/socket"
)

// catchUp is how much unused time a wire may make up for. Without it, every
// late wakeup of this process would be taken out of the link's rate.
const catchUp = 25 * time.Millisecond

// A wire is one direction of a link.
type wire struct {
	profile Profile
	bytes   atomic.Int64
	silent  atomic.Bool
	flaw    atomic.Int64
	changed host.Signal

	mu   sync.Mutex
	free time.Time // when everything booked so far has been sent
}

// A parcel is bytes in flight. One with none is the end of its stream.
type parcel struct {
	data []byte
	due  time.Time
}

func (w *wire) setSilent(silent bool) {
	w.silent.Store(silent)
	w.changed.Raise()
}

// audible waits out a one-way cut, and reports false if ctx ended first.
func (w *wire) audible(ctx context.Context) bool {
	for w.silent.Load() {
		changed := w.changed.Wait()
		if !w.silent.Load() {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return false
		}
	}
	return ctx.Err() == nil
}

// book takes the wire's next free slot for n bytes, and returns when it ends.
// A connection books again only after that, so busy ones take turns.
func (w *wire) book(n int) time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if oldest := now.Add(-catchUp); w.free.Before(oldest) {
		w.free = oldest
	}
	if w.free = w.free.Add(w.profile.timeFor(n)); w.free.After(now) {
		return w.free
	}
	return now
}

// relay carries one direction of a connection until it ends, and calls hangUp if it broke.
func (w *wire) relay(ctx context.Context, hangUp func(), dst, src net.Conn) {
	deliver := func(data []byte) bool {
		var err error
		if !w.audible(ctx) {
			return false
		} else if len(data) == 0 {
			err = dst.(*net.TCPConn).CloseWrite()
		} else {
			_, err = socket.WriteApart(dst, data)
		}
		if err != nil {
			hangUp()
		}
		return err == nil
	}
	send := deliver
	if w.profile.BitsPerSecond != 0 || w.profile.RoundTrip != 0 {
		var landed func()
		send, landed = w.shape(ctx, deliver)
		defer landed()
	}
	buf := make([]byte, w.profile.turn())
	for {
		n, err := src.Read(buf)
		if !w.audible(ctx) || !w.passes(ctx, n) {
			return
		}
		if w.bytes.Add(int64(n)); n > 0 && !send(buf[:n]) {
			return
		}
		if errors.Is(err, io.EOF) {
			send(nil)
			return
		} else if err != nil {
			hangUp()
			return
		}
	}
}

// shape puts the rate and the delay in front of deliver. landed waits for what is in flight.
func (w *wire) shape(ctx context.Context, deliver func([]byte) bool) (send func([]byte) bool, landed func()) {
	flight := make(chan parcel, 1024)
	room := semaphore.NewWeighted(int64(w.profile.window()))
	var landing sync.WaitGroup
	landing.Go(func() {
		for p := range flight {
			if sleepUntil(ctx, p.due) {
				deliver(p.data)
			}
			room.Release(int64(len(p.data)))
		}
	})
	send = func(data []byte) bool {
		if room.Acquire(ctx, int64(len(data))) != nil {
			return false
		}
		sent := w.book(len(data))
		flight <- parcel{bytes.Clone(data), sent.Add(w.profile.RoundTrip / 2)}
		return sleepUntil(ctx, sent)
	}
	return send, func() { close(flight); landing.Wait() }
}

func sleepUntil(ctx context.Context, t time.Time) bool {
	if d := time.Until(t); d > 0 {
		return host.Sleep(ctx, d)
	}
	return ctx.Err() == nil
}
