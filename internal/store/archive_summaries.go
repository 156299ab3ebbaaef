package store

import (
	"context"
	"fmt"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// Summarised returns the origins and partitions for which a summary stands.
func (a Archives) Summarised(ctx context.Context) ([]summarysync.Key, error) {
	keys, _, err := a.summarisedQuery().Ask(ctx, a.store, record.AllPartitions(), false, struct{}{})
	return slices.Concat(keys...), err
}

// Summary returns the pieces of one, encoded, or nil if it has ended.
func (a Archives) Summary(ctx context.Context, key summarysync.Key) ([]byte, error) {
	found, _, err := a.summaryQuery().Ask(ctx, a.store, []record.Partition{key.Partition}, false, key)
	if pieces := slices.Concat(found...); err == nil && len(pieces) > 0 {
		return wire.MustMarshal(pieces), nil
	}
	return nil, err
}

// AdmitSummary verifies and saves what Summary gave, unless its records are held.
func (a Archives) AdmitSummary(ctx context.Context, encoded []byte) error {
	var pieces []*summarysync.Piece
	if wire.Unmarshal(encoded, &pieces) != nil || len(pieces) == 0 || slices.Contains(pieces, nil) {
		return fmt.Errorf("%w: a summary cannot be read", rpc.ErrRefused)
	}
	_, _, err := a.loadSummaryQuery().AskWith(ctx, a.store, []record.Partition{pieces[0].Scope.Key.Partition}, ReadOptions{Prefer: a.replica(0), mending: true}, pieces)
	return err
}

func (a Archives) summarisedQuery() Query[struct{}, []summarysync.Key] {
	return Query[struct{}, []summarysync.Key]{"summarised", func(_ context.Context, shards []Shard, _ struct{}) (keys []summarysync.Key, _ error) {
		for _, shard := range shards {
			for _, tip := range a.store.summaries.TipsOf([]record.Partition{shard.Partition}) {
				keys = append(keys, tip.Key)
			}
		}
		return keys, nil
	}}
}

func (a Archives) summaryQuery() Query[summarysync.Key, []*summarysync.Piece] {
	return Query[summarysync.Key, []*summarysync.Piece]{"summary", func(_ context.Context, _ []Shard, key summarysync.Key) ([]*summarysync.Piece, error) {
		return a.store.summaries.After(summarysync.Tip{Key: key})
	}}
}

// written is the response of a query that only writes. It stands though the picture loses rows meanwhile, as when a summary ends at once.
type written struct{}

func (a Archives) loadSummaryQuery() Query[[]*summarysync.Piece, written] {
	return Query[[]*summarysync.Piece, written]{"load-summary", func(ctx context.Context, _ []Shard, pieces []*summarysync.Piece) (written, error) {
		return written{}, a.store.verifier.RestorePieces(ctx, pieces)
	}}
}
