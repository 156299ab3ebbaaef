package timekeeper

import (
	"context"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// Vouch records the crossing by which an operator bounds a gap.
func (k *Keeper) Vouch(ctx context.Context, c timeline.Crossing) error {
	return k.publish(ctx, homeStatement(c))
}

func homeStatement(c timeline.Crossing) statement {
	return statement{Format: format, Era: c.A.Era, Home: &homeCrossing{To: c.B.Era, Sent: c.Sent, Back: c.Back, Earliest: c.Earliest, Latest: c.Latest, OneWay: c.OneWay}}
}

// LastEra returns the era that this store was last in, in this life or an earlier one. It is zero if there was none.
func (k *Keeper) LastEra() record.Era {
	e, _ := k.currentEra()
	return e.ID
}
