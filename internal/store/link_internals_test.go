package store

import (
	"time"

	"example.org/entente/internal/model/record"
)

// LinkOpen is what a store asks before it gives a partner anything, or takes anything from it.
func (s *Store) LinkOpen(partner string) error { return s.linkOpen(partner) }

// PointOf returns an origin's import point for a thing's partition, as a label.
func (s *Store) PointOf(origin, thing string) time.Time {
	at := s.Freshness.ImportPoints([]record.Partition{record.PartitionOf(thing)}).Imports[origin]
	if at == (point{}) {
		return time.Time{}
	}
	return at.Era.Label(time.Duration(at.MS) * time.Millisecond)
}
