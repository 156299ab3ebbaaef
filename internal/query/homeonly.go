package query

import (
	"context"
	"maps"
	"slices"

	"entente/internal/model/homeonly"
	"entente/internal/record"
	"entente/internal/store"
)

// KeepHome marks as home-only those of a source's unsaved records that would give a
// home-only report away, and returns their indexes. It asks the stores nothing
// unless some record speaks of another.
func (r *Reader) KeepHome(ctx context.Context, records []record.Record) ([]int, error) {
	things := map[string][]int{}
	for i := range records {
		if homeonly.Refers(&records[i]) {
			things[records[i].Thing] = nil
		}
	}
	if len(things) == 0 {
		return nil, nil
	}
	// A report may come in one batch with its repeat or withdrawal.
	for i := range records {
		if places, ok := things[records[i].Thing]; ok {
			things[records[i].Thing] = append(places, i)
		}
	}
	ask := keepAsk{}
	for thing, places := range things {
		run, p := make([]record.Record, len(places)), record.PartitionOf(thing)
		for n, i := range places {
			run[n] = records[i]
		}
		ask[p] = append(ask[p], placedRun{pack(run), places})
	}
	parts, _, err := keepQuery.Ask(ctx, r.store, slices.Sorted(maps.Keys(ask)), false, ask)
	if err != nil {
		return nil, err
	}
	var all keeping
	for _, part := range parts {
		all.add(part)
	}
	citing, err := r.citeHome(ctx, records, all.Elsewhere)
	if err != nil {
		return nil, err
	}
	kept := append(all.Kept, citing...)
	for _, i := range kept {
		records[i].HomeOnly = true
	}
	return kept, nil
}

// A keeping is the indexes of the records that stay at home, and of those whose own things cannot tell.
type keeping struct{ Kept, Elsewhere []int }

func (k *keeping) add(more keeping) {
	k.Kept, k.Elsewhere = append(k.Kept, more.Kept...), append(k.Elsewhere, more.Elsewhere...)
}

// A placedRun is a batch's records of one thing, and their indexes in the batch.
type placedRun struct {
	Run    packedRun
	Places []int
}

type keepAsk map[record.Partition][]placedRun

// Share keeps each store from being sent the records of all the others.
func (ask keepAsk) Share(parts []record.Partition) keepAsk { return store.ShareOf(ask, parts) }

var keepQuery = store.Query[keepAsk, keeping]{
	Name: "keep-home",
	Run: func(_ context.Context, shards []store.Shard, ask keepAsk) (all keeping, _ error) {
		for _, shard := range shards {
			some, err := keepHome(shard, ask[shard.Partition])
			if err != nil {
				return all, err
			}
			all.add(some)
		}
		return all, nil
	},
}

func keepHome(shard store.Shard, runs []placedRun) (k keeping, _ error) {
	doubtful, places := map[string][]record.Record{}, map[string][]int{}
	for _, placed := range runs {
		run, err := placed.Run.unpack()
		if err != nil {
			return k, err
		}
		name := run[0].Thing
		sources := shard.Picture.HomeOnlySources(name)
		if slices.ContainsFunc(run, func(r record.Record) bool {
			return r.HomeOnly || homeonly.Refers(&r) && (homeonly.MayReveal(&r, sources) || len(homeonly.Citations(&r)) > 0)
		}) {
			doubtful[name], places[name] = run, placed.Places
		}
	}
	histories, err := shard.Histories(slices.Sorted(maps.Keys(doubtful)))
	if err != nil {
		return k, err
	}
	for name, run := range doubtful {
		var thing homeonly.Thing
		for i := range histories[name] {
			thing.Add(&histories[name][i])
		}
		// One that is already held stays as it was saved, since being home-only is part of its id.
		held := make([]bool, len(run))
		for n := range run {
			held[n] = thing.Shares(&run[n])
		}
		for _, n := range thing.Admit(run, shard.Picture.Policy()) {
			k.Kept = append(k.Kept, places[name][n])
		}
		for n := range run {
			if !run[n].HomeOnly && !held[n] && thing.CitesElsewhere(&run[n]) {
				k.Elsewhere = append(k.Elsewhere, places[name][n])
			}
		}
	}
	return k, nil
}
