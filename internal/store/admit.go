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

// admitApart checks blocks from another network, and stores the good ones on a
// majority of replicas, this one last. So whatever an importer holds is saved,
// and its frontier is the only cursor. The slowest replica may still be busy with
// the blocks when it returns, and is among users until then. Blocks from an
// archive have no partner, and no endpoint to ask for an unknown key.
func (s *Store) admitApart(partner string, from rpc.Endpoint, blocks []block.Block, users *sync.WaitGroup) (err error) {
	var good []block.Block
	var spans []frontier.Span
	for _, b := range blocks {
		if why := s.vet(from, &b, good); why != nil {
			if err = errors.Join(err, why); errors.Is(why, errBadBlock) {
				if partner != "" {
					s.alarm("partner "+partner, "%v", why)
				}
				break
			}
			continue
		}
		good, spans = append(good, b), append(spans, b.Span)
	}
	if len(good) == 0 {
		return err
	}
	l := s.layout()
	for _, name := range replicasOf(l, partitionsOf(spans)) {
		if name != s.name {
			users.Add(1)
		}
	}
	short, why := s.quorum(l, spans, true, func(ctx context.Context, to *peer, share []int) (receipt, error) {
		defer users.Done()
		req := putRequest{Map: l.version()}
		for _, i := range share {
			req.add(good[i])
		}
		if to.dead() {
			return receipt{}, errNoMajority
		}
		ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
		defer cancel()
		return ask(ctx, to, (*peer).dead, callPut, nil, req)
	})
	if len(short) > 0 {
		return errors.Join(err, why)
	}
	if why := s.keep(good); why != nil {
		s.alarm("write", "cannot write to disk: %v", why)
		return errors.Join(err, why)
	}
	s.activity.imported.Add(int64(frontier.Count(spans)))
	return err
}

// vet checks that a block is what its origin signed, agrees with what is held,
// and is not post-dated.
func (s *Store) vet(from rpc.Endpoint, b *block.Block, earlier []block.Block) error {
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	b.Positions = nil
	if from.Transport != nil && !s.member(b.Span.Log.Origin) {
		return fmt.Errorf("%w: %.120q is of no member of the treaty", errBadBlock, b.Span)
	}
	newest, err := s.verify(ctx, from, b, earlier)
	if err != nil {
		return err
	}
	if from.Transport != nil {
		if err := s.replaceStolenSeal(ctx, b); err != nil {
			return err
		}
	}
	if err := s.checkHistory(b); err != nil {
		return err
	}
	if s.isHome(b.Span.Log) {
		b.Treaty = 0
		return nil
	}
	if err := s.Keeper.Admit(ctx, b, newest); errors.Is(err, rpc.ErrRefused) {
		return fmt.Errorf("%w: %s: %w", errBadBlock, b.Span, err)
	} else if err != nil {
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
