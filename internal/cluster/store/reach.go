package store

import (
	"example.org/entente/internal/federation/freshness"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/watermark"
)

func newMeter(s *Store) *freshness.Meter {
	return &freshness.Meter{
		Summaries: s.summaries, ImportPoint: s.importPoint, ImportPoints: s.importPoints, Order: s.Keeper.Order,
		Partners: func() []string { return s.Board.State().Partners() }, Link: s.Routes.Link, Relayed: s.catalog.IsRelayed,
	}
}

// importPoint returns what the standing knows of one partition of an origin.
func (s *Store) importPoint(key summarysync.Key) summarysync.Standing {
	s.standing.mu.Lock()
	defer s.standing.mu.Unlock()
	st := summarysync.Standing{Losses: s.standing.losses[key.Partition]}
	if all := s.standing.Imports[key.Origin]; all != nil {
		st.Imported = all[key.Partition]
	}
	return st
}

func (s *Store) look(key summarysync.Key) watermark.Picture {
	reached, _ := s.summaries.Look(key, s.importPoint(key))
	return reached
}
