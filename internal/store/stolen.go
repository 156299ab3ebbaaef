package store

import (
	"bytes"
	"context"
	"fmt"

	"entente/internal/block"
	"entente/internal/frontier"
)

func (s *Store) byStolenKey(span frontier.Span, seal *block.Seal) bool {
	key, _ := s.Board.State().Key(span.Log.Origin, seal.Key)
	return key.Stolen
}

// replaceStolenSeal takes a verified block from a link. A stolen key sealed honest
// blocks too, and only their origin can tell those from the thief's: it must seal
// the same records again. Home is never offered what it holds, so it vouches for none.
func (s *Store) replaceStolenSeal(ctx context.Context, b *block.Block) error {
	if !s.byStolenKey(b.Span, b.Seal) {
		return nil
	}
	if !s.isHome(b.Span.Log) {
		seal := s.askSeals(ctx, sealRequest{[]frontier.Span{b.Span}, mostHops}, "")[0]
		if seal != nil && seal.Things == b.Seal.Things && bytes.Equal(seal.Root, b.Seal.Root) {
			b.Seal = seal
			return nil
		}
	}
	return fmt.Errorf("%w: %s is sealed by a stolen key, and its origin has not vouched for it", errBadBlock, b.Span)
}
