package store

import (
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

// Frontier returns all that the partition holds. It is the same slice until that changes.
func (s Shard) Frontier() frontier.Frontier { return s.ledger.Frontier(s.Partition) }

// Excerpts returns exactly the records of an earlier frontier, of some things or for nil of all.
func (s Shard) Excerpts(held frontier.Frontier, things []string) ([]logstore.Excerpt, error) {
	return s.ledger.Excerpts(held, things)
}

// Around is logstore.Ledger.Around.
func (s Shard) Around(some frontier.Frontier) (frontier.Frontier, error) {
	return s.ledger.Around(some)
}

// CheckpointOf returns what a store's picture of a partition rests on, but for its import points.
func CheckpointOf(s *Store, p record.Partition) (c checkpoint.Checkpoint) {
	// Summaries come first, since one is retired once its records are held.
	for origin := range s.summaries.Origins {
		if chain := s.summaries.Chain(summarysync.Key{Origin: origin, Partition: p}); chain != nil {
			spans, all := chain.StandsFor()
			c.Summarised, c.Partial = append(c.Summarised, spans...), c.Partial || !all
		}
	}
	c.Held = s.frontier(p, func(log frontier.Log) bool { return log.Lane != frontier.Private })
	c.Summarised = frontier.Of(c.Held.Lacks(c.Summarised...)).Spans()
	return c
}

// ImportsOf returns a store's own import points of one partition. It never waits.
func ImportsOf(s *Store, p record.Partition) map[string]Import {
	return s.Freshness.Glance([]record.Partition{p})
}

// BacklogOf returns how many of a partition's records an origin has offered to a store, and it has yet to hold.
func BacklogOf(s *Store, origin string, p record.Partition) int { return s.Puller.ToCome(origin, p) }

// HoldsSummaries reports whether any summary stands at a store.
func HoldsSummaries(s *Store) bool { return len(s.summaries.Tips()) > 0 }

// TakesBacklog reports whether a store has just taken some of a backlog.
func TakesBacklog(s *Store) bool { return s.activity.takesBacklog() }
