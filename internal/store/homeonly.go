package store

import (
	"slices"
	"strconv"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

// HomeOnlyBeyond yields the partition's home-only records that lie beyond a frontier, in no
// order and perhaps more than once. It returns the frontier that the caller has then read.
func (s Shard) HomeOnlyBeyond(read frontier.Frontier, yield func(run []record.Record)) (frontier.Frontier, error) {
	return s.beyond(frontier.Home, read, func(frontier.Span) bool { return false }, yield)
}

// PrivateBeyond is HomeOnlyBeyond for the partition's private records. It may leave out things of another kind than this one, or this prefix.
func (s Shard) PrivateBeyond(read frontier.Frontier, like string, yield func(run []record.Record)) (frontier.Frontier, error) {
	return s.beyond(frontier.Private, read, func(span frontier.Span) bool { return !s.ledger.MayHaveKind(span, like) }, yield)
}

func (s Shard) beyond(lane frontier.Lane, read frontier.Frontier, skip func(frontier.Span) bool, yield func(run []record.Record)) (frontier.Frontier, error) {
	held := s.ledger.View(s.Partition, func(log frontier.Log) bool { return log.Lane == lane })
	for _, span := range slices.DeleteFunc(held.Minus(read), skip) {
		if err := s.ledger.Replay(span, func(_ frontier.Span, things logstore.Things) error {
			return things(func(run []record.Record) bool { yield(run); return true })
		}); err != nil {
			return read, err
		}
	}
	return held, nil
}

// LatelyFrom is logstore.Ledger.LatelyFrom, for a few pieces.
func (s Shard) LatelyFrom(upTo map[string]uint64, yield func(run []record.Record)) error {
	const mostPieces = 4
	return s.ledger.LatelyFrom(s.Partition, upTo, mostPieces, yield)
}

// Beside ends a stem with the first number that puts it in a thing's partition, so that a write needs no other.
func Beside(thing, stem string) string {
	p := record.PartitionOf(thing)
	for n := 0; ; n++ {
		if name := stem + strconv.Itoa(n); record.PartitionOf(name) == p {
			return name
		}
	}
}
