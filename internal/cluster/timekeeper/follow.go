package timekeeper

import (
	"context"

	"example.org/entente/internal/model/record"
)

// Follow records that an era of this network had reached ms before now, unless
// the present is known to follow that time already. A network that has lost every
// disk knows this only from a backup; without it, no new report could ever
// replace a restored one.
func (k *Keeper) Follow(ctx context.Context, old record.Era, ms int64) error {
	now, err := k.Now(ctx)
	if err != nil {
		return err
	}
	// After a rollback the eras are related, but only up to the time of the snapshot.
	if floor, related := k.Order().Floor(k.key(now.Era), now.Latest, k.key(old)); related && floor >= ms || old == now.Era {
		return nil
	}
	return k.publish(ctx, statement{Format: format, Era: old, Home: &homeCrossing{To: now.Era, Sent: ms, Latest: now.Latest, OneWay: true}})
}
