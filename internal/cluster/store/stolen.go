package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
)

func (s *Store) byStolenKey(span frontier.Span, seal *block.Seal) bool {
	key, _ := s.Board.State().Key(span.Log.Origin, seal.Key)
	return key.Stolen
}

// askReseals asks the origins, many spans to a call, for new seals on those of some blocks
// from a link that a stolen key has sealed. One by one, each would take a round trip.
func (s *Store) askReseals(blocks []block.Block) map[frontier.Span]*block.Seal {
	byOrigin := map[string][]frontier.Span{}
	for _, b := range blocks {
		if b.Seal != nil && !s.isHome(b.Span.Log) && s.byStolenKey(b.Span, b.Seal) {
			byOrigin[b.Span.Log.Origin] = append(byOrigin[b.Span.Log.Origin], b.Span)
		}
	}
	if len(byOrigin) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	const atOnce = 4
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(atOnce)
	seals := map[frontier.Span]*block.Seal{}
	for _, spans := range byOrigin {
		for some := range slices.Chunk(spans, mostSeals) {
			g.Go(func() error {
				got := s.askSeals(ctx, sealRequest{some, mostHops}, "")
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

var errUnvouched = errors.New("is sealed by a stolen key, and its origin has not vouched for it")

// replaceStolenSeal takes a verified block from a link, and its origin's new seal if it gave one. A stolen
// key sealed honest blocks too, and only their origin can tell those from the thief's: it must seal
// the same records again. Home is never offered what it holds, so it vouches for none.
func (s *Store) replaceStolenSeal(b *block.Block, seal *block.Seal) error {
	if !s.byStolenKey(b.Span, b.Seal) {
		return nil
	}
	// The thief may have put the honest root on a body of its own.
	if seal == nil || !b.Has(seal.Digest) {
		return fmt.Errorf("%w: %s %w", errBadBlock, b.Span, errUnvouched)
	}
	b.Seal = seal
	return nil
}

// vouchFor seals again a block of home's that a stolen key has sealed. Whoever loads a file cannot ask for that.
func (s *Store) vouchFor(b *block.Block) {
	if !s.unvouchedAtHome(b) {
		return
	}
	if seal, err := s.ledger.Seal(b.Span); err == nil && b.Has(seal.Digest) {
		b.Seal = seal
	}
}

// unvouchedAtHome reports whether a block is of home's own logs, under a stolen key's seal. If home lacks it, it is either forged or
// one that home has lost, and nothing tells which. So a partner's file brings it only on an operator's word, and a link never does.
func (s *Store) unvouchedAtHome(b *block.Block) bool {
	return s.isHome(b.Span.Log) && b.Seal != nil && s.byStolenKey(b.Span, b.Seal)
}
