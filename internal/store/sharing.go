package store

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/federation/divide"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

func newDivider(s *Store) *divide.Worker {
	return &divide.Worker{
		Context: s.ctx, Identity: s.Identity, Board: s.Board, Keeper: s.Keeper, Catalog: s.catalog, Copier: s.copier, Alarms: s.Alarms, Publish: s.publishOwn,
		Led: func() (parts []record.Partition) {
			for _, shard := range s.LedShards() {
				parts = append(parts, shard.Partition)
			}
			return parts
		},
		Imported: func(ctx context.Context, origin string, at point) bool {
			_, imports, err := readyQuery.Sweep(ctx, s, struct{}{})
			reached, unread := pointOf(imports[origin])
			return err == nil && unread == nil && s.standing.Line(origin).Covers(reached, at)
		},
	}
}

type copyRequest struct {
	Reader string
	Holds  []frontier.Span // of home's logs
}

// CopyFor returns once a reader that holds some spans could get all else that it is owed from logs that it may have.
func (a Archives) CopyFor(ctx context.Context, reader string, holds []frontier.Span) error {
	for {
		done, _, err := a.copyQuery().AskWith(ctx, a.store, nil, ReadOptions{Prefer: a.replica(0)}, copyRequest{reader, holds})
		if err != nil || !slices.Contains(done, false) {
			return err
		}
		host.Sleep(ctx, 100*time.Millisecond)
	}
}

// copyQuery works for a second or so, and reports whether it has finished.
func (a Archives) copyQuery() Query[copyRequest, bool] {
	return Query[copyRequest, bool]{"copy", func(ctx context.Context, shards []Shard, req copyRequest) (bool, error) {
		holds, deadline := inventory.Held{}, time.Now().Add(time.Second)
		holds.Add(req.Holds...)
		for _, shard := range shards {
			wanted := func() []frontier.Span { return a.store.copier.Wanted(shard.Partition, req.Reader, holds) }
			if len(wanted()) == 0 {
				continue
			}
			if done, err := a.store.copier.Copy(ctx, shard.Partition, wanted, deadline); err != nil || !done || time.Now().After(deadline) {
				return false, err
			}
		}
		return true, nil
	}}
}
