package query

import (
	"context"
	"maps"
	"slices"
	"sync"

	"entente/internal/answer"
	"entente/internal/model/homeonly"
	"entente/internal/record"
	"entente/internal/store"
)

// KeepHome marks as home-only those of a source's unsaved records that would give a
// home-only report away, and returns their indexes. It asks the stores nothing unless some record
// speaks of another, or tells a bulletin. If it fails, those that speak of another are unchecked.
func (r *Reader) KeepHome(ctx context.Context, records []record.Record, vouched homeonly.Vouched) (kept []int, _ error) {
	referring, telling := map[string][]int{}, map[string][]int{}
	for i := range records {
		if rec := &records[i]; homeonly.Refers(rec) {
			referring[rec.Thing] = nil
		} else if homeonly.Retells(rec) {
			telling[rec.Thing] = append(telling[rec.Thing], i)
		}
	}
	keep := func(places []int) {
		for _, i := range places {
			records[i].HomeOnly, kept = true, append(kept, i)
		}
	}
	if len(telling) > 0 {
		// Bulletins are too common to wait for a barrier; see SpreadTellings. A partition that does not answer cannot save them either.
		ask := keepAskOf(records, telling, vouched)
		parts, _ := r.keepQuery().Glance(ctx, r.store, ask.partitions(), ask)
		keep(joinKeeping(parts).Kept)
	}
	if len(referring) == 0 {
		return kept, nil
	}
	// A report may come in one batch with its repeat or withdrawal.
	for i := range records {
		if places, ok := referring[records[i].Thing]; ok {
			referring[records[i].Thing] = append(places, i)
		}
	}
	ask := keepAskOf(records, referring, vouched)
	parts, _, err := r.keepQuery().Ask(ctx, r.store, ask.partitions(), false, ask)
	if err != nil {
		return kept, err
	}
	all := joinKeeping(parts)
	citing, err := r.citeHome(ctx, records, all.Elsewhere)
	if err == nil {
		keep(append(all.Kept, citing...))
	}
	return kept, err
}

// SpreadTellings has every replica in reach take in the home-only bulletins among some saved
// records, so that whichever KeepHome next asks will know of them.
func (r *Reader) SpreadTellings(ctx context.Context, records []record.Record) {
	var parts []record.Partition
	for i := range records {
		if rec := &records[i]; rec.HomeOnly && rec.Extra != nil && rec.Extra.Bulletin != "" {
			parts = append(parts, record.PartitionOf(rec.Thing))
		}
	}
	state := r.store.Board.State()
	if parts == nil || state.Map(state.Home()) == nil {
		return
	}
	layout, parts := state.Map(state.Home()), distinct(parts)
	var asks sync.WaitGroup
	for n := range layout.Replicas(parts[0]) {
		asks.Go(func() {
			// One that cannot answer catches up when it is back.
			_, _, _ = pingQuery.AskAt(ctx, r.store, func(p record.Partition) string { return layout.Replicas(p)[n] }, parts, false, struct{}{})
		})
	}
	asks.Wait()
}

// A keeping is the indexes of the records that stay at home, and those records whose own things cannot tell.
type keeping struct {
	Kept      []int
	Elsewhere []citing
}

// A citing is a record's index in its batch, and what it names outside its thing.
type citing struct {
	Place int
	Cited []homeonly.Citation
}

func joinKeeping(parts []keeping) (all keeping) {
	for _, k := range parts {
		all.Kept, all.Elsewhere = append(all.Kept, k.Kept...), append(all.Elsewhere, k.Elsewhere...)
	}
	return all
}

// A placedRun is a batch's records of one thing, and their indexes in the batch.
type placedRun struct {
	Run     packedRun
	Places  []int
	Vouched []int // indexes of the run
}

type keepAsk map[record.Partition][]placedRun

func keepAskOf(records []record.Record, things map[string][]int, vouched homeonly.Vouched) keepAsk {
	ask := keepAsk{}
	for thing, places := range things {
		run, placed, p := make([]record.Record, len(places)), placedRun{Places: places}, record.PartitionOf(thing)
		for n, i := range places {
			if run[n] = records[i]; vouched.Covers(&run[n]) {
				placed.Vouched = append(placed.Vouched, n)
			}
		}
		placed.Run = pack(run)
		ask[p] = append(ask[p], placed)
	}
	return ask
}

func (ask keepAsk) partitions() []record.Partition { return slices.Sorted(maps.Keys(ask)) }

// Share keeps each store from being sent the records of all the others.
func (ask keepAsk) Share(parts []record.Partition) keepAsk { return store.ShareOf(ask, parts) }

func (r *Reader) keepQuery() store.Query[keepAsk, keeping] {
	return store.Query[keepAsk, keeping]{
		Name: "keep-home",
		Run: func(ctx context.Context, shards []store.Shard, ask keepAsk) (keeping, error) {
			parts := make([]keeping, len(shards))
			for i, shard := range shards {
				var err error
				if parts[i], err = r.keepHome(ctx, shard, ask[shard.Partition]); err != nil {
					return keeping{}, err
				}
			}
			return joinKeeping(parts), nil
		},
	}
}

// needsHistory spares most runs a look at their thing's history.
func (r *Reader) needsHistory(ctx context.Context, shard store.Shard, run []record.Record, vouched homeonly.Vouched) (bool, error) {
	var sources map[string]bool
	var tellings []homeonly.Citation
	for i := range run {
		rec := &run[i]
		if homeonly.Retells(rec) {
			tellings = append(tellings, homeonly.TellingsOf(rec))
		}
		if homeonly.Refers(rec) && sources == nil {
			sources = shard.Picture.HomeOnlySources(rec.Thing)
		}
		if rec.HomeOnly || homeonly.Refers(rec) && (homeonly.MayReveal(rec, sources) || len(vouched.Citations(rec)) > 0) {
			return true, nil
		}
		if original, ok := vouched.Original(rec); ok && !shard.Picture.Claims(answer.Key{Thing: rec.Thing, Attribute: rec.Attribute}, original) {
			return true, nil
		}
	}
	if tellings == nil {
		return false, nil
	}
	held, err := r.heldAtHome(ctx, shard, tellings)
	return len(held) > 0, err
}

func (r *Reader) keepHome(ctx context.Context, shard store.Shard, runs []placedRun) (k keeping, _ error) {
	doubtful, places := map[string][]record.Record{}, map[string][]int{}
	var vouched homeonly.Vouched
	for _, placed := range runs {
		run, err := placed.Run.unpack()
		if err != nil {
			return k, err
		}
		for _, n := range placed.Vouched {
			vouched.Add(&run[n])
		}
		if needs, err := r.needsHistory(ctx, shard, run, vouched); err != nil {
			return k, err
		} else if name := run[0].Thing; needs {
			doubtful[name], places[name] = run, placed.Places
		}
	}
	if len(doubtful) == 0 {
		return k, nil
	}
	histories, err := shard.Histories(slices.Sorted(maps.Keys(doubtful)))
	if err != nil {
		return k, err
	}
	for name, run := range doubtful {
		thing := homeonly.Thing{Vouched: vouched}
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
			if cited := thing.Elsewhere(&run[n]); !run[n].HomeOnly && !held[n] && len(cited) > 0 {
				k.Elsewhere = append(k.Elsewhere, citing{places[name][n], cited})
			}
		}
	}
	return k, nil
}
