package client

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"time"
)

// piece is how much of a large body is handed to the connection at once, and so how finely its progress is seen.
const piece = 16 << 10

// A progress is when a call began or, if later, when a large upload last got further than
// it had been. Waits are counted from then, so a slow link is never taken for a dead store.
type progress struct {
	start    time.Time
	moved    atomic.Int64 // since start
	furthest atomic.Int64 // bytes, in any attempt
}

func (p *progress) idle() time.Duration { return time.Since(p.start) - time.Duration(p.moved.Load()) }

// watch returns a context that ends with errTimeout once the call has been idle for that long.
func (p *progress) watch(parent context.Context, timeout time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	var check func()
	var timer atomic.Pointer[time.Timer]
	check = func() {
		if left := timeout - p.idle(); left <= 0 {
			cancel(errTimeout)
		} else if ctx.Err() == nil {
			timer.Store(time.AfterFunc(left, check))
		}
	}
	check()
	return ctx, func() {
		cancel(nil)
		if t := timer.Load(); t != nil {
			t.Stop()
		}
	}
}

// open returns the body for one attempt.
func (r *request) open() io.ReadCloser {
	if len(r.body) <= piece {
		return io.NopCloser(bytes.NewReader(r.body)) // net/http sends this kind together with its headers
	}
	return io.NopCloser(&meteredBody{request: r})
}

type meteredBody struct {
	*request
	sent int
}

func (b *meteredBody) Read(p []byte) (int, error) {
	if b.sent == len(b.body) {
		return 0, io.EOF
	}
	n := copy(p[:min(len(p), piece)], b.body[b.sent:])
	b.sent += n
	if int64(b.sent) > b.progress.furthest.Load() {
		b.progress.furthest.Store(int64(b.sent))
		b.progress.moved.Store(int64(time.Since(b.progress.start)))
	}
	return n, nil
}
