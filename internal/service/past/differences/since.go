package differences

import (
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// ThingsSince returns, in order, the things of the records that a partition may have got after a time. It reports false if any thing may have changed.
func ThingsSince(s *store.Store, shard store.Shard, t past.Time) (things []string, known bool) {
	return ThingsAmong(s, shard, t, nil)
}

// ThingsAmong is ThingsSince for some things, which are in order, or for nil all.
func ThingsAmong(s *store.Store, shard store.Shard, t past.Time, among []string) (things []string, known bool) {
	now := store.CheckpointOf(s, shard.Partition)
	then, err := checkpoints.Find(shard, t)
	if err != nil || len(then.Held) == 0 || then.Partial || now.Partial || len(then.Summarised)+len(now.Summarised) > 0 {
		return nil, false
	}
	things, err = checkpoints.ThingsIn(shard, frontier.Of(now.Held.Minus(then.Held)), among)
	return things, err == nil
}

// AddHazards gives picture.SomeHazard to each fact of some things, or for nil of all, that has ever had a record of a hazard,
// unless its state has a hazard already. It reads the logs, since a picture drops a claim once its source has replaced it.
func AddHazards(states map[answer.Key]answer.State, shard store.Shard, things []string) error {
	policy := shard.Picture.Policy()
	return checkpoints.EachRecord(shard, shard.Frontier(), things, func(r *record.Record) {
		if picture.EverHazard(policy, r.Thing, r.Attribute, r.Value) && !states[answer.Key{Thing: r.Thing, Attribute: r.Attribute}].Hazard {
			states[answer.Key{Thing: strings.Clone(r.Thing), Attribute: strings.Clone(r.Attribute)}] = picture.SomeHazard
		}
	})
}

// A Later is a value that a fact's reports have given since some time.
type Later struct {
	answer.Key
	Value  record.Value
	Hazard bool
}

// ValuesSince returns those of the reports on some things that the picture of a time leaves out.
func (s *Service) ValuesSince(shard store.Shard, t past.Time, things []string) ([]Later, error) {
	then, err := s.past.Find(shard, t)
	if err != nil {
		return nil, err
	}
	values, policy := map[Later]bool{}, shard.Picture.Policy()
	err = checkpoints.EachRecord(shard, frontier.Of(shard.Frontier().Minus(checkpoints.RestsOn(then.Checkpoint))), things, func(r *record.Record) {
		rule := policy.Rule(r.Thing, r.Attribute)
		l := Later{answer.Key{Thing: strings.Clone(r.Thing), Attribute: strings.Clone(r.Attribute)}, rule.Read(r.Value).Value, rule.Sense(r.Value) == treaty.Hazard}
		l.Value.Text = strings.Clone(l.Value.Text)
		values[l] = true
	})
	return slices.Collect(maps.Keys(values)), err
}
