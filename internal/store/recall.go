package store

import (
	"context"

	"example.org/entente/internal/federation/recall"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

// RecallerOf returns a store's.
func RecallerOf(s *Store) *recall.Recaller { return s.recaller }

// AskFirst is AskEach of each partition's first working replica, so that as a rule one store decides for it.
func (q Query[Req, Resp]) AskFirst(ctx context.Context, s *Store, parts []record.Partition, req Req) (responses []Resp, _ error) {
	first := func(p record.Partition) string { return s.peers.First(s.layout().Now.Replicas(p)) }
	replies, _, err := q.gather(ctx, s, first, queryRequest[Req]{Partitions: parts, Request: req})
	for _, reply := range replies {
		responses = append(responses, reply.Response)
	}
	return responses, err
}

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
