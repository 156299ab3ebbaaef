package timekeeper

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"example.org/entente/internal/platform/host"
)

// Release 0.4.0 signs a reading over any exhibit hash of up to 32 bytes, and later ones only over a whole hash or none.
// So a reading that names this shorter one shows which release signed it, and no middleman can get it from a later one.
const oldReleaseMark = "0.4.0"

// AskIfOld returns nil if a store of a linked partner has just signed what only release 0.4.0 signs. A later release gives rpc.ErrRefused.
func (k *Keeper) AskIfOld(ctx context.Context, partner string, turn int) error {
	// The partner's first call can come before this store has heard that the link is up.
	for changed := k.c.Routes.Changed(); len(k.c.Routes.Gateways(partner)) == 0 && host.Pause(ctx, time.Second, changed); {
		changed = k.c.Routes.Changed()
	}
	c := challenge{Exhibit: []byte(oldReleaseMark)}
	rand.Read(c.Nonce[:])
	signed, err := k.askBy(ctx, relayedChallenge{Of: partner, Challenge: c}, partner, turn)
	if key, _ := k.c.Board.State().Key(partner, signed.Key); err == nil && (key.Retired || key.Stolen) {
		return fmt.Errorf("the key of %s has been retired", key.Node)
	}
	return err
}
