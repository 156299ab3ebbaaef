package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// HeldBack returns the home-only repeats and withdrawals of one partition that would cross if they were sent now, unmarked,
// and the reports that would but for the id of one that has been released.
//
// From the era since on, it lists only what a store has noted that it kept. Before that era, an earlier release may
// have kept reports on suspicion, and nothing tells them from those that their senders marked.
//
// With onlyAfterLoss, it lists only what is held because its original may have been lost.
func (s *Service) HeldBack(ctx context.Context, p record.Partition, since record.Era, onlyAfterLoss bool) ([]record.Record, error) {
	replies, _, err := heldBackQuery.Ask(ctx, s.store, []record.Partition{p}, false, since)
	if err != nil {
		return nil, err
	}
	replies[0] = slices.DeleteFunc(replies[0], func(h heldRecord) bool { return onlyAfterLoss && !h.Awaits })
	var cited []homeonly.Citation
	for _, h := range replies[0] {
		cited = append(cited, h.Elsewhere...)
	}
	home, err := s.CitedAtHome(ctx, cited)
	if err != nil {
		return nil, err
	}
	released := map[homeonly.Citation]bool{}
	if slices.ContainsFunc(cited, func(c homeonly.Citation) bool { return home[c] && c.ID != record.ID{} }) {
		ids, _, err := releasedQuery.Ask(ctx, s.store, nil, false, struct{}{})
		if err != nil {
			return nil, err
		}
		for _, id := range slices.Concat(ids...) {
			released[homeonly.Citation{ID: id}] = true
		}
	}
	var all []record.Record
	for _, h := range replies[0] {
		one, err := h.Record.Unpack()
		if err != nil {
			return nil, err
		}
		secret := slices.ContainsFunc(h.Elsewhere, func(c homeonly.Citation) bool { return home[c] && !released[c] })
		if !secret && (slices.ContainsFunc(one, mayBeHeldBack) || slices.ContainsFunc(h.Elsewhere, func(c homeonly.Citation) bool { return released[c] })) {
			all = append(all, one...)
		}
	}
	return all, nil
}

// A heldRecord is one that its own thing gives no cause to keep at home.
type heldRecord struct {
	Record    record.Packed
	Elsewhere []homeonly.Citation
	Awaits    bool `cbor:",omitempty"` // see lost.go
}

func mayBeHeldBack(r record.Record) bool {
	return r.HomeOnly && (r.Extra == nil || r.Extra.Ruling == "") && (r.Value.Kind == record.Withdrawn || r.Extra != nil && r.Extra.Repeats != "")
}

// mayFollowHeldBack reports whether a first-hand report may have been kept at home for an id that it mentions.
func mayFollowHeldBack(r record.Record) bool {
	return r.HomeOnly && !mayBeHeldBack(r) && (r.Extra == nil || r.Extra.Ruling == "") &&
		slices.ContainsFunc(homeonly.Citations(&r, true), func(c homeonly.Citation) bool { return c.ID != record.ID{} })
}

// eachHeldThing visits the history of each thing that has a report which may have been held back.
func eachHeldThing(shard store.Shard, visit func([]record.Record)) error {
	things := map[string]bool{}
	if _, err := shard.HomeOnlyBeyond(nil, func(run []record.Record) {
		if slices.ContainsFunc(run, mayBeHeldBack) || slices.ContainsFunc(run, mayFollowHeldBack) {
			things[run[0].Thing] = true
		}
	}); err != nil {
		return err
	}
	names := slices.Sorted(maps.Keys(things))
	histories, err := shard.Histories(names)
	for _, name := range names {
		if history := histories[name]; len(history) > 0 {
			visit(history)
		}
	}
	return err
}

var heldBackQuery = store.Query[record.Era, []heldRecord]{
	Name: "held-back",
	Run: func(_ context.Context, shards []store.Shard, since record.Era) (all []heldRecord, unread error) {
		err := eachHeldThing(shards[0], func(history []record.Record) {
			notes, err := shards[0].History(keepingsOf(history[0].Thing))
			unread = cmp.Or(unread, err)
			kept := keptBy(notes)
			for _, which := range []func(record.Record) bool{mayBeHeldBack, mayFollowHeldBack} {
				all = append(all, heldBackOf(shards[0], history, kept, func(r record.Record) bool {
					return which(r) && (r.Stamp.Era < since || kept.has(&r))
				})...)
			}
		})
		return all, cmp.Or(err, unread)
	},
}

// releasedQuery returns the ids that released reports had at home.
var releasedQuery = store.Query[struct{}, []record.ID]{
	Name: "released",
	Run: func(_ context.Context, shards []store.Shard, _ struct{}) (ids []record.ID, _ error) {
		for _, shard := range shards {
			if err := eachHeldThing(shard, func(history []record.Record) {
				shared := map[record.ID]bool{}
				for _, r := range history {
					shared[r.ID()] = !r.HomeOnly
				}
				for _, r := range history {
					if r.HomeOnly && shared[r.ShareableID()] {
						ids = append(ids, r.ID())
					}
				}
			}); err != nil {
				return nil, err
			}
		}
		return ids, nil
	},
}

// heldBackOf admits some of a thing's home-only reports again, unmarked, after all its other records.
func heldBackOf(shard store.Shard, history []record.Record, awaits keptIDs, which func(record.Record) bool) (all []heldRecord) {
	var held, unmarked, others []record.Record
	shared := map[record.ID]bool{}
	for _, r := range history {
		if !which(r) {
			others, shared[r.ID()] = append(others, r), !r.HomeOnly
			continue
		}
		held, unmarked = append(held, r), append(unmarked, r.Shareable())
	}
	for i, a := range homeonly.NewThing(shard.Picture.Policy(), others).Admit(unmarked, make([]bool, len(unmarked))) {
		if !a.Kept && !shared[unmarked[i].ID()] {
			all = append(all, heldRecord{record.Pack(held[i : i+1]), a.Elsewhere, awaits[held[i].ID().String()]})
		}
	}
	return all
}
