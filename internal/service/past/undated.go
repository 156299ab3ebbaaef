package past

import (
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store"
)

// undated returns those records of a When's Undated that may have come by then, about some things or for nil about all.
func (s *Service) undated(shard store.Shard, w When, f checkpoints.Found, things []string) ([]logstore.Excerpt, error) {
	maybe, err := undatedIn(shard, w, f)
	if err != nil {
		return nil, err
	}
	return s.unlessSavedAfter(shard, maybe, things, w.At)
}

// undatedIn returns the ranges that those lie in.
func undatedIn(shard store.Shard, w When, f checkpoints.Found) (frontier.Frontier, error) {
	maybe := frontier.Of(f.Maybe).Only(func(log frontier.Log) bool { return slices.Contains(w.Undated, log.Origin) })
	switch {
	case w.NotedBy == Time{} || len(maybe) == 0:
		return maybe, nil
	case f.At == w.At:
		return nil, nil
	}
	noted, err := checkpoints.Find(shard, w.NotedBy)
	return frontier.Of(maybe.Minus(frontier.Of(maybe.Minus(noted.Held)))), err
}

// UndatedThings returns, in order, the things of all of those.
func (s *Service) UndatedThings(shard store.Shard, w When, f checkpoints.Found) ([]string, error) {
	excerpts, err := s.undated(shard, w, f, nil)
	if err != nil {
		return nil, err
	}
	return checkpoints.ThingsOf(excerpts)
}
