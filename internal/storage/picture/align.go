package picture

import (
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// Aligned returns when a record was made on the timeline of a fact's first input,
// or nil if that is its own.
func Aligned(order *timeline.Order, r, first *record.Record) *answer.Interval {
	if r.Teller.Network == first.Teller.Network && r.Stamp.Era == first.Stamp.Era {
		return nil
	}
	earliest, latest := order.Translate(r.Teller.Network, r.Stamp, timeline.EraKey{Network: first.Teller.Network, Era: first.Stamp.Era}).Labels()
	return &answer.Interval{Earliest: earliest, Latest: latest}
}
