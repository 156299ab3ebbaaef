package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// errBadBlock means that the sender is at fault, so asking again soon is no use.
var errBadBlock = errors.New("block refused")

// admit checks blocks from another network, and stores the good ones on a
// majority of replicas. done is called once the slowest replica has finished with
// them, which may be after it returns. Blocks from an archive have no partner, and
// their endpoint only names the archive's maker: it cannot be asked for an unknown key.
func (s *Store) admit(partner string, from rpc.Endpoint, blocks []block.Block, done func()) error {
	var users sync.WaitGroup
	defer func() { go func() { users.Wait(); done() }() }()
	if partner != "" {
		if err := s.linkOpen(partner); err != nil {
			return err
		}
	}
	blocks, err := sift(s, partner, blocks, func(b block.Block) error { return s.screen(from, b) })
	for i := range blocks {
		// No seal covers them, so only home's own word on its own blocks will do.
		if b := &blocks[i]; partner != "" || from.Node != s.home || !b.HasSeams() && (!s.isHome(b.Span.Log) || !b.HasPositions()) {
			b.Positions = nil
		}
	}
	groups, rest := divideIntoPasses(blocks)
	wait := s.admitInPasses(partner, from, groups, &users)
	return errors.Join(err, s.admitChecked(partner, from, checksOf(rest), nil, &users), wait())
}

// screen refuses a block from a link that is not to be unpacked at all.
func (s *Store) screen(from rpc.Endpoint, b block.Block) error {
	if from.Transport == nil {
		return nil
	}
	if !s.Board.State().EverMember(b.Span.Log.Origin) {
		return fmt.Errorf("%w: %.120q is of no member of the treaty", errBadBlock, b.Span)
	}
	if origin := b.Span.Log.Origin; s.Board.State().Paused(origin) {
		return fmt.Errorf("%w: %s has paused %s", rpc.ErrUnavailable, s.home, origin)
	}
	return s.accountOpen(b.Span.Log.Origin)
}

func checksOf(blocks []block.Block) []*block.Check {
	checks := make([]*block.Check, len(blocks))
	for i, b := range blocks {
		checks[i] = b.Check()
	}
	return checks
}

func blocksOf(checks []*block.Check) []block.Block {
	blocks := make([]block.Block, len(checks))
	for i, c := range checks {
		blocks[i] = *c.Block
	}
	return blocks
}

// admitChecked finishes some checks, and stores the good blocks. Their reduction, if
// there is one, goes along only if all of them are good and can be stored together.
func (s *Store) admitChecked(partner string, from rpc.Endpoint, checks []*block.Check, r *logstore.Reduction, users *sync.WaitGroup) error {
	var reseals map[frontier.Span]*block.Seal
	if from.Transport != nil {
		reseals = s.askReseals(blocksOf(checks))
	}
	// Vetting may wait for the sender, so it is over before any span is claimed.
	vetted, err := sift(s, partner, checks, func(c *block.Check) error {
		if err := s.vet(from, c, reseals[c.Block.Span]); err != nil {
			return err
		}
		return s.checkReturned(cmp.Or(partner, from.Node), c.Block)
	})
	return errors.Join(err, s.apart(vetted, func(some []*block.Check) error {
		good, err := sift(s, partner, some, func(c *block.Check) error { return s.checkHistory(c.Block) })
		if why := pointBlocks(s.ctx, s.Spellings, good); why != nil {
			return errors.Join(err, why)
		}
		c := consignment{blocks: blocksOf(good)}
		if len(good) == len(checks) {
			c.reduction = r
		}
		if why := s.put(c, users); why != nil {
			return errors.Join(err, why)
		}
		return err
	}))
}

// sift returns the blocks that pass a test, up to the first that is the sender's fault.
func sift[Block any](s *Store, partner string, blocks []Block, test func(Block) error) (good []Block, err error) {
	for _, b := range blocks {
		why := test(b)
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
func (s *Store) vet(from rpc.Endpoint, c *block.Check, reseal *block.Seal) error {
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	b := c.Block
	newest, err := s.verify(ctx, from, c)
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

func (s *Store) verify(ctx context.Context, from rpc.Endpoint, c *block.Check) (map[record.Era]int32, error) {
	done := func() {}
	if !c.Read() {
		done = s.busyWith(c.Block.Span)
	}
	newest, err := c.Verify(s.Board.State())
	done()
	if errors.Is(err, metadata.ErrUnknownKey) && from.Transport != nil {
		// The key may have been certified during the cut.
		if err := s.Board.SyncWith(ctx, from); err != nil {
			return nil, fmt.Errorf("fetch the key that sealed %s: %w", c.Block.Span, err)
		}
		newest, err = c.Verify(s.Board.State())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadBlock, err)
	}
	return newest, nil
}
