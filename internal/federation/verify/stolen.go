package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
)

// ByStolenKey reports whether a span's seal is by a key that its origin has declared stolen.
func (v *Verifier) ByStolenKey(span frontier.Span, seal *block.Seal) bool {
	return v.Board.State().IsStolen(span.Log.Origin, seal.Key)
}

// askReseals asks the origins, many spans to a call, for new seals on those of some blocks
// from a link that a stolen key has sealed. One by one, each would take a round trip.
func (v *Verifier) askReseals(blocks []block.Block) map[frontier.Span]*block.Seal {
	byOrigin := map[string][]frontier.Span{}
	for _, b := range blocks {
		if b.Seal != nil && b.Span.Log.Origin != v.home && v.ByStolenKey(b.Span, b.Seal) {
			byOrigin[b.Span.Log.Origin] = append(byOrigin[b.Span.Log.Origin], b.Span)
		}
	}
	if len(byOrigin) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(v.ctx, time.Minute)
	defer cancel()
	const atOnce = 4
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(atOnce)
	seals := map[frontier.Span]*block.Seal{}
	for _, spans := range byOrigin {
		for some := range slices.Chunk(spans, fetch.MostSeals) {
			g.Go(func() error {
				got := v.Fetcher.Seals(ctx, fetch.SealRequest{Spans: some, Hops: fetch.MostHops}, "")
				mu.Lock()
				defer mu.Unlock()
				for i, seal := range got {
					seals[some[i]] = seal
				}
				return nil
			})
		}
	}
	_ = g.Wait() // a call that fails leaves its spans with no seal
	return seals
}

// ErrUnvouched marks a block that may be a thief's.
var ErrUnvouched = errors.New("is sealed by a stolen key, and its origin has not vouched for it")

// errOriginLeft means that the relay is not at fault.
var errOriginLeft = errors.New("it has left, and cannot be asked")

// ReplaceStolenSeal takes a verified block from a link, and its origin's new seal if it gave one. A stolen
// key sealed honest blocks too, and only their origin can tell those from the thief's: it must seal
// the same records again. Home is never offered what it holds, so it vouches for none.
func (v *Verifier) ReplaceStolenSeal(b *block.Block, seal *block.Seal) error {
	if !v.ByStolenKey(b.Span, b.Seal) {
		return nil
	}
	if seal == nil && v.Board.State().HasLeft(b.Span.Log.Origin) {
		return fmt.Errorf("%w: %s %w: %w", ErrBadBlock, b.Span, ErrUnvouched, errOriginLeft)
	}
	// The thief may have put the honest root on a body of its own.
	if seal == nil || !b.Has(seal.Digest) {
		return fmt.Errorf("%w: %s %w", ErrBadBlock, b.Span, ErrUnvouched)
	}
	b.Seal = seal
	return nil
}

// VouchFor seals again a block of home's that a stolen key has sealed. Whoever loads a file cannot ask for that.
func (v *Verifier) VouchFor(b *block.Block) {
	if !v.UnvouchedAtHome(b) {
		return
	}
	if seal, err := v.Ledger.Seal(b.Span); err == nil && b.Has(seal.Digest) {
		b.Seal = seal
	}
}

// UnvouchedAtHome reports whether a block is of home's own logs, under a stolen key's seal. If home lacks it, it is either forged or
// one that home has lost, and nothing tells which. So a partner's file brings it only on an operator's word, and a link never does.
func (v *Verifier) UnvouchedAtHome(b *block.Block) bool {
	return b.Span.Log.Origin == v.home && b.Seal != nil && v.ByStolenKey(b.Span, b.Seal)
}
