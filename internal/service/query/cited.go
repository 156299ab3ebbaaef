package query

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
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

// A citing is a record's index in its batch, and what it names outside its thing.
type citing struct {
	Place int
	Cited []homeonly.Citation
}

// citeHome finds those of a batch's records whose citations name a home-only report, of the batch or held. If their
// things have been asked thoroughly, it keeps them at home. It reports whether the batch needs another look.
func (r *Reader) citeHome(ctx context.Context, records []record.Record, citations []citing, admissions []Admission, thorough bool) (again bool) {
	if len(citations) == 0 {
		return false
	}
	var cited []homeonly.Citation
	for _, c := range citations {
		cited = append(cited, c.Cited...)
	}
	home, err := r.CitedAtHome(ctx, cited)
	if err != nil {
		putOff(records, citations, admissions, err)
		return false
	}
	batch := homeonly.Index{}
	batch.Add(records)
	for _, c := range citations {
		if !slices.ContainsFunc(c.Cited, func(name homeonly.Citation) bool { return home[name] || batch.Has(name) }) {
			continue
		}
		if !thorough {
			return true // it may be held as shareable already
		}
		records[c.Place].HomeOnly, admissions[c.Place].Kept, again = true, true, len(records) > 1
		batch.Add(records[c.Place : c.Place+1])
	}
	return again
}

// putOff fails some unchecked records, and those that follow one on its thing and may speak of it.
func putOff(records []record.Record, unchecked []citing, admissions []Admission, err error) {
	first := map[string]int{}
	for _, c := range slices.Backward(unchecked) {
		first[records[c.Place].Thing] = c.Place
	}
	for i := range records {
		if from, ok := first[records[i].Thing]; ok && i >= from && homeonly.NeedsCheck(&records[i]) {
			admissions[i].Err = err
		}
	}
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
