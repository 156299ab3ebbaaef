// Package gossip keeps a node's documents and spreads them: to every node at
// home, and the shared ones to partners and through them to third networks.
package gossip

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// Config is what a board needs from its node.
type Config struct {
	Identity  *trust.Identity
	Documents []metadata.Document // the first ones, from the node's folder
	Disk      host.Disk           // nil on a gateway, which keeps documents in memory
	Transport http.RoundTripper   // to home nodes
	Routes    *route.Table        // nil on a gateway
	Seeds     []string            // host:port of stores to ask besides those in the map
	Log       *slog.Logger
	Alarms    *alarm.Set
}

// A Board is one node's copy of the documents. It is safe for concurrent use.
type Board struct {
	c        Config
	now      atomic.Pointer[snapshot]
	changed  host.Signal
	tokens   trust.TokenChecker
	damage   string // what Open found wrong with the file
	gather   func(context.Context) error
	left     func() bool
	changing []func(was, next *metadata.State)
	stored   *metadata.State // what Open found on disk, for BeforeChange
	declined declined
	heedings sync.Map // partner -> *heeding

	adding  sync.Mutex
	writing chan struct{} // held while the file is written; a channel, as it spans disk calls
	file    *file
	saved   atomic.Pointer[metadata.State] // what a restart would find
	// savedUnchecked is how many rotations a restart would check again.
	savedUnchecked atomic.Int32

	mu      sync.Mutex
	flights map[string]*flight
	news    map[string][]metadata.Document // what is still to be told to a partner, or to home under ""
	posted  host.Signal                    // news has grown
	life    context.Context                // of Run
}

// Open loads a node's documents. Those that were lost or damaged come back from peers.
func Open(c Config) (*Board, error) {
	b := &Board{c: c, writing: make(chan struct{}, 1), flights: map[string]*flight{}, news: map[string][]metadata.Document{}}
	b.declined.partners = map[string]*refusals{}
	var stored []metadata.Document
	if c.Disk != nil {
		b.file = &file{disk: c.Disk}
		var err error
		if stored, b.damage, err = b.file.read(); err != nil {
			return nil, fmt.Errorf("open board: %w", err)
		}
		// A rotation that was saved unchecked goes through the door again.
		if unchecked := b.file.extents.Unchecked; len(unchecked) > 0 {
			c.Documents, stored = slices.Concat(c.Documents, stored), without(stored, unchecked)
		}
	}
	// What was stored comes first, so that it stands against any rival.
	state, err := metadata.Build(c.Identity.Anchor(), stored...)
	b.stored = state
	b.saved.Store(state)
	state, moreErr := state.Admit(slices.Concat(c.Documents, c.Identity.Proof.Documents)...)
	if err = errors.Join(err, moreErr); err != nil {
		c.Log.Warn("left out some documents", "error", err)
	}
	// This comes before the file is written again, which would drop the documents of a later version.
	// Without stored ones, a version that is too early may only be that of an old folder.
	if inForce := state.ClusterVersion(); inForce > version.Newest || inForce < version.Oldest && len(stored) > 0 {
		return nil, version.Check(inForce)
	}
	if err := state.AdmitHome(c.Identity.Proof); err != nil {
		return nil, fmt.Errorf("open board: %w", err)
	}
	state = b.reinstate(state, slices.Concat(stored, c.Documents))
	unchecked := uncheckedOf(b.stored, state)
	b.now.Store(newSnapshot(state, b.c.Identity.Node, unchecked))
	if b.file != nil {
		b.file.unchecked = unchecked
		b.savedUnchecked.Store(int32(len(unchecked)))
		// Word of home's leaving is saved only by Run, with what the store has listed on hearing it.
		if slices.ContainsFunc(state.Partings(), func(p metadata.Parting) bool { return p.Leaving && !slices.Contains(b.stored.Partings(), p) }) && len(stored) > 0 {
			state = b.stored
		}
		if err := b.file.save(state, nil); err != nil {
			c.Log.Warn("cannot save documents", "error", err)
		} else {
			b.saved.Store(state)
		}
		b.watchState()
	}
	return b, nil
}

// Damage says what was wrong with the file when the board was opened, if anything. Its
// store may then lack a document that it acknowledged. A restart says so too, until Mended.
func (b *Board) Damage() string { return b.damage }

// Mended tells the board that it has been refilled from enough peers.
func (b *Board) Mended() error {
	if err := b.Save(context.Background()); err != nil {
		return err
	}
	b.writing <- struct{}{}
	defer func() { <-b.writing }()
	return b.file.mended()
}

// BeforeChange has the board call f just before each new State counts, and at once for what the node's
// folder has added to its disk. Call it before Register and Run. f must not wait for anything.
func (b *Board) BeforeChange(f func(was, next *metadata.State)) {
	f(b.stored, b.State())
	b.changing = append(b.changing, f)
}

// GatherWith gives the board its store's way to get every document that was
// published at home. Call it before Register and Run.
func (b *Board) GatherWith(gather func(context.Context) error) { b.gather = gather }

// reinstate has a store sign again what home had forbidden in documents that state has voided.
func (b *Board) reinstate(state *metadata.State, once []metadata.Document) *metadata.State {
	if b.file == nil {
		return state
	}
	docs := state.Reinstate(b.c.Identity, once)
	next, err := state.Add(docs...)
	if err != nil {
		b.c.Log.Warn("cannot sign again what a replaced key had signed", "error", err)
	} else if len(docs) > 0 {
		b.c.Log.Info("signed again the revocations and pauses of a replaced key", "documents", len(docs))
		b.post(next.Since(state), append(slices.Clip(next.Partners()), "")...)
	}
	return next
}

// State returns what follows from the documents held now.
func (b *Board) State() *metadata.State { return b.now.Load().state }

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
// trust.ErrBadToken, charter.ErrRevoked or charter.ErrRetired. It is cheap enough for every request.
func (b *Board) CheckToken(token string) (trust.Claims, error) {
	state := b.State()
	claims, err := b.tokens.Check(token, state)
	if err == nil {
		err = state.TokenEnded(claims)
	}
	if err != nil {
		return trust.Claims{}, err
	}
	return claims, nil
}

// An intake is the result of adding documents.
type intake struct {
	added   []metadata.Held
	refused error // why some were left out
}

// An adder is one of the State's ways to take documents, which says how far their bearer is trusted.
type adder func(*metadata.State, ...metadata.Document) (*metadata.State, error)

// take adds documents. They count before they are saved: a revocation must not wait for a full or hung disk.
func (b *Board) take(docs []metadata.Document, add adder) (in intake) {
	b.adding.Lock()
	defer b.adding.Unlock()
	old := b.now.Load()
	state, refused := add(old.state, docs...)
	state = b.reinstate(state, old.state.Voided(state))
	if in.refused = refused; state != old.state {
		in.added = state.Since(old.state)
		for _, f := range b.changing {
			f(old.state, state)
		}
		b.now.Store(newSnapshot(state, b.c.Identity.Node, old.unchecked))
	}
	if len(in.added) > 0 {
		b.changed.Raise()
	}
	return in
}

// Hold adds documents that this store has signed, and leaves it to Run to save and spread them.
func (b *Board) Hold(docs ...metadata.Document) { b.take(docs, (*metadata.State).Admit) }

// Publish adds documents, and returns once a majority of the home stores have
// them on disk. If they govern, every other store then has them too, or its Lease has
// run out. They go on to the other nodes and to partners behind it. If any
// is invalid the error wraps rpc.ErrRefused, and the valid ones still spread.
func (b *Board) Publish(ctx context.Context, docs ...metadata.Document) error {
	if len(without(docs, b.now.Load().unchecked)) < len(docs) {
		if err := b.check(ctx); err != nil {
			return err
		}
	}
	before := b.State()
	in := b.take(docs, (*metadata.State).Admit)
	b.pass(docs)
	state := b.State()
	var held []metadata.Document
	for _, doc := range docs {
		if state.Has(doc.ID()) {
			held = append(held, doc)
		}
	}
	b.post(in.added, state.Partners()...)
	rest, err := b.spread(ctx, held, before)
	if err == nil && govern(state, held) {
		rest.await(ctx, longestLease(before, b.State()))
	}
	// An operator's folder may hold more of an overdrawn partner's documents than these stores do.
	if in.refused != nil && !errors.Is(in.refused, metadata.ErrOverdraft) {
		return fmt.Errorf("%w: %w", rpc.ErrRefused, in.refused)
	}
	return err
}

// govern reports whether any of some documents that state holds is more than a statement.
func govern(state *metadata.State, docs []metadata.Document) bool {
	ids := map[trust.DocumentID]bool{}
	for _, doc := range docs {
		ids[doc.ID()] = true
	}
	return slices.ContainsFunc(state.Held(), func(h metadata.Held) bool { return h.Governs() && ids[h.ID] })
}

// Register serves the board's calls. A gateway passes no partner mux.
func (b *Board) Register(home, partner *http.ServeMux) {
	exchangeCall.Handle(home, func(ctx context.Context, m message) (message, error) { return b.serve(ctx, m, homeCaller(ctx)) })
	pushCall.Handle(home, b.servePush)
	watchCall.Handle(home, b.serveWatch)
	if partner != nil {
		exchangeCall.Handle(partner, func(ctx context.Context, m message) (message, error) {
			caller := rpc.Caller(ctx).Network
			if !slices.Contains(b.State().Partners(), caller) {
				return message{}, fmt.Errorf("%w: %s has no treaty in force with %q", rpc.ErrForbidden, b.State().Home(), caller)
			}
			return b.serve(ctx, m, peer{partner: caller})
		})
	}
}

// Run gossips until ctx ends.
func (b *Board) Run(ctx context.Context) {
	b.mu.Lock()
	b.life = ctx
	b.mu.Unlock()
	var wg sync.WaitGroup
	wg.Go(func() { b.keepChecking(ctx) })
	if b.c.Identity.Role == trust.RoleGateway {
		wg.Go(func() { b.follow(ctx) })
	} else {
		wg.Go(func() { b.gossip(ctx) })
		wg.Go(func() { b.visitGateways(ctx) })
		wg.Go(func() { b.tellHome(ctx) })
	}
	if b.file != nil {
		wg.Go(func() { b.keepSaved(ctx) })
	}
	if b.c.Routes != nil {
		wg.Go(func() { b.meetPartners(ctx) })
	}
	wg.Wait()
	if b.file != nil {
		_ = b.Save(context.WithoutCancel(ctx)) // what was acknowledged is saved already
		b.writing <- struct{}{}
		b.file.close()
		<-b.writing
	}
}
