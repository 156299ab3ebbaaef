package gateway

import (
	"context"
	"sync"
	"time"

	"entente/internal/host"
	"entente/internal/route"
)

const (
	// besideUrgent is how many fetches may be under way, while one is urgent, before bulk ones wait. Fewer would not fill a link.
	besideUrgent = 3
	// longestYield bounds that wait, so that no store takes its link for dead.
	longestYield = 8 * time.Second
)

// urgency lets one store's urgent fetches go before another's bulk. It works at the asking end:
// only there is an answer known to have arrived, and not just to be in a socket.
type urgency struct {
	mu          sync.Mutex
	urgent, all int // fetches under way
	ended       host.Signal
}

// admit waits until a call may be made. Call done after it.
func (u *urgency) admit(ctx context.Context, method string) (done func()) {
	urgent := 0
	switch method {
	case route.UrgentCall:
		urgent = 1
	case route.BacklogCall:
	default:
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, longestYield)
	defer cancel()
	u.mu.Lock()
	defer u.mu.Unlock()
	for urgent == 0 && u.urgent > 0 && u.all >= besideUrgent && ctx.Err() == nil {
		ended := u.ended.Wait()
		u.mu.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
		}
		u.mu.Lock()
	}
	u.urgent, u.all = u.urgent+urgent, u.all+1
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.urgent, u.all = u.urgent-urgent, u.all-1
		u.ended.Raise()
	}
}
