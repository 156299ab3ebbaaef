package store

import (
	"errors"
	"sync"
	"time"

	"entente/internal/block"
	"entente/internal/frontier"
	"entente/internal/host"
	"entente/internal/rpc"
)

// admit is admitApart for any blocks. A block is checked only against what is
// held, so of two that overlap, one waits until the other is. Otherwise two
// histories of one log could both get in, unnoticed. done is called once the
// slowest replica has finished with the blocks, which may be after it returns.
func (s *Store) admit(partner string, from rpc.Endpoint, blocks []block.Block, done func()) (err error) {
	var users sync.WaitGroup
	defer func() { go func() { users.Wait(); done() }() }()
	for len(blocks) > 0 && !errors.Is(err, errBadBlock) {
		var now, later []block.Block
		var claimed []frontier.Span
		for _, b := range blocks {
			if spans, ok := s.admitting.claim(b.Span, s.ledger); ok {
				now, claimed = append(now, b), append(claimed, spans...)
			} else {
				later = append(later, b)
			}
		}
		if blocks = later; len(now) > 0 {
			err = errors.Join(err, s.admitApart(partner, from, now, &users))
			s.admitting.release(claimed)
		} else if !host.Sleep(s.ctx, 10*time.Millisecond) {
			return errors.Join(err, s.ctx.Err())
		}
	}
	return err
}
