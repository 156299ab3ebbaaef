package verify

import (
	"errors"
	"time"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
)

// apart has hold take the blocks, but never two at once that overlap, whoever brings
// them. A block is checked only against what is held, so two histories of one log
// could otherwise both get in, unnoticed.
func (v *Verifier) apart(blocks []*block.Check, hold func([]*block.Check) error) (err error) {
	for len(blocks) > 0 && !errors.Is(err, ErrBadBlock) {
		var now, later []*block.Check
		var claimed []frontier.Span
		for _, b := range blocks {
			if spans, ok := v.admitting.Claim(b.Block.Span, v.Ledger); ok {
				now, claimed = append(now, b), append(claimed, spans...)
			} else {
				later = append(later, b)
			}
		}
		if blocks = later; len(now) > 0 {
			err = errors.Join(err, hold(now))
			v.admitting.Release(claimed)
		} else if !host.Sleep(v.ctx, 10*time.Millisecond) {
			return errors.Join(err, v.ctx.Err())
		}
	}
	return err
}
