package past

import (
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/storage/run"
	"example.org/entente/internal/store"
)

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
	return away, eachRecord(shard, shard.Frontier(), things, func(r *record.Record) {
		place, speaks := run.PlaceIn(r)
		lineage, bulletin := verdict.LineageOf(r)
		_, counts := policy.Trust(r.Teller, lineage, bulletin)
		if speaks && inside(answer.Key{}, place) || !placed[r.Thing] && (!speaks || !counts) {
			delete(away, r.Thing)
		}
	})
}
