package query

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/model/record"
)

// Betrayed returns the places of those saved home-only reports that other networks get all the same, by a repeat or a try that
// came first. Nothing can call that back, so it only informs their sender, and leaves out any that it cannot check in time.
func (r *Reader) Betrayed(ctx context.Context, records []record.Record, failures []error) []int {
	const patience = time.Second
	places := map[record.Partition][]int{}
	for i := range records {
		if rec := &records[i]; rec.HomeOnly && rec.Value.Kind != record.Withdrawn && failures[i] == nil {
			p := record.PartitionOf(rec.Thing)
			places[p] = append(places[p], i)
		}
	}
	if len(places) == 0 {
		return nil
	}
	ask := admitAsk{}
	for p, some := range places {
		ask[p] = []placedRun{{Run: pack(pick(records, some)), Places: some}}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	replies, _ := betrayedQuery.AskEach(ctx, r.store, slices.Collect(maps.Keys(ask)), ask)
	return slices.Concat(replies...)
}

var betrayedQuery = store.Query[admitAsk, []int]{
	Name: "betrayed",
	Run: func(_ context.Context, shards []store.Shard, ask admitAsk) (places []int, _ error) {
		for _, shard := range shards {
			for _, placed := range ask[shard.Partition] {
				records, err := placed.Run.unpack()
				if err != nil {
					return nil, err
				}
				for n := range records {
					if shard.Picture.Betrayed(&records[n]) {
						places = append(places, placed.Places[n])
					}
				}
			}
		}
		return places, nil
	},
}
