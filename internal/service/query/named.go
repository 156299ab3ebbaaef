package query

import (
	"context"
	"errors"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/linking"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// fetchFacts is the fetch of a plain list. That needs every partition. If that cannot be had, the rows of
// a list that names its ids are made from their groups, which need only the partitions that they lead to.
func fetchFacts(ctx context.Context, r *Reader, parts []record.Partition, stale bool, ask listAsk) (listPart, answer.Freshness, error) {
	part, fresh, err := listQuery.ask(ctx, r, parts, stale, ask)
	if !errors.Is(err, rpc.ErrUnavailable) || stale {
		return part, fresh, err
	}
	ids := []string{ask.Filter.Key.Thing}
	if ids[0] == "" {
		ids = append(picture.Items(ask.Filter.Thing), ask.Filter.Thing)
	}
	if ids = slices.DeleteFunc(ids, func(id string) bool { return id == "" || !slices.Contains(parts, record.PartitionOf(id)) }); len(ids) > 0 {
		if part, fresh, missed := r.listGroups(ctx, ids, ask); missed == nil {
			return part, fresh, nil
		}
	}
	return part, fresh, err
}

func (r *Reader) listGroups(ctx context.Context, ids []string, ask listAsk) (part listPart, _ answer.Freshness, _ error) {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	_, fresh, err := pingQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(ids[0])}, false, struct{}{})
	if err != nil {
		return part, fresh, err
	}
	policy, parts := r.store.Policy(), []listPart{}
	fresh.PolicyVersion = policy.Version
	for _, id := range ids { // one at a time, since any may be heavy
		g := &linking.Gathering{Members: r.Links.NewMembers(policy, 0), Fresh: fresh}
		if err := r.Links.Gather(ctx, g, id); err != nil {
			return part, fresh, err
		}
		rows, err := g.Rows(id)
		if fresh = g.Fresh; err != nil {
			return part, fresh, err
		} else if fresh.Unconfirmed {
			rows.Unconfirm()
		}
		if parts = append(parts, ask.scan(slices.Values([]store.Shard{{Picture: rows}}), listAsk.rows)); rows.Err() != nil {
			return part, fresh, rows.Err()
		}
	}
	part = ask.join(parts)
	for i := range part.Facts {
		part.Facts[i].Qualify(fresh.Caveats())
	}
	return part, fresh, nil
}
