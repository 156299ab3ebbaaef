package gateway

import (
	"context"
	"sync"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/host"
)

const (
	// held is how long a write takes before its socket is taken to be full.
	held = 50 * time.Millisecond
	// stuck is how long it takes before its reader is taken to have stopped, which no free link would mend.
	stuck = 10 * time.Second
	// longestWait leaves the backlog a share of a link that new reports alone would fill.
	longestWait = 2 * time.Second
)

// precedence lets new reports go before a backlog on one link. TCP gives each
// stream an equal share at best, and far less to one that sends in bursts behind
// a deep queue. So the backlog waits while a live answer finds its socket full.
type precedence struct {
	mu      sync.Mutex
	writing map[*time.Time]bool // when each write of a live answer began
	heldAt  time.Time           // when the last one that was held ended
}

// send makes one write of the answer to a call, in its turn.
func (p *precedence) send(ctx context.Context, method string, write func() error) error {
	switch method {
	case route.LiveCall:
		defer p.note()()
	case route.BacklogCall:
		for start := time.Now(); p.behind() && time.Since(start) < longestWait; {
			if !host.Sleep(ctx, held) {
				return context.Cause(ctx)
			}
		}
	}
	return write()
}

// note records a live write, until the function that it returns is called.
func (p *precedence) note() (done func()) {
	began := new(time.Now())
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.writing == nil {
		p.writing = map[*time.Time]bool{}
	}
	p.writing[began] = true
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if delete(p.writing, began); time.Since(*began) >= held {
			p.heldAt = time.Now()
		}
	}
}

// behind reports whether live answers are held up. It stays true between one write and the next.
func (p *precedence) behind() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for began := range p.writing {
		if took := time.Since(*began); held <= took && took < stuck {
			return true
		}
	}
	return time.Since(p.heldAt) < 2*held
}
