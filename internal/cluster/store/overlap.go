package store

import (
	"errors"
	"time"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
)

func overlap(a, b frontier.Span) bool { return a.Log == b.Log && a.Range.Within(b.Range).Len() > 0 }

// apart has hold take the blocks, but never two at once that overlap, whoever brings
// them. A block is checked only against what is held, so two histories of one log
// could otherwise both get in, unnoticed.
func (s *Store) apart(blocks []*block.Check, hold func([]*block.Check) error) (err error) {
	for len(blocks) > 0 && !errors.Is(err, errBadBlock) {
		var now, later []*block.Check
		var claimed []frontier.Span
		for _, b := range blocks {
			if spans, ok := s.admitting.claim(b.Block.Span, s.ledger); ok {
				now, claimed = append(now, b), append(claimed, spans...)
			} else {
				later = append(later, b)
			}
		}
		if blocks = later; len(now) > 0 {
			err = errors.Join(err, hold(now))
			s.admitting.release(claimed)
		} else if !host.Sleep(s.ctx, 10*time.Millisecond) {
			return errors.Join(err, s.ctx.Err())
		}
	}
	return err
}
