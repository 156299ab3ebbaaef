package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"entente/internal/block"
	"entente/internal/charter"
	"entente/internal/frontier"
	"entente/internal/record"
	"entente/internal/rpc"
)

// errBadBlock means that the sender is at fault, so asking again soon is no use.
var errBadBlock = errors.New("block refused")

// admit checks blocks from another network, and stores the good ones on a
// majority of replicas. done is called once the slowest replica has finished with
// them, which may be after it returns. Blocks from an archive have no partner, and
// no endpoint to ask for an unknown key.
func (s *Store) admit(partner string, from rpc.Endpoint, blocks []block.Block, done func()) error {
	var users sync.WaitGroup
	defer func() { go func() { users.Wait(); done() }() }()
	if partner != "" {
		if err := s.linkOpen(partner); err != nil {
			return err
		}
	}
	var reseals map[frontier.Span]*block.Seal
	if from.Transport != nil {
		reseals = s.askReseals(blocks)
	}
	// Vetting may wait for the sender, so it is over before any span is claimed.
	good, err := s.sift(partner, blocks, func(b *block.Block, earlier []block.Block) error {
		if err := s.vet(from, b, earlier, reseals[b.Span]); err != nil {
			return err
		}
		return s.checkReturned(partner, b)
	})
	return errors.Join(err, s.apart(good, func(blocks []block.Block) error {
		good, err := s.sift(partner, blocks, func(b *block.Block, _ []block.Block) error { return s.checkHistory(b) })
		return errors.Join(err, s.put(good, &users))
	}))
}

// sift returns the blocks that pass a check, up to the first that is the sender's fault.
func (s *Store) sift(partner string, blocks []block.Block, check func(b *block.Block, earlier []block.Block) error) (good []block.Block, err error) {
	for _, b := range blocks {
		why := check(&b, good)
		if why == nil {
			good = append(good, b)
		} else if err = errors.Join(err, why); errors.Is(why, errBadBlock) {
			if partner != "" {
				s.notePartnerFault(partner, why)
			}
			// A relay cannot know which blocks were a thief's, so the honest ones after one still count.
			if !errors.Is(why, errUnvouched) {
				break
			}
		}
	}
	return good, err
}

// vet checks that a block is what its origin signed, and is not post-dated.
func (s *Store) vet(from rpc.Endpoint, b *block.Block, earlier []block.Block, reseal *block.Seal) error {
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	b.Positions = nil
	if from.Transport != nil && !s.member(b.Span.Log.Origin) {
		return fmt.Errorf("%w: %.120q is of no member of the treaty", errBadBlock, b.Span)
	}
	if err := s.accountOpen(b.Span.Log.Origin); err != nil && from.Transport != nil {
		return err
	}
	newest, err := s.verify(ctx, from, b, earlier)
	if err != nil {
		return err
	}
	if from.Transport != nil {
		if err := s.replaceStolenSeal(b, reseal); err != nil {
			return err
		}
	}
	if s.isHome(b.Span.Log) {
		b.Treaty = 0
		return nil
	}
	if err := s.Keeper.Admit(ctx, b, newest); err != nil {
		return fmt.Errorf("check the stamps of %s: %w", b.Span, err)
	}
	if treaty := s.Board.State().Treaty(); treaty != nil {
		b.Treaty = treaty.Version
	}
	return nil
}

func (s *Store) verify(ctx context.Context, from rpc.Endpoint, b *block.Block, earlier []block.Block) (map[record.Era]int32, error) {
	done := s.busyWith(b.Span)
	newest, err := b.VerifyBeside(s.Board.State(), s.ledger.Rivals(b.Span, earlier))
	done()
	if errors.Is(err, charter.ErrUnknownKey) && from.Transport != nil {
		// The key may have been certified during the cut.
		if err := s.Board.SyncWith(ctx, from); err != nil {
			return nil, fmt.Errorf("fetch the key that sealed %s: %w", b.Span, err)
		}
		err = b.Seal.Verify(b.Span, s.Board.State())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadBlock, err)
	}
	return newest, nil
}
