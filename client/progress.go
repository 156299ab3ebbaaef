package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/socket"
)

const (
	// piece is how much of a large body is handed to the connection at once.
	piece = 16 << 10
	// briefBody is the largest body that a store takes without queueing it behind uploads.
	briefBody = 1 << 10
)

// A progress is when a call began or, if later, when its bytes last moved. Waits
// are counted from then, so a slow link is never taken for a dead store.
type progress struct {
	upload bool // its body is more than brief

	mu      sync.Mutex
	moved   time.Time
	dialled bool                // the call has had to open a connection
	acked   map[net.Conn]uint64 // bytes, on each connection that carries the upload
	giveUp  time.Time           // after which no attempt begins; zero until one has failed
}

func newProgress(r *request) *progress {
	return &progress{upload: len(r.body) > briefBody, moved: time.Now()}
}

func (p *progress) move() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.moved = time.Now()
}

// idle asks the kernel too, which may hold a minute's worth of an upload on a slow link.
func (p *progress) idle() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	for conn, before := range p.acked {
		if acked, _ := socket.Progress(conn); acked > before {
			p.acked[conn], p.moved = acked, time.Now()
		}
	}
	return time.Since(p.moved)
}

func (p *progress) hasDialled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.dialled
}

// timeToRetry returns how much longer attempts may begin. Sending the same bytes again earns no more.
func (p *progress) timeToRetry(timeout time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.giveUp.IsZero() {
		p.giveUp = p.moved.Add(timeout)
	}
	return time.Until(p.giveUp)
}

// follow returns the context of one attempt at a store, and what to call when that ends.
func (p *progress) follow(ctx context.Context, s *store) (_ context.Context, done func()) {
	var dialled time.Time
	var carrier net.Conn
	trace := &httptrace.ClientTrace{
		ConnectStart: func(string, string) {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.dialled, dialled = true, time.Now()
		},
		ConnectDone: func(_, _ string, err error) {
			p.mu.Lock()
			defer p.mu.Unlock()
			if err == nil {
				s.roundTrip.Store(int64(time.Since(dialled)))
			}
		},
		GotConn: func(got httptrace.GotConnInfo) {
			if !p.upload {
				return
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			delete(p.acked, carrier)
			if carrier = got.Conn; p.acked == nil {
				p.acked = map[net.Conn]uint64{}
			}
			if secure, ok := carrier.(*tls.Conn); ok {
				carrier = secure.NetConn()
			}
			p.acked[carrier], _ = socket.Progress(carrier)
		},
	}
	return httptrace.WithClientTrace(ctx, trace), func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.acked, carrier)
	}
}

// watch returns a context that ends with errTimeout once the call has been idle for that long.
func (p *progress) watch(parent context.Context, timeout time.Duration) (context.Context, func()) {
	const lookEvery = time.Second
	ctx, cancel := context.WithCancelCause(parent)
	var check func()
	var timer atomic.Pointer[time.Timer]
	check = func() {
		if left := timeout - p.idle(); left <= 0 {
			cancel(errTimeout)
		} else if ctx.Err() == nil {
			timer.Store(time.AfterFunc(min(left, lookEvery), check))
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
	return io.NopCloser(metered{bytes.NewReader(r.body), r.progress})
}

// A metered reader counts each piece of a request or an answer as progress.
type metered struct {
	from     io.Reader
	progress *progress
}

func (m metered) Read(p []byte) (int, error) {
	n, err := m.from.Read(p[:min(len(p), piece)])
	if n > 0 {
		m.progress.move()
	}
	return n, err
}
