package frontier

import (
	"example.org/entente/internal/model/record"
)

// Overlaps reports whether two spans share a position.
func (s Span) Overlaps(t Span) bool { return s.Log == t.Log && s.Range.Within(t.Range).Len() > 0 }

// Partitions returns those of some spans, in order and once each.
func Partitions(spans []Span) []record.Partition {
	var present record.PartitionSet
	for _, s := range spans {
		present[s.Log.Partition] = true
	}
	return record.PartitionsWhere(func(p record.Partition) bool { return present[p] })
}
