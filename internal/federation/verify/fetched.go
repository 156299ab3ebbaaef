package verify

import (
	"errors"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/platform/rpc"
)

// AdmitFetched is Admit for blocks that this store asked for while it had room. It takes them though its memory has since run short.
// Dropping them would have both ends do their work again, and leaving their stream unread would pin the sender's memory.
func (v *Verifier) AdmitFetched(partner string, from rpc.Endpoint, blocks []block.Block, done func()) error {
	return v.admit(partner, from, blocks, func(origin string) error {
		if err := v.AccountOpen(origin); !errors.Is(err, rpc.ErrOverloaded) {
			return err
		}
		return nil
	}, done)
}
