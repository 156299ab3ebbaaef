package differences

import (
	"context"

	"example.org/entente/internal/base/sorted"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/storage/run"
	"example.org/entente/internal/store"
)

// Away returns those of some things, which are in order, that no replica can have shown in a filter's area since a time, or for the zero time ever.
// A thing that is linked or has a twin may have had another's place, so it is never among them.
func (s *Service) Away(ctx context.Context, shard store.Shard, things []string, since past.Time, f picture.Filter, stale bool) (map[string]bool, error) {
	grouped, err := s.past.Grouped(ctx, shard, stale)
	if things = sorted.Minus(things, grouped); err != nil || len(things) == 0 {
		return nil, err
	}
	var then []Change
	if last, err := checkpoints.Find(shard, since); err == nil && len(last.Held) > 0 && len(last.Held.Minus(shard.Frontier())) == 0 {
		if then, err = s.factsAt(shard, last.Held, things); err != nil {
			return nil, err
		}
	}
	return awaySince(shard, things, then, f)
}

// awaySince returns those of some things, which are in order, that no replica can have shown in a filter's area since
// they had some facts. A thing's place is that of one of its records, or else it has none, and is in every area.
func awaySince(shard store.Shard, things []string, then []Change, f picture.Filter) (map[string]bool, error) {
	inside, policy := picture.Filter{Box: f.Box, Area: f.Area}.OfNames(), shard.Picture.Policy()
	away, placed := map[string]bool{}, map[string]bool{}
	for _, thing := range things {
		away[thing] = true
	}
	for i := range then {
		if c := &then[i]; inside(c.Key, c.Place) {
			delete(away, c.Key.Thing)
		} else {
			placed[c.Key.Thing] = true
		}
	}
	return away, checkpoints.EachRecord(shard, shard.Frontier(), things, func(r *record.Record) {
		place, speaks := run.PlaceIn(r)
		lineage, bulletin := verdict.LineageOf(r)
		_, counts := policy.Trust(r.Teller, lineage, bulletin)
		if speaks && inside(answer.Key{}, place) || !placed[r.Thing] && (!speaks || !counts) {
			delete(away, r.Thing)
		}
	})
}
