package gateway

import (
	"context"
	"fmt"
	"sync"

	"example.org/entente/internal/platform/rpc"
)

var errBrokenOff = fmt.Errorf("%w: the call was broken off, since a sharing rule has changed", rpc.ErrUnavailable)

// answering is the calls of one partner that are under way.
type answering struct {
	mu  sync.Mutex
	ctx context.Context
	end context.CancelCauseFunc
}

// life ends at the next BreakOff.
func (a *answering) life() context.Context {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ctx == nil {
		a.ctx, a.end = context.WithCancelCause(context.Background())
	}
	return a.ctx
}

// BreakOff ends a partner's calls, with whatever of their answers has yet to cross. The link stays up, and the partner calls again.
func (g *Gateway) BreakOff(partner string) {
	g.mu.Lock()
	p := g.partners[partner]
	g.mu.Unlock()
	if p == nil {
		return
	}
	p.answering.mu.Lock()
	defer p.answering.mu.Unlock()
	if p.answering.ctx != nil {
		p.answering.end(errBrokenOff)
		p.answering.ctx = nil
	}
}
