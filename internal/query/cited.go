package query

import (
	"context"
	"maps"
	"slices"

	"entente/internal/model/homeonly"
	"entente/internal/record"
	"entente/internal/store"
)

// citeHome returns those of some of a batch's records that cite a home-only report on any thing.
// A citation does not name the thing, so every partition's home-only records are read.
func (r *Reader) citeHome(ctx context.Context, records []record.Record, some []int) ([]int, error) {
	if len(some) == 0 {
		return nil, nil
	}
	cited := homeonly.Cited{}
	for _, i := range some {
		for _, ref := range homeonly.Citations(&records[i]) {
			cited[ref] = false
		}
	}
	cited.Find(records)
	found, _, err := citedQuery.Ask(ctx, r.store, eachPartition(nil), false, slices.Collect(maps.Keys(cited)))
	for _, ref := range slices.Concat(found...) {
		cited[ref] = true
	}
	return slices.DeleteFunc(some, func(i int) bool {
		return !slices.ContainsFunc(homeonly.Citations(&records[i]), func(ref homeonly.Citation) bool { return cited[ref] })
	}), err
}

var citedQuery = store.Query[[]homeonly.Citation, []homeonly.Citation]{
	Name: "cited-home",
	Run: func(_ context.Context, shards []store.Shard, refs []homeonly.Citation) ([]homeonly.Citation, error) {
		cited := homeonly.Cited{}
		for _, ref := range refs {
			cited[ref] = false
		}
		for _, shard := range shards {
			if err := shard.EachHomeOnly(func(run []record.Record) bool { cited.Find(run); return true }); err != nil {
				return nil, err
			}
		}
		maps.DeleteFunc(cited, func(_ homeonly.Citation, home bool) bool { return !home })
		return slices.Collect(maps.Keys(cited)), nil
	},
}
