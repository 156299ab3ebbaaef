package store

import (
	"example.org/entente/internal/federation/recall"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

// RecallerOf returns a store's.
func RecallerOf(s *Store) *recall.Recaller { return s.recaller }

// Recallable is logstore.Marks.Recallable.
func (s Shard) Recallable(wanted map[string][]record.ID) ([]logstore.Placed, error) {
	return s.ledger.Marks(s.Partition).Recallable(wanted)
}

// TwinsBetween returns the twins that a later frontier has, and an earlier one lacks.
func (s Shard) TwinsBetween(earlier, later frontier.Frontier) (twins []record.Record, _ error) {
	for _, span := range later.Marked(frontier.Home).Minus(earlier.Marked(frontier.Home)) {
		some, err := s.ledger.Marks(s.Partition).Twins(span)
		if twins = append(twins, some...); err != nil {
			return nil, err
		}
	}
	return twins, nil
}

// SinceHold is picture.Partition.SinceHold. A recalled record is never to come.
func (s Shard) SinceHold(records frontier.Frontier) []frontier.Span {
	return s.Picture.SinceHold(records.Without(s.ledger.Recalled(s.Partition)))
}
