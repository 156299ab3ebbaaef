package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/host"
)

const (
	// besideUrgent is how many fetches may be under way, while one is more pressing, before others wait. Fewer would not fill a link.
	besideUrgent = 3
	// longestYield bounds that wait, so that no store takes its link for dead.
	longestYield = 8 * time.Second
)

// urgency lets one store's more pressing fetches go before another's. It works at the asking end:
// only there is an answer known to have arrived, and not just to be in a socket.
type urgency struct {
	mu    sync.Mutex
	going [len(route.Fetches)]int // fetches under way, by rank
	all   int
	ended host.Signal
}

// admit waits until a call may be made. Call done after it.
func (u *urgency) admit(ctx context.Context, method string) (done func()) {
	rank := slices.Index(route.Fetches[:], method)
	if rank < 0 {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, longestYield)
	defer cancel()
	u.mu.Lock()
	defer u.mu.Unlock()
	for slices.ContainsFunc(u.going[:rank], func(n int) bool { return n > 0 }) && u.all >= besideUrgent && ctx.Err() == nil {
		ended := u.ended.Wait()
		u.mu.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
		}
		u.mu.Lock()
	}
	u.going[rank], u.all = u.going[rank]+1, u.all+1
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.going[rank], u.all = u.going[rank]-1, u.all-1
		u.ended.Raise()
	}
}
