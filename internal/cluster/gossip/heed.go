package gossip

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.org/entente/internal/platform/rpc"
)

// GovernanceFor is Governance of the shared documents that are not a network's own. It is never 0.
func (b *Board) GovernanceFor(network string) uint64 {
	var sum uint64
	for signer, part := range b.now.Load().sharedGovernance() {
		if signer != network {
			sum += part
		}
	}
	return max(sum, 1)
}

// A heeding lets one caller at a time take a partner's documents, so that they cross only once.
type heeding struct {
	turn  chan struct{}
	taken sync.Map // a store's address -> its digest, when all of its documents were last taken
}

// Heed returns once this store has judged every shared document of a partner's store.
// governance is what that store's GovernanceFor gave for home, or 0 if it has not said.
func (b *Board) Heed(ctx context.Context, store rpc.Endpoint, governance uint64) error {
	with := b.peerAt(store)
	with.whole = true
	v, _ := b.heedings.LoadOrStore(with.partner, &heeding{turn: make(chan struct{}, 1)})
	h := v.(*heeding)
	known := func() bool {
		taken, _ := h.taken.Load(store.URL)
		return governance != 0 && (taken == governance || governance == b.GovernanceFor(b.c.Identity.Network))
	}
	if known() {
		return nil
	}
	select {
	case h.turn <- struct{}{}:
		defer func() { <-h.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// Every store comes here at once, and a batch that a cut breaks off is lost. So each takes only a few
	// documents at first, and leaves more to the envoys for as long as a whole batch would take.
	if governance != 0 && !known() {
		began := time.Now()
		err := b.exchange(ctx, store, with, manner{detail: true, onlyTake: true, batch: fewDocuments, once: true})
		if err == nil {
			h.taken.Store(store.URL, governance)
		} else if !errors.Is(err, errUnfinished) {
			return err
		}
		b.awaitLull(ctx, min(maxBatch/fewDocuments*time.Since(began), longestLull), known)
	}
	for !known() {
		before, began := b.State(), time.Now()
		err := b.exchange(ctx, store, with, manner{detail: governance != 0, onlyTake: true, batch: waryBatch})
		if err == nil {
			h.taken.Store(store.URL, governance)
		}
		if !errors.Is(err, errUnfinished) || b.State() == before {
			return err
		}
		// Another store is fetching the same batches, and passes them on. The link is left to it.
		b.awaitLull(ctx, min(2*time.Since(began), longestLull), known)
	}
	return nil
}

const (
	fewDocuments = 4 << 10 // bytes
	longestLull  = 10 * time.Second
)

// awaitLull returns once no document has come for some time, or done is true.
func (b *Board) awaitLull(ctx context.Context, lull time.Duration, done func() bool) {
	for changed := b.Changed(); !done(); changed = b.Changed() {
		select {
		case <-changed:
		case <-time.After(lull):
			return
		case <-ctx.Done():
			return
		}
	}
}
