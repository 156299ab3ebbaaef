package ingest

import (
	"context"
	"sync"
	"time"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// findExposed recalls the shareable records that give some saved home-only reports away, and marks the reports for which one remains.
// It fails no row, and leaves to WatchExposures what it cannot do in time.
func (s *Service) findExposed(ctx context.Context, saved rows) {
	const patience, toRecall = time.Second, 3 * time.Second
	secrets := saved.where(func(row *Row) bool { return row.HomeOnly && !row.Awaits })
	if secrets == nil {
		return
	}
	names := map[homeonly.Citation]bool{}
	for _, row := range secrets {
		names[homeonly.NameOf(&row.Record)] = true
	}
	looking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var notes []earlyNote
	var looks sync.WaitGroup
	looks.Go(func() { notes, _ = s.notesAbout(looking, names) })
	betrayed, _, _ := s.exposedQuery().ask(looking, s.store, secrets.where(func(row *Row) bool { return row.Value.Kind != record.Withdrawn }), false)
	if looks.Wait(); len(notes)+len(betrayed) == 0 {
		return
	}
	ctx, cancel = context.WithTimeout(ctx, toRecall)
	defer cancel()
	var late []record.Record
	for row := range betrayed {
		note := newEarlyNote(row.Thing, homeonly.NameOf(&row.Record))
		notes, late = append(notes, note), append(late, note.record(row.Teller))
	}
	looks.Go(func() { s.store.Save(ctx, late) })
	outcomes, _ := s.recall(ctx, notes)
	looks.Wait()
	exposed := map[homeonly.Citation]bool{}
	for _, note := range notes {
		found, known := outcomes[note.Thing]
		exposed[note.original()] = exposed[note.original()] || found.Exposed || !known
	}
	for _, row := range secrets {
		row.Exposed = exposed[homeonly.NameOf(&row.Record)]
	}
}

// exposedQuery finds the rows of which their own facts tell. An earlier try has no note, nor has a repeat that release 0.4.0 saved.
func (s *Service) exposedQuery() rowQuery[bool] {
	return newRowQuery("exposed", s.home, func(_ context.Context, shard store.Shard, rows []*writes.Row, _ bool) (map[int]bool, error) {
		return indexesWhere(rows, shard.Picture.Betrayed), nil
	})
}
