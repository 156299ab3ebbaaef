package store

import (
	"example.org/entente/internal/federation/freshness"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

func newMeter(s *Store) *freshness.Meter {
	return &freshness.Meter{
		Summaries: s.summaries, ImportPoint: s.importPoint, Order: s.Keeper.Order,
		Partners: func() []string { return s.Board.State().Partners() }, Link: s.Routes.Link, Relayed: s.catalog.IsRelayed,
		Partial: func(partner string) []string { return s.Board.State().Sharing().PartialShown(partner, s.home) },
		ImportPoints: func(parts []record.Partition) freshness.Reach {
			r := freshness.Reach{Imports: map[string]point{}}
			s.standing.SharedCourses(s.Board.State().Others(), parts, r.SetCourse)
			return r
		},
	}
}

// importPoint returns what the standing knows of one partition of an origin.
func (s *Store) importPoint(key summarysync.Key) summarysync.Standing {
	at, losses := s.standing.ImportPoint(key.Origin, key.Partition)
	return summarysync.Standing{Losses: losses, Imported: at}
}

func (s *Store) look(key summarysync.Key) watermark.Picture {
	reached, _ := s.summaries.Look(key, s.importPoint(key))
	return reached
}
