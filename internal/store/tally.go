package store

import (
	"entente/internal/picture"
	"entente/internal/record"
)

// Totals returns the number of distinct shareable observations from each network,
// the digest of their distinct stamped copies, and the totals of the verdicts on
// exactly those observations.
func (s Shard) Totals() (counts map[string]int64, sum record.Sum, verdicts picture.Totals) {
	s.ledger.Still(s.Partition, s.Picture.Settle, func() {
		counts, sum = s.ledger.Tally(s.Partition)
		s.Picture.Read(func(v picture.View) { verdicts = v.Totals() })
	})
	return counts, sum, verdicts
}
