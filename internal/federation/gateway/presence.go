package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// presence knows which home stores are alive, from their calls to route.Watch.
type presence struct {
	mu        sync.Mutex
	addresses map[string]string
	standIns  map[string][]string // see Terms
	visits    map[string]*visit
	turn      int
	closed    bool

	own       string      // this gateway's address, by the charter
	lateUntil time.Time   // a call before this may be of a store that has yet to hear of a new one
	calledAt  time.Time   // of the last call since
	called    host.Signal // calledAt has changed
}

// A visit is an unbroken run of calls from one store.
type visit struct {
	ctx     context.Context
	end     context.CancelCauseFunc
	silence *time.Timer
	heard   bool // false while the store is only presumed alive
}

// expect sets the stores, and the address that they call. One that is new is presumed alive until it has had time to call.
func (p *presence) expect(addresses map[string]string, standIns map[string][]string, own string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.own != "" && p.own != own {
		p.lateUntil, p.calledAt = time.Now().Add(route.Patience), time.Time{}
	}
	for name := range addresses {
		if p.addresses[name] == "" {
			p.extend(name)
		}
	}
	p.addresses, p.standIns, p.own = addresses, standIns, own
}

func (p *presence) heard(store string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.addresses[store] != "" {
		p.extend(store).heard = true
	}
	if now := time.Now(); now.After(p.lateUntil) {
		p.calledAt = now
		p.called.Raise()
	}
}

// hungUp notes that a store has broken off its call. It may have been the last.
func (p *presence) hungUp() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.calledAt = time.Time{}
}

// inUse reports whether some store takes this process for its gateway.
func (p *presence) inUse() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.calledAt) < route.Patience
}

// awaitUse reports false if ctx ends first.
func (p *presence) awaitUse(ctx context.Context) bool {
	for called := p.called.Wait(); !p.inUse(); called = p.called.Wait() {
		select {
		case <-called:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (p *presence) extend(store string) *visit {
	v := p.visits[store]
	if v == nil || !v.silence.Stop() {
		v = &visit{}
		v.ctx, v.end = context.WithCancelCause(context.Background())
		p.visits[store] = v
	}
	// Among many stores some are always too busy to be punctual.
	wait := route.Patience * time.Duration(max(1, len(p.addresses)/32))
	if p.closed {
		wait = 0
	}
	v.silence = time.AfterFunc(wait, func() { v.end(errSilent(store)) })
	return v
}

func errSilent(store string) error {
	return fmt.Errorf("%w: store %.64q does not answer its gateway", rpc.ErrUnavailable, store)
}

// find returns the address of a live store or of its stand-in, and a context that ends when it falls silent.
func (p *presence) find(store string) (string, context.Context, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if store == route.AnyStore {
		store = p.choose()
	} else if i := slices.IndexFunc(p.standIns[store], p.live); i >= 0 {
		store = p.standIns[store][i]
	}
	if !p.live(store) {
		return "", nil, errSilent(store)
	}
	return p.addresses[store], p.visits[store].ctx, nil
}

func (p *presence) live(store string) bool {
	v := p.visits[store]
	return p.addresses[store] != "" && v != nil && v.ctx.Err() == nil
}

// choose takes the live stores in turn, and a presumed one only for want of any.
func (p *presence) choose() string {
	names := slices.Sorted(maps.Keys(p.addresses))
	choice := route.AnyStore
	for range names {
		p.turn++
		name := names[p.turn%len(names)]
		if v := p.visits[name]; v.ctx.Err() == nil {
			if choice = name; v.heard {
				break
			}
		}
	}
	return choice
}

func (p *presence) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for store, v := range p.visits {
		v.silence.Stop()
		v.end(errSilent(store))
	}
}
