package gossip

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

const exchangeCall rpc.Method[message, message] = "docs"

const (
	// callTimeout lets the largest document cross a link of 50 kbit/s.
	callTimeout = 5 * time.Minute
	// homeTimeout is how long a paused home node can hold up a caller.
	homeTimeout = 5 * time.Second
	// maxTurns bounds a pass. Honest peers need three at most.
	maxTurns = 4
	// maxPasses bounds an exchange; what is left waits for the next.
	maxPasses = 4096
)

// A peer is the other end of an exchange. The zero peer is a home store.
type peer struct {
	partner string
	gateway bool // of home; it faces other networks, so it vouches for nothing
	whole   bool // the exchange fails if it leaves any of the peer's documents for later
}

func homeCaller(ctx context.Context) peer {
	return peer{gateway: rpc.Caller(ctx).Role != trust.RoleStore}
}

func (b *Board) adder(p peer) adder {
	switch {
	case p.partner != "" && b.c.Identity.Role == trust.RoleStore:
		return func(s *metadata.State, docs ...metadata.Document) (*metadata.State, error) {
			return metadata.AddReturned(s, b.c.Identity, docs...)
		}
	case p.partner != "":
		return (*metadata.State).AddShared
	case p.gateway:
		return admitFromGateway
	}
	return (*metadata.State).Add
}

// view returns what a peer is shown.
func (b *Board) view(p peer) *view {
	now := b.now.Load()
	switch {
	case p.partner != "":
		return b.declined.view(now, p.partner)
	case b.omitsLosses(p):
		return now.lossless()
	}
	return now.home()
}

// serve answers one turn.
func (b *Board) serve(ctx context.Context, m message, from peer) (message, error) {
	if _, err := b.receive(ctx, m.Documents, from); err != nil {
		return message{}, err
	}
	return b.view(from).answer(m), nil
}

// receive takes documents from a peer, and reports whether it had yet to see any.
// Those from a partner are passed on, since nobody else at home has seen them.
func (b *Board) receive(ctx context.Context, docs []metadata.Document, from peer) (bool, error) {
	if len(docs) == 0 {
		return false, nil
	}
	if limit := b.view(from).batch; len(trust.FirstBatch(docs, limit)) < len(docs) {
		return false, fmt.Errorf("%w: over %d KiB of documents in one message", rpc.ErrRefused, limit>>10)
	}
	if offered := len(docs); from.partner != "" {
		if docs = b.judgeable(ctx, docs); from.whole && len(docs) < offered {
			return false, fmt.Errorf("%w: some documents of %s cannot be judged without a majority of the stores", rpc.ErrUnavailable, from.partner)
		}
	}
	in := b.takeFromPeer(docs, from)
	if in.refused != nil && !errors.Is(in.refused, metadata.ErrUnknownKey) {
		b.c.Log.Warn("refused documents", "partner", from.partner, "error", in.refused)
	}
	if from.partner == "" {
		return len(in.added) > 0, nil
	}
	if errors.Is(in.refused, metadata.ErrRivalRoot) {
		b.c.Alarms.Note(alarmRivalRotation, "link to "+from.partner, "%s holds a root that this network does not: %v. %s", from.partner, in.refused, rivalAdvice)
	}
	others := slices.DeleteFunc(slices.Clone(b.State().Partners()), func(p string) bool { return p == from.partner })
	b.post(in.added, append(others, "")...)
	declined := in.refused != nil && b.declined.note(b.State(), from.partner, docs)
	return len(in.added) > 0 || declined, nil
}

// judgeable returns those of a partner's documents that this store can judge now.
// One that has lost its disk, or was cut off, would take a replaced root for the
// present one, and its peers would take its word.
func (b *Board) judgeable(ctx context.Context, docs []metadata.Document) []metadata.Document {
	state := b.State()
	if b.gather == nil || !slices.ContainsFunc(docs, state.NeedsHistory) || b.gather(ctx) == nil {
		return docs
	}
	return slices.DeleteFunc(slices.Clone(docs), state.NeedsHistory)
}

var errUnfinished = fmt.Errorf("%w: its last batch of documents had nothing new, though it has more", rpc.ErrUnavailable)

// A manner is how an exchange is held.
type manner struct {
	news      []metadata.Document // that the peer is thought to lack; opening with it often saves a round trip
	detail    bool                // a difference is likely
	onlyTake  bool                // give the peer nothing
	givesOnce bool                // leave it to the peer to fetch what does not fit, or the same batches would cross twice
	batch     int                 // if not 0, the bytes of the first batch each way; later ones double
	once      bool                // stop after that batch

	// When some of a batch has come by another way meanwhile, one store goes on and the others stop.
	leads, yields bool
}

// exchange brings this node and a peer to the same documents.
func (b *Board) exchange(ctx context.Context, to rpc.Endpoint, with peer, how manner) error {
	if err := b.askOfMoves(ctx, to, with, how); err != nil {
		return err
	}
	timeout := callTimeout
	if with.partner == "" {
		timeout = homeTimeout
	}
	var sent []metadata.Document
	var unfinished, progress bool
	for range maxPasses {
		began, v := b.State(), b.view(with)
		m := message{Offers: v.opening(how.detail), Documents: trust.FirstBatch(how.news, v.batch)}
		unfinished, progress = false, false
		for turn := 0; turn < maxTurns && !m.empty(); turn++ {
			if m.Most = how.batch; how.batch > 0 {
				first := trust.FirstBatch(m.Documents, how.batch)
				m.Documents, m.More = first, m.More || len(first) < len(m.Documents)
			}
			call, cancel := context.WithTimeout(ctx, timeout)
			reply, err := exchangeCall.Call(call, to, m)
			cancel()
			if with.partner == "" && rpc.Answered(err) && errors.Is(err, rpc.ErrForbidden) {
				return errors.Join(err, b.askRetirements(ctx, to))
			} else if err != nil {
				return err
			}
			// A peer that asks again for the same batch is refusing it.
			if m.More && !how.givesOnce && !slices.EqualFunc(m.Documents, sent, slices.Equal) {
				sent, progress = m.Documents, true
			}
			if b.gainedAny(reply.Documents, began) {
				progress, how.once = progress || how.leads, how.once || how.yields
			}
			learned, err := b.receive(ctx, reply.Documents, with)
			if err != nil {
				return err
			}
			unfinished, progress = unfinished || m.More || reply.More, progress || learned
			if m = b.view(with).answer(reply); how.onlyTake {
				m.Documents, m.More = nil, false
			}
		}
		// A new treaty may name networks that the opening did not ask about.
		if len(b.view(with).shelves) == len(v.shelves) && (!unfinished || !progress || how.once) {
			break
		}
		how.news, how.detail, how.batch = nil, true, min(2*how.batch, maxBatch)
	}
	if unfinished && with.whole {
		return errUnfinished
	}
	return nil
}

// gainedAny reports whether any of some documents has come since an earlier state.
func (b *Board) gainedAny(docs []metadata.Document, since *metadata.State) bool {
	state := b.State()
	return slices.ContainsFunc(docs, func(doc metadata.Document) bool {
		id := doc.ID()
		return state.Has(id) && !since.Has(id)
	})
}

// Governance is a digest of the documents held that govern, which leaves out statements.
func (b *Board) Governance() uint64 { return b.now.Load().governance() }

// TakeFrom fetches the documents that a home store has and this node lacks.
func (b *Board) TakeFrom(ctx context.Context, store rpc.Endpoint) error {
	return b.exchange(ctx, store, peer{}, manner{detail: true, onlyTake: true})
}

// A flight is the exchanges with one peer, which run one at a time.
type flight struct {
	turn     chan struct{}
	users    int
	started  int   // how many have begun
	finished int   // the number of the last that ran to its end
	err      error // and its result
}

// SyncWith makes one two-way exchange with a store, at home or through
// route.Table.Endpoint. Calls that arrive while one is running share the next.
func (b *Board) SyncWith(ctx context.Context, to rpc.Endpoint) error {
	b.mu.Lock()
	key := to.Node + " " + to.URL
	f := b.flights[key]
	if f == nil {
		f = &flight{turn: make(chan struct{}, 1)}
		b.flights[key] = f
	}
	f.users++
	before := f.started
	b.mu.Unlock()
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if f.users--; f.users == 0 {
			delete(b.flights, key)
		}
	}()

	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if f.finished > before {
		return f.err
	}
	b.mu.Lock()
	f.started++
	number := f.started
	b.mu.Unlock()
	err := b.exchange(ctx, to, b.peerAt(to), manner{detail: true})
	if ctx.Err() == nil {
		f.finished, f.err = number, err
	}
	return err
}

// peerAt returns whom an endpoint leads to.
func (b *Board) peerAt(to rpc.Endpoint) peer {
	if _, rest, routed := strings.Cut(to.URL, route.Prefix); routed {
		partner, _, _ := strings.Cut(rest, "/")
		return peer{partner: partner}
	}
	for _, m := range homeMaps(b.State()) {
		for _, gateway := range m.Gateways {
			if b.endpoint(gateway).URL == to.URL {
				return peer{gateway: true}
			}
		}
	}
	return peer{}
}
