package budget

import (
	"context"
	"sync"
	"time"

	"example.org/entente/internal/platform/host"
)

// stuck is how long work waits while no other begins or ends. What is under way may be waiting for it.
const stuck = 2 * time.Second

// reservations are the memory that work under way may yet take.
type reservations struct {
	mu      sync.Mutex
	bytes   int64
	moved   time.Time
	changed host.Signal
}

// Reserve sets aside room for some bulk work. It waits until the heap would still be under its mark with
// all such work at its largest, or until ctx ends. There is always room for one.
func (b *Budget) Reserve(ctx context.Context, bytes int64) (release func()) {
	if b == nil {
		return func() {}
	}
	for {
		changed := b.reserved.changed.Wait()
		if release := b.tryReserve(bytes); release != nil {
			return release
		}
		select {
		case <-changed:
		case <-time.After(stuck / 4):
		case <-ctx.Done():
			return func() {}
		}
	}
}

func (b *Budget) tryReserve(bytes int64) (release func()) {
	r := &b.reserved
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bytes > 0 && b.used.Load()+r.bytes+bytes > b.share(workMark) && time.Since(r.moved) < stuck {
		return nil
	}
	r.bytes, r.moved = r.bytes+bytes, time.Now()
	return func() {
		r.mu.Lock()
		r.bytes, r.moved = r.bytes-bytes, time.Now()
		r.mu.Unlock()
		r.changed.Raise()
	}
}
