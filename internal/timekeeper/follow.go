package timekeeper

import (
	"context"

	"entente/internal/record"
)

// Follow records that an era of this network had reached ms before now, unless
// the present is known to follow that era already. A network that has lost every
// disk knows this only from a backup; without it, no new report could ever
// replace a restored one.
func (k *Keeper) Follow(ctx context.Context, old record.Era, ms int64) error {
	now, err := k.Now(ctx)
	if err != nil {
		return err
	}
	if _, related := k.Order().Floor(k.key(now.Era), now.Latest, k.key(old)); related {
		return nil
	}
	return k.publish(ctx, statement{Format: format, Era: old, Home: &homeCrossing{To: now.Era, Sent: ms, Latest: now.Latest, OneWay: true}})
}
