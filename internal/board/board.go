// Package board keeps a node's documents and spreads them: to every node at
// home, and the shared ones to partners and through them to third networks.
package board

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"entente/internal/charter"
	"entente/internal/host"
	"entente/internal/route"
	"entente/internal/rpc"
	"entente/internal/trust"
)

// Config is what a board needs from its node.
type Config struct {
	Identity  *trust.Identity
	Documents []charter.Document // the first ones, from the node's folder
	Disk      host.Disk          // nil on a gateway, which keeps documents in memory
	Transport http.RoundTripper  // to home nodes
	Routes    *route.Table       // nil on a gateway
	Seeds     []string           // host:port of stores to ask besides those in the map
	Log       *slog.Logger
}

// A Board is one node's copy of the documents. It is safe for concurrent use.
type Board struct {
	c       Config
	now     atomic.Pointer[snapshot]
	changed host.Signal
	tokens  trust.TokenChecker

	writing chan struct{} // held while documents are added; a channel, as it spans disk calls
	file    *file

	mu      sync.Mutex
	flights map[string]*flight
	news    map[string][]charter.Document // what is still to be told to a partner, or to home under ""
	posted  host.Signal                   // news has grown
	life    context.Context               // of Run
}

// Open loads a node's documents. Those that were lost or damaged come back from peers.
func Open(c Config) (*Board, error) {
	b := &Board{c: c, writing: make(chan struct{}, 1), flights: map[string]*flight{}, news: map[string][]charter.Document{}}
	var stored []charter.Document
	if c.Disk != nil {
		b.file = &file{disk: c.Disk}
		var err error
		if stored, err = b.file.read(); err != nil {
			c.Log.Warn("cannot read documents; fetching them from peers", "error", err)
		}
	}
	// What was stored comes first, so that it stands against any rival.
	state, err := charter.Build(c.Identity.Anchor(), stored...)
	state, moreErr := state.Add(slices.Concat(c.Documents, c.Identity.Proof.Documents)...)
	if err = errors.Join(err, moreErr); err != nil {
		c.Log.Warn("left out some documents", "error", err)
	}
	if err := state.AdmitHome(c.Identity.Proof); err != nil {
		return nil, fmt.Errorf("open board: %w", err)
	}
	b.now.Store(newSnapshot(state, b.c.Identity.Node))
	if b.file != nil {
		if err := b.file.save(state, nil); err != nil {
			c.Log.Warn("cannot save documents", "error", err)
		}
	}
	return b, nil
}

// State returns what follows from the documents held now.
func (b *Board) State() *charter.State { return b.now.Load().state }

// Changed returns a channel that is closed when State next changes.
func (b *Board) Changed() <-chan struct{} { return b.changed.Wait() }

// Drained reports whether no map in use names this node. Nobody pushes to such a
// node, and once it is retired nobody answers it, so it would miss revocations
// and rotations. It must not judge tokens.
func (b *Board) Drained() bool { return b.now.Load().drained }

// AdmitHome is State().AdmitHome, for a trust.Gate.
func (b *Board) AdmitHome(p *trust.Proof) error { return b.State().AdmitHome(p) }

// AdmitPartner is State().AdmitPartner, for a trust.Gate.
func (b *Board) AdmitPartner(p *trust.Proof) error { return b.State().AdmitPartner(p) }

// CheckToken returns the claims of a bearer token that is good now, or else
// trust.ErrBadToken or charter.ErrRevoked. It is cheap enough for every request.
func (b *Board) CheckToken(token string) (trust.Claims, error) {
	state := b.State()
	claims, err := b.tokens.Check(token, state)
	if err == nil && state.TokenRevoked(claims) {
		return trust.Claims{}, charter.ErrRevoked
	}
	return claims, err
}

// An intake is the result of adding documents.
type intake struct {
	added   []charter.Held
	refused error // why some were left out
	unsaved error // why what is held is not all on disk
}

// take adds documents. They count even if the disk is full: a revocation must
// not wait for room.
func (b *Board) take(ctx context.Context, docs []charter.Document, fromPartner bool) (in intake) {
	select {
	case b.writing <- struct{}{}:
		defer func() { <-b.writing }()
	case <-ctx.Done():
		return intake{unsaved: ctx.Err()}
	}
	old := b.now.Load()
	add := old.state.Add
	if fromPartner {
		add = old.state.AddShared
	}
	state, refused := add(docs...)
	if in.refused = refused; state != old.state {
		in.added = state.Since(old.state)
	}
	if b.file != nil {
		in.unsaved = b.file.save(state, in.added)
	}
	if state != old.state {
		b.now.Store(newSnapshot(state, b.c.Identity.Node))
	}
	if len(in.added) > 0 {
		b.changed.Raise()
	}
	return in
}

// Publish adds documents, and returns once a majority of the home stores have
// them on disk. They go on to the other nodes and to partners behind it. If any
// is invalid the error wraps rpc.ErrRefused, and the valid ones still spread.
func (b *Board) Publish(ctx context.Context, docs ...charter.Document) error {
	before := b.State()
	in := b.take(ctx, docs, false)
	state := b.State()
	var held []charter.Document
	for _, doc := range docs {
		if state.Has(doc.ID()) {
			held = append(held, doc)
		}
	}
	b.post(in.added, state.Partners()...)
	rest, err := b.spread(ctx, held, in.unsaved == nil && b.file != nil, before, state)
	// An operator's next call may go to any store, and should find the change there.
	if err == nil && slices.ContainsFunc(in.added, charter.Held.Governs) {
		rest.await(ctx, stragglerGrace)
	}
	if in.refused != nil {
		return fmt.Errorf("%w: %w", rpc.ErrRefused, in.refused)
	}
	return err
}

// Register serves the board's calls. A gateway passes no partner mux.
func (b *Board) Register(home, partner *http.ServeMux) {
	exchangeCall.Handle(home, func(ctx context.Context, m message) (message, error) { return b.serve(ctx, m, "") })
	pushCall.Handle(home, b.servePush)
	watchCall.Handle(home, b.serveWatch)
	if partner != nil {
		exchangeCall.Handle(partner, func(ctx context.Context, m message) (message, error) {
			caller := rpc.Caller(ctx).Network
			if !slices.Contains(b.State().Partners(), caller) {
				return message{}, fmt.Errorf("%w: %s has no treaty in force with %q", rpc.ErrForbidden, b.State().Home(), caller)
			}
			return b.serve(ctx, m, caller)
		})
	}
}

// Run gossips until ctx ends.
func (b *Board) Run(ctx context.Context) {
	b.mu.Lock()
	b.life = ctx
	b.mu.Unlock()
	var wg sync.WaitGroup
	if b.c.Identity.Role == trust.RoleGateway {
		wg.Go(func() { b.follow(ctx) })
	} else {
		wg.Go(func() { b.gossip(ctx) })
		wg.Go(func() { b.visitGateways(ctx) })
		wg.Go(func() { b.tellHome(ctx) })
	}
	if b.c.Routes != nil {
		wg.Go(func() { b.meetPartners(ctx) })
	}
	wg.Wait()
	if b.file != nil {
		b.writing <- struct{}{}
		b.file.close()
		<-b.writing
	}
}
