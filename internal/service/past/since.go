package past

import (
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// ThingsSince returns, in order, the things of the records that a partition may have got after a time. It reports false if any thing may have changed.
func ThingsSince(s *store.Store, shard store.Shard, t Time) (things []string, known bool) {
	now := store.CheckpointOf(s, shard.Partition)
	then, err := find(shard, t)
	if err != nil || len(then.Held) == 0 || then.Partial || now.Partial || len(then.Summarised)+len(now.Summarised) > 0 {
		return nil, false
	}
	things, err = thingsIn(shard, frontier.Of(now.Held.Minus(then.Held)), nil)
	return things, err == nil
}

// AddHazards gives picture.SomeHazard to each fact of some things, or for nil of all, that has ever had a record of a hazard,
// unless its state has a hazard already. It reads the logs, since a picture drops a claim once its source has replaced it.
func AddHazards(states map[answer.Key]answer.State, shard store.Shard, things []string) error {
	policy := shard.Picture.Policy()
	return eachRecord(shard, things, func(r *record.Record) {
		if picture.EverHazard(policy, r.Thing, r.Attribute, r.Value) && !states[answer.Key{Thing: r.Thing, Attribute: r.Attribute}].Hazard {
			states[answer.Key{Thing: strings.Clone(r.Thing), Attribute: strings.Clone(r.Attribute)}] = picture.SomeHazard
		}
	})
}

// eachRecord visits every report that a shard holds of some things, or for nil of all.
func eachRecord(shard store.Shard, things []string, visit func(*record.Record)) error {
	excerpts, err := shard.Excerpts(shard.Frontier().Only(func(log frontier.Log) bool { return log.Lane != frontier.Private }), things)
	for i := 0; i < len(excerpts) && err == nil; i++ {
		err = excerpts[i].Things(func(run []record.Record) bool {
			for k := range run {
				visit(&run[k])
			}
			return true
		})
	}
	return err
}
