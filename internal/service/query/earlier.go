package query

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// StatesBefore returns what some facts said until their hazards began or ended, which was after a time.
// It leaves out a fact that may have said something else in between.
func (r *Reader) StatesBefore(ctx context.Context, at time.Time, keys []answer.Key, homeOnly bool) (map[answer.Key]answer.State, error) {
	when, charter, known, err := r.Past.Resolve(ctx, at, false)
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	states, bearsOn := map[answer.Key]answer.State{}, map[string][]string{}
	for _, key := range keys {
		states[key], bearsOn[key.Thing] = answer.Unreported, []string{key.Thing}
	}
	ask := listAsk{Limit: MaxLimit, Shareable: !homeOnly, Filter: picture.Filter{Shareable: !homeOnly}}
	part, _, err := askThePast(ctx, r, r.pastListQuery(), nil, charter, known, pastAsk[listAsk]{when, slices.Sorted(maps.Keys(bearsOn)), ask})
	if err != nil {
		return nil, err
	}
	if part.End != nil {
		maps.DeleteFunc(states, func(key answer.Key, _ answer.State) bool { return listOfFacts.position(0, key).compare(*part.End) > 0 })
	}
	for _, f := range part.Facts {
		states[f.Key] = f.State()
		for _, id := range f.SameAs {
			bearsOn[id] = append(bearsOn[id], f.Thing)
		}
	}
	var parts []record.Partition
	for id := range bearsOn {
		parts = append(parts, record.PartitionOf(id))
	}
	later, _, err := r.laterQuery().Ask(ctx, r.store, distinct(parts), false, pastAsk[struct{}]{When: when, Things: slices.Sorted(maps.Keys(bearsOn))})
	for _, l := range slices.Concat(later...) {
		for _, thing := range bearsOn[l.Thing] {
			key := answer.Key{Thing: thing, Attribute: l.Attribute}
			if was := states[key]; was.Hazard == l.Hazard && was.Value != l.Value {
				delete(states, key)
			}
		}
	}
	return states, err
}

// laterQuery finds what has been reported of some things since a time.
func (r *Reader) laterQuery() survey[pastAsk[struct{}], []differences.Later] {
	return newSurvey("later",
		func(ask pastAsk[struct{}], shards iter.Seq[store.Shard]) (all []differences.Later, _ error) {
			for shard := range shards {
				later, err := r.Differences.ValuesSince(shard, ask.When.At, ask.Things)
				if err != nil {
					return nil, err
				}
				all = append(all, later...)
			}
			return all, nil
		}, concat)
}
