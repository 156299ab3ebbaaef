package query

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"entente/internal/frontier"
	"entente/internal/model/homeonly"
	"entente/internal/record"
	"entente/internal/store"
)

// A homeIndex names the home-only records of one partition. It is made on first use, and then kept up.
type homeIndex struct {
	turn  *semaphore.Weighted
	read  frontier.Frontier
	names homeonly.Index
}

// heldAtHome returns those of some citations that name a home-only report of a shard.
func (r *Reader) heldAtHome(ctx context.Context, shard store.Shard, cited []homeonly.Citation) (held []homeonly.Citation, err error) {
	x := &r.homeIndexes[shard.Partition]
	if err := x.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer x.turn.Release(1)
	x.read, err = shard.HomeOnlyBeyond(x.read, x.names.Add)
	for i := 0; i < len(cited) && len(x.names) > 0; i++ {
		if x.names.Has(cited[i]) {
			held = append(held, cited[i])
		}
	}
	return held, err
}

// CitedAtHome returns those of some citations that name a home-only report. A citation
// does not name the thing, so every partition is asked.
func (r *Reader) CitedAtHome(ctx context.Context, cited []homeonly.Citation) (map[homeonly.Citation]bool, error) {
	if len(cited) == 0 {
		return nil, nil
	}
	home := map[homeonly.Citation]bool{}
	for _, c := range cited {
		home[c] = false
	}
	found, _, err := r.citedQuery().Ask(ctx, r.store, nil, false, slices.Collect(maps.Keys(home)))
	clear(home)
	for _, c := range slices.Concat(found...) {
		home[c] = true
	}
	return home, err
}

// citeHome returns those of a batch's records whose citations name a home-only report, of the batch or held.
func (r *Reader) citeHome(ctx context.Context, records []record.Record, citing []citing) (kept []int, _ error) {
	if len(citing) == 0 {
		return nil, nil
	}
	var cited []homeonly.Citation
	for _, c := range citing {
		cited = append(cited, c.Cited...)
	}
	home, err := r.CitedAtHome(ctx, cited)
	batch := homeonly.Index{}
	batch.Add(records)
	for _, c := range citing {
		if slices.ContainsFunc(c.Cited, func(name homeonly.Citation) bool { return home[name] || batch.Has(name) }) {
			kept = append(kept, c.Place)
		}
	}
	return kept, err
}

func (r *Reader) citedQuery() store.Query[[]homeonly.Citation, []homeonly.Citation] {
	return store.Query[[]homeonly.Citation, []homeonly.Citation]{
		Name: "cited-home",
		Run: func(ctx context.Context, shards []store.Shard, cited []homeonly.Citation) (found []homeonly.Citation, _ error) {
			for _, shard := range shards {
				held, err := r.heldAtHome(ctx, shard, cited)
				if err != nil {
					return nil, err
				}
				found = append(found, held...)
			}
			return found, nil
		},
	}
}
