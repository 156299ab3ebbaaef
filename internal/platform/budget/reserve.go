package budget

import (
	"context"
	"sync"
	"time"

	"entente/internal/host"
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

// TryReserve sets aside room for some bulk work, if the heap would still be under its mark with all such work at its largest.
// There is always room for one. The caller releases it when the work ends.
func (b *Budget) TryReserve(bytes int64) (release func(), ok bool) { return b.reserve(bytes, false) }

// Reserve waits until TryReserve succeeds, or ctx ends.
func (b *Budget) Reserve(ctx context.Context, bytes int64) (release func()) {
	if release, ok := b.TryReserve(bytes); ok {
		return release
	}
	ticker := time.NewTicker(stuck / 4)
	defer ticker.Stop()
	for {
		changed := b.reserved.changed.Wait()
		if release, ok := b.reserve(bytes, true); ok {
			return release
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
			return func() {}
		}
	}
}

func (b *Budget) reserve(bytes int64, unlessStuck bool) (release func(), ok bool) {
	if b == nil {
		return func() {}, true
	}
	r := &b.reserved
	r.mu.Lock()
	defer r.mu.Unlock()
	if full := r.bytes > 0 && b.used.Load()+r.bytes+bytes > b.share(workMark); full && (!unlessStuck || time.Since(r.moved) < stuck) {
		return func() {}, false
	}
	r.bytes, r.moved = r.bytes+bytes, time.Now()
	return func() {
		r.mu.Lock()
		r.bytes, r.moved = r.bytes-bytes, time.Now()
		r.mu.Unlock()
		r.changed.Raise()
	}, true
}
