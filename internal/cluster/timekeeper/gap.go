package timekeeper

import (
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

func homeStatement(c timeline.Crossing) statement {
	return statement{Format: format, Era: c.A.Era, Home: &homeCrossing{To: c.B.Era, Sent: c.Sent, Back: c.Back, Earliest: c.Earliest, Latest: c.Latest, OneWay: c.OneWay}}
}

// LastEra returns the era that this store was last in, in this life or an earlier one. It is zero if there was none.
func (k *Keeper) LastEra() record.Era {
	e, _ := k.currentEra()
	return e.ID
}
