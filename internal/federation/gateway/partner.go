package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/rpc"
)

// What one partner can make one gateway hold.
const (
	// MaxRequest bounds the request of a call between networks. Answers are streamed.
	MaxRequest = 4 << 20

	maxRequestBytes = 64 << 20 // of all its calls in progress
	maxConnections  = 4096     // and so its calls in progress
	maxLinks        = 64
)

// A partner is another network. Each has bounds of its own, so that one cannot starve another.
type partner struct {
	name  string
	links []*link // guarded by Gateway.mu

	answering       answering
	requests        *semaphore.Weighted
	connections     atomic.Int64
	outward, inward *rate.Limiter

	sent, received    atomic.Int64 // bytes on the wire
	callsIn, callsOut atomic.Int64
	linkUps           atomic.Int64
	refusedAt         atomic.Pointer[time.Time] // when a store last refused its watch for its release; nil if one has been served since
}

// hear notes a store's answer to one of the partner's calls. Only stores can tell its release.
func (p *partner) hear(method string, status int) {
	if status == rpc.Status(rpc.ErrTooOld) {
		p.refusedAt.Store(new(time.Now()))
	} else if method == route.LiveCall && status == http.StatusOK {
		p.refusedAt.Store(nil)
	}
}

// tooOld reports whether the partner has lately been refused for its release. It asks again every few seconds.
func (p *partner) tooOld() bool {
	at := p.refusedAt.Load()
	return at != nil && time.Since(*at) < time.Minute
}

func newPartner(name string) *partner {
	return &partner{
		name:     name,
		requests: semaphore.NewWeighted(maxRequestBytes),
		outward:  rate.NewLimiter(rate.Inf, chunk),
		inward:   rate.NewLimiter(rate.Inf, chunk),
	}
}

func (p *partner) limit(bytesPerSecond int64) {
	limit := rate.Inf
	if bytesPerSecond > 0 {
		limit = rate.Limit(bytesPerSecond)
	}
	p.outward.SetLimit(limit)
	p.inward.SetLimit(limit)
}

// underCap waits until n more bytes fit under a cap.
func underCap(ctx context.Context, limiter *rate.Limiter, n int) error {
	for ; n > 0; n -= chunk {
		if err := limiter.WaitN(ctx, min(n, chunk)); err != nil {
			return fmt.Errorf("%w: wait under the rate cap: %w", rpc.ErrUnavailable, err)
		}
	}
	return nil
}
