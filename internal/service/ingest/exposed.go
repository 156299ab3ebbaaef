package ingest

import (
	"context"
	"time"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// findExposed marks those saved home-only reports that other networks get all the same, by a repeat or a try that came
// first. Nothing can call that back, so it only informs their sender, and leaves out any that it cannot check in time.
func (s *Service) findExposed(ctx context.Context, saved rows) {
	const patience = time.Second
	secrets := saved.where(func(row *Row) bool { return row.HomeOnly && row.Value.Kind != record.Withdrawn })
	if secrets == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	exposed, _, _ := s.exposedQuery().ask(ctx, s.store, secrets, false)
	for row := range exposed {
		row.Exposed = true
	}
}

func (s *Service) exposedQuery() rowQuery[bool] {
	return newRowQuery("exposed", s.home, func(_ context.Context, shard store.Shard, rows []*writes.Row, _ bool) (map[int]bool, error) {
		return indexesWhere(rows, shard.Picture.Betrayed), nil
	})
}
