package board

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"entente/internal/charter"
	"entente/internal/route"
	"entente/internal/rpc"
	"entente/internal/trust"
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

// serve answers one turn. partner is empty for a caller at home.
func (b *Board) serve(ctx context.Context, m message, partner string) (message, error) {
	if _, err := b.receive(ctx, m.Documents, partner); err != nil {
		return message{}, err
	}
	return b.now.Load().view(partner).answer(m), nil
}

// receive takes documents from a peer, and reports whether any was new. Those
// from a partner are passed on, since nobody else at home has seen them.
func (b *Board) receive(ctx context.Context, docs []charter.Document, partner string) (bool, error) {
	if len(docs) == 0 {
		return false, nil
	}
	if limit := b.now.Load().view(partner).batch; len(trust.FirstBatch(docs, limit)) < len(docs) {
		return false, fmt.Errorf("%w: over %d KiB of documents in one message", rpc.ErrRefused, limit>>10)
	}
	in := b.take(ctx, docs, partner != "")
	if in.refused != nil && !errors.Is(in.refused, charter.ErrUnknownKey) {
		b.c.Log.Warn("refused documents", "partner", partner, "error", in.refused)
	}
	if in.unsaved != nil && ctx.Err() == nil {
		b.c.Log.Warn("cannot save documents", "error", in.unsaved)
	}
	if partner != "" {
		others := slices.DeleteFunc(slices.Clone(b.State().Partners()), func(p string) bool { return p == partner })
		b.post(in.added, append(others, "")...)
	}
	return len(in.added) > 0, nil
}

// A manner is how an exchange is held.
type manner struct {
	news     []charter.Document // that the peer is thought to lack; opening with it often saves a round trip
	detail   bool               // a difference is likely
	onlyTake bool               // give the peer nothing, and so never wait for its disk
}

// exchange brings this node and a peer to the same documents.
func (b *Board) exchange(ctx context.Context, to rpc.Endpoint, partner string, how manner) error {
	timeout := callTimeout
	if partner == "" {
		timeout = homeTimeout
	}
	var sent []charter.Document
	for range maxPasses {
		v := b.now.Load().view(partner)
		m := message{Offers: v.opening(how.detail), Documents: trust.FirstBatch(how.news, v.batch)}
		unfinished, progress := false, false
		for turn := 0; turn < maxTurns && !m.empty(); turn++ {
			call, cancel := context.WithTimeout(ctx, timeout)
			reply, err := exchangeCall.Call(call, to, m)
			cancel()
			if err != nil {
				return err
			}
			// A peer that asks again for the same batch is refusing it.
			if m.More && !slices.EqualFunc(m.Documents, sent, slices.Equal) {
				sent, progress = m.Documents, true
			}
			learned, err := b.receive(ctx, reply.Documents, partner)
			if err != nil {
				return err
			}
			unfinished, progress = unfinished || m.More || reply.More, progress || learned
			if m = b.now.Load().view(partner).answer(reply); how.onlyTake {
				m.Documents, m.More = nil, false
			}
		}
		// A new treaty may name networks that the opening did not ask about.
		if len(b.now.Load().view(partner).shelves) == len(v.shelves) && (!unfinished || !progress) {
			break
		}
		how.news, how.detail = nil, true
	}
	return nil
}

// Governance is a digest of the documents held that govern, which leaves out statements.
func (b *Board) Governance() uint64 { return b.now.Load().governance() }

// TakeFrom fetches the documents that a home store has and this node lacks.
func (b *Board) TakeFrom(ctx context.Context, store rpc.Endpoint) error {
	return b.exchange(ctx, store, "", manner{detail: true, onlyTake: true})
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
	f := b.flights[to.URL]
	if f == nil {
		f = &flight{turn: make(chan struct{}, 1)}
		b.flights[to.URL] = f
	}
	f.users++
	before := f.started
	b.mu.Unlock()
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if f.users--; f.users == 0 {
			delete(b.flights, to.URL)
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
	err := b.exchange(ctx, to, partnerAt(to), manner{detail: true})
	if ctx.Err() == nil {
		f.finished, f.err = number, err
	}
	return err
}

// partnerAt returns the network that an endpoint leads to, or "" for a home node.
func partnerAt(to rpc.Endpoint) string {
	_, rest, routed := strings.Cut(to.URL, route.Prefix)
	if !routed {
		return ""
	}
	partner, _, _ := strings.Cut(rest, "/")
	return partner
}
