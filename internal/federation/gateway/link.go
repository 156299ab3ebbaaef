package gateway

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/rpc"
)

// A link joins two gateways. It is one control connection, and a pool of
// connections for each direction that carry one call at a time. The dialler
// opens them all, and all close together.
type link struct {
	g           *Gateway
	partner     *partner
	peer        rpc.Peer
	certificate *x509.Certificate
	target      Target // with no address at the listener's end
	address     string // the one of the target's that answered; its others may lead to other gateways
	hello       hello
	site        uint64 // its dialler's, at the listener
	segment     int    // the index into segments with which the dialler connects

	ctx       context.Context
	end       context.CancelCauseFunc
	transport *http.Transport
	pool      pool
	began     time.Time
	turns     precedence
	pacer     pacer
	urgency   urgency
	proof     proof
	sound     atomic.Bool          // a sounding is to be sent
	answer    atomic.Pointer[echo] // to be sent
	received  atomic.Int64
	ordered   atomic.Int64  // connections being dialled
	wanted    atomic.Int64  // connections to ask the dialler for
	pinged    atomic.Bool   // a heartbeat has come that the listener may answer
	speak     chan struct{} // wakes the control connection's writer

	// Guarded by g.mu.
	ours, theirs signal          // zero until first said
	narrow       bool            // the last trial found that full packets do not cross
	open         context.Context // nil unless both ends are ready; calls end with it
	shut         context.CancelCauseFunc

	mu       sync.Mutex
	wires    []*wire
	closedAt time.Time // when one last was
	tasks    sync.WaitGroup
}

func (g *Gateway) newLink(ctx context.Context, peer rpc.Peer, certificate *x509.Certificate, target Target) *link {
	g.mu.Lock()
	defer g.mu.Unlock()
	l := &link{
		g: g, partner: g.partners[peer.Network], peer: peer, certificate: certificate, target: target,
		speak: make(chan struct{}, 1), began: time.Now(),
	}
	l.pacer.sound = l.soundNow
	l.sound.Store(true) // for the round trip
	l.ctx, l.end = context.WithCancelCause(ctx)
	l.pool.stock = g.Pool
	l.transport = &http.Transport{
		DialContext:            l.take,
		DisableCompression:     true,
		IdleConnTimeout:        idleAfter,
		MaxIdleConnsPerHost:    maxConnections,
		MaxResponseHeaderBytes: maxHeader,
	}
	return l
}

func (l *link) dialler() bool { return l.target.Address != "" }

// run holds the link until it ends, and returns why it did.
func (l *link) run(w *wire, control *tls.Conn, trusting bool) error {
	if err := l.attach(w); err != nil {
		w.abort()
		return err
	}
	l.g.enlist(l)
	fill := func() {}
	if l.dialler() {
		if err := (hello{useControl, l.hello.Slot, l.hello.Link}).write(control); err != nil {
			l.end(err)
		}
		if fill = sync.OnceFunc(l.fill); trusting {
			fill()
		}
	}
	l.spawn(func() { l.end(l.listen(control, fill)) })
	l.spawn(func() { l.end(l.talk(control)) })
	l.spawn(l.prove)
	l.spawn(l.tend)
	l.end(l.guard())

	l.g.delist(l)
	for _, w := range l.attached() {
		w.abort()
	}
	l.tasks.Wait()
	l.transport.CloseIdleConnections()
	return context.Cause(l.ctx)
}

// spawn runs a task that run waits for, unless the link has ended.
func (l *link) spawn(task func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() == nil {
		l.tasks.Go(task)
	}
}

// attach makes a wire part of the link.
func (l *link) attach(w *wire) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return context.Cause(l.ctx)
	}
	if l.partner.connections.Add(1) > maxConnections {
		l.partner.connections.Add(-1)
		return fmt.Errorf("%w: %s has %d connections", rpc.ErrOverloaded, l.partner.name, maxConnections)
	}
	l.wires, w.link = append(l.wires, w), l
	l.count(w.sent, w.received)
	return nil
}

func (l *link) detach(w *wire) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wires = slices.DeleteFunc(l.wires, func(other *wire) bool { return other == w })
	l.closedAt = time.Now()
	l.partner.connections.Add(-1)
}

func (l *link) attached() []*wire {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.wires)
}

func (l *link) count(sent, received int64) {
	l.partner.sent.Add(sent)
	l.partner.received.Add(received)
	l.received.Add(received)
}

func (g *Gateway) enlist(l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, old := range l.partner.links {
		if !l.dialler() && !old.dialler() && old.peer == l.peer && old.hello.Slot == l.hello.Slot {
			old.end(Trouble{Lost, "the partner dialled again"})
		}
	}
	if len(l.partner.links) >= maxLinks {
		l.end(Trouble{Refused, fmt.Sprintf("the partner already has %d links to this gateway", maxLinks)})
	}
	l.partner.links = append(slices.Clip(l.partner.links), l)
	g.changed.Raise()
}

func (g *Gateway) delist(l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	l.partner.links = slices.DeleteFunc(slices.Clone(l.partner.links), func(other *link) bool { return other == l })
	l.reconsider()
	g.changed.Raise()
}

// reconsider opens or shuts the link for calls. The caller holds g.mu.
func (l *link) reconsider() {
	g := l.g
	ready := l.ours == signalReady && l.theirs == signalReady && l.ctx.Err() == nil
	switch {
	case ready && l.open == nil:
		l.open, l.shut = context.WithCancelCause(l.ctx)
		l.partner.linkUps.Add(1)
		delete(g.troubles, l.target)
		if !l.dialler() && g.troubles[Target{}].Kind == WrongVersion {
			delete(g.troubles, Target{}) // a caller that has not upgraded is soon back
		}
		g.Log.Info("link up", "partner", l.peer.Network, "gateway", l.peer.Node,
			"treaty_version", g.terms.TreatyVersion, "treaty", g.terms.TreatyDigest)
	case !ready && l.open != nil:
		l.shut(l.errShut())
		l.open = nil
		g.Log.Warn("link down", "partner", l.peer.Network, "gateway", l.peer.Node, "cause", l.errShut())
	default:
		return
	}
	g.changed.Raise()
}

func (l *link) errShut() error {
	if l.ctx.Err() != nil {
		return fmt.Errorf("%w: the link ended: %w", rpc.ErrUnavailable, context.Cause(l.ctx))
	}
	if l.ours == signalNarrow || l.theirs == signalNarrow {
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, troubleSmallPackets)
	}
	return fmt.Errorf("%w: the link is paused", rpc.ErrUnavailable)
}

// awaitOpen returns the context of the link's calls. A partner's first call can
// overtake its word that it is ready, so that word is given a moment to arrive.
func (l *link) awaitOpen(ctx context.Context) (context.Context, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for {
		changed := l.g.changed.Wait()
		l.g.mu.Lock()
		open, ours := l.open, l.ours
		l.g.mu.Unlock()
		if open != nil {
			return open, nil
		}
		if ours == signalPaused || ours == signalNarrow {
			return nil, l.errShut()
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, l.errShut()
		}
	}
}

// pick returns one of the open links to a partner, taking them in turn.
func (g *Gateway) pick(name string) (*link, context.Context, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, ok := g.terms.Partners[name]; !ok {
		return nil, nil, fmt.Errorf("%w: the treaty in force does not name %.64q as a partner", rpc.ErrForbidden, name)
	}
	p := g.partners[name]
	turn := int(p.callsOut.Load() % maxConnections)
	for i := range p.links {
		if l := p.links[(turn+i)%len(p.links)]; l.open != nil && !g.terms.Partners[name].Paused {
			return l, l.open, nil
		}
	}
	return nil, nil, fmt.Errorf("%w: the link to %s is %s", rpc.ErrUnavailable, name, g.stateOf(name))
}
