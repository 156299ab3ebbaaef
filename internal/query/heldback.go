package query

import (
	"context"
	"maps"
	"slices"

	"entente/internal/model/homeonly"
	"entente/internal/record"
	"entente/internal/store"
)

// HeldBack returns the home-only repeats and withdrawals of one partition that would cross if they were sent now, unmarked.
// An earlier release kept such reports at home on suspicion. Nothing tells them from those that their senders marked.
func (r *Reader) HeldBack(ctx context.Context, p record.Partition) ([]record.Record, error) {
	replies, _, err := heldBackQuery.Ask(ctx, r.store, []record.Partition{p}, false, struct{}{})
	if err != nil {
		return nil, err
	}
	var cited []homeonly.Citation
	for _, h := range replies[0] {
		cited = append(cited, h.Elsewhere...)
	}
	home, err := r.CitedAtHome(ctx, cited)
	if err != nil {
		return nil, err
	}
	var all []record.Record
	for _, h := range replies[0] {
		one, err := h.Record.unpack()
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(h.Elsewhere, func(c homeonly.Citation) bool { return home[c] }) {
			all = append(all, one...)
		}
	}
	return all, nil
}

// A heldRecord is one that its own thing gives no cause to keep at home.
type heldRecord struct {
	Record    packedRun
	Elsewhere []homeonly.Citation
}

func mayBeHeldBack(r record.Record) bool {
	return r.HomeOnly && (r.Extra == nil || r.Extra.Ruling == "") && (r.Value.Kind == record.Withdrawn || r.Extra != nil && r.Extra.Repeats != "")
}

var heldBackQuery = store.Query[struct{}, []heldRecord]{
	Name: "held-back",
	Run: func(_ context.Context, shards []store.Shard, _ struct{}) (all []heldRecord, _ error) {
		things, shard := map[string]bool{}, shards[0]
		if _, err := shard.HomeOnlyBeyond(nil, func(run []record.Record) {
			if slices.ContainsFunc(run, mayBeHeldBack) {
				things[run[0].Thing] = true
			}
		}); err != nil {
			return nil, err
		}
		names := slices.Sorted(maps.Keys(things))
		histories, err := shard.Histories(names)
		for _, name := range names {
			all = append(all, heldBackOf(shard, histories[name])...)
		}
		return all, err
	},
}

// heldBackOf admits a thing's home-only repeats and withdrawals again, unmarked, after all its other records.
func heldBackOf(shard store.Shard, history []record.Record) (all []heldRecord) {
	var held, unmarked, others []record.Record
	shared := map[record.ID]bool{}
	for _, r := range history {
		if !mayBeHeldBack(r) {
			others, shared[r.ID()] = append(others, r), !r.HomeOnly
			continue
		}
		held = append(held, r)
		r.HomeOnly = false
		unmarked = append(unmarked, r)
	}
	for i, a := range homeonly.NewThing(shard.Picture.Policy(), others).Admit(unmarked, make([]bool, len(unmarked))) {
		if !a.Kept && !shared[unmarked[i].ID()] {
			all = append(all, heldRecord{pack(held[i : i+1]), a.Elsewhere})
		}
	}
	return all
}
