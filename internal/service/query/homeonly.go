package query

import (
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
)

// keepHome marks as home-only the candidates' records that would give away a
// report of their own thing, and lists what the others name that it cannot vouch for.
func (r *Reader) keepHome(ctx context.Context, shard store.Shard, candidates []candidate, reply *admitReply) error {
	doubtful := map[string]candidate{}
	for _, c := range candidates {
		var citations []citing
		for n := range c.records {
			if rec := &c.records[n]; homeonly.Refers(rec) {
				if cited := homeonly.Citations(rec, c.Vouched[n]); len(cited) > 0 {
					citations = append(citations, citing{c.Places[n], cited})
				}
			}
		}
		switch reveals, err := r.mayReveal(ctx, shard, c); {
		case err != nil:
			return err
		case reveals || c.Thorough && citations != nil:
			doubtful[c.records[0].Thing] = c
		default:
			reply.Elsewhere = append(reply.Elsewhere, citations...)
		}
	}
	histories, err := shard.Histories(slices.Sorted(maps.Keys(doubtful)))
	if err != nil {
		return err
	}
	for name, c := range doubtful {
		for n, a := range homeonly.NewThing(shard.Picture.Policy(), histories[name]).Admit(c.records, c.Vouched) {
			if a.Kept {
				reply.Kept = append(reply.Kept, c.Places[n])
			} else if len(a.Elsewhere) > 0 {
				reply.Elsewhere = append(reply.Elsewhere, citing{c.Places[n], a.Elsewhere})
			}
		}
	}
	return nil
}

// mayReveal reports whether any of a candidate's records could give away a home-only report
// of its thing. It spares most a look at the thing's history.
func (r *Reader) mayReveal(ctx context.Context, shard store.Shard, c candidate) (bool, error) {
	marked := func(rec record.Record) bool { return rec.HomeOnly }
	if shareable := slices.DeleteFunc(slices.Clone(c.records), marked); len(shareable) < len(c.records) {
		return len(shareable) > 0, nil
	}
	var sources map[string]bool
	if slices.ContainsFunc(c.records, func(rec record.Record) bool { return homeonly.Refers(&rec) }) {
		sources = shard.Picture.HomeOnlySources(c.records[0].Thing)
	}
	var names []homeonly.Citation
	for i := range c.records {
		rec := &c.records[i]
		if homeonly.Refers(rec) && homeonly.MayReveal(rec, sources) {
			return true, nil
		}
		if homeonly.Retells(rec) {
			names = append(names, homeonly.TellingsOf(rec))
		}
		if homeonly.Reassures(rec, shard.Picture.Policy()) {
			names = append(names, homeonly.Citation{Withdrawals: homeonly.WithdrawalsOf(rec)})
		}
	}
	if names == nil {
		return false, nil
	}
	held, err := r.heldAtHome(ctx, shard, names)
	return len(held) > 0, err
}
