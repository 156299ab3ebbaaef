package ingest

import (
	"context"
	"maps"
	"slices"
	"sync"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/linking"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A writer knows the home-only reports of a row's own thing. Those under the ids that are linked to it are in other partitions.

// saveRetold saves at home the rows that retell a home-only report under a linked id, and returns the others that are still to be saved.
func (s *Service) saveRetold(ctx context.Context, batch rows) rows {
	asked := batch.where(mayRetell)
	if asked == nil {
		return batch
	}
	s.keepRetold(ctx, batch, asked)
	var unchecked []citing
	var why error
	for _, row := range asked {
		if row.Err != nil {
			unchecked, why = append(unchecked, citing{Row: row}), row.Err
		}
	}
	kept := asked.where(func(row *Row) bool { return row.Kept })
	putOff(slices.DeleteFunc(slices.Clone(batch), func(row *Row) bool { return row.Kept }), unchecked, why)
	for _, row := range asked {
		if row.linkUnread && s.isPlainWarning(&row.Record) {
			row.Err = nil
			s.holdUnchecked(row)
			kept = append(kept, row)
		}
	}
	if kept != nil {
		s.findFirstCopies(ctx, kept)
		s.save(ctx, kept, false)
	}
	return batch.where(func(row *Row) bool { return !row.Kept })
}

func mayRetell(row *Row) bool {
	return homeonly.MayRetellARead(&row.Record, row.Flags.Has(writes.Vouched))
}

// keepRetold marks those of some rows that retell a home-only report, held or in their batch. It fails those of which it cannot tell.
func (s *Service) keepRetold(ctx context.Context, batch, asked rows) {
	if asked == nil {
		return
	}
	linked := s.linkedToEach(ctx, batch, asked)
	held, why := s.recordsUnder(ctx, slices.Concat(slices.Collect(maps.Values(linked))...))
	policy, marked := s.store.Policy(), batch.where(func(row *Row) bool { return row.HomeOnly })
	for _, row := range asked {
		var among []record.Record
		for _, id := range linked[row] {
			history, read := held[id]
			if !read {
				row.Err, row.linkUnread = why, true
			}
			for i := range history {
				if history[i].Attribute == row.Attribute {
					among = append(among, history[i])
				}
			}
			for _, other := range marked {
				if other.Thing == id {
					among = append(among, other.Record)
				}
			}
		}
		if row.Err == nil && among != nil && homeonly.KeepsAmong(policy, among, &row.Record, row.Flags.Has(writes.Vouched), row.Flags.Has(writes.Blind)) {
			s.keep(row)
			marked = append(marked, row)
		}
	}
}

// linkedToEach returns the ids from which a read of each row's thing can draw, if another of them has a home-only report.
// It fails the rows for which that cannot be known. A partition that does not answer holds up no other's rows.
func (s *Service) linkedToEach(ctx context.Context, batch, asked rows) map[*Row][]string {
	marked := map[string]bool{}
	for _, row := range batch {
		marked[row.Thing] = marked[row.Thing] || row.HomeOnly
	}
	var mu sync.Mutex
	linked := map[*Row][]string{}
	look := func(some rows) (unread rows, why error) {
		things := make([]string, len(some))
		for i, row := range some {
			things[i] = row.Thing
		}
		g := linking.Gathering{Members: s.links.NewMembers(s.store.Policy(), len(some)), Wanted: picture.Wanted{IfLinked: true, Brief: true}}
		why = s.links.Gather(ctx, &g, things...)
		isUnread := func(id string) bool { return g.Member(id) == nil || g.Node(id).Unread }
		for _, row := range some {
			reach := g.Reach(row.Thing, true)
			if row.linkUnread = false; why != nil && slices.ContainsFunc(reach, isUnread) {
				unread, row.linkUnread = append(unread, row), !isUnread(row.Thing)
			} else if slices.ContainsFunc(reach[1:], func(id string) bool { return marked[id] || g.Member(id).HomeOnly }) {
				mu.Lock()
				group := g.Group(row.Thing, false)
				if linked[row] = group.Linked(); group.IsCutShort() {
					linked[row] = slices.Compact(slices.Sorted(slices.Values(append(linked[row], reach...))))
				}
				mu.Unlock()
			}
		}
		return unread, why
	}
	unread, why := look(asked)
	byPartition := map[record.Partition]rows{}
	for _, row := range unread {
		byPartition[row.Partition] = append(byPartition[row.Partition], row)
	}
	if len(byPartition) == 1 {
		unread.fail(why)
		return linked
	}
	var looks sync.WaitGroup
	for _, some := range byPartition {
		looks.Go(func() {
			unread, why := look(some)
			unread.fail(why)
		})
	}
	looks.Wait()
	return linked
}

// recordsUnder returns the histories that could be had, even with an error.
func (s *Service) recordsUnder(ctx context.Context, ids []string) (map[string][]record.Record, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	ask, held := byPartition(ids), map[string][]record.Record{}
	replies, why := s.historiesQuery().AskEach(ctx, s.store, slices.Sorted(maps.Keys(ask)), ask)
	for _, reply := range replies {
		for id, packed := range reply {
			history, err := packed.Unpack()
			if err != nil {
				return nil, err
			}
			held[id] = history
		}
	}
	return held, why
}

func (s *Service) historiesQuery() store.Query[owedAsk, map[string]record.Packed] {
	return store.Query[owedAsk, map[string]record.Packed]{
		Name: "linked-histories",
		Run: func(ctx context.Context, shards []store.Shard, ask owedAsk) (map[string]record.Packed, error) {
			reply := map[string]record.Packed{}
			for _, shard := range shards {
				ids := slices.Compact(slices.Sorted(slices.Values(ask[shard.Partition])))
				histories, err := replica{ctx: ctx, shard: shard}.histories(ids)
				if err != nil {
					return nil, err
				}
				for _, id := range ids {
					reply[id] = record.Pack(histories[id])
				}
			}
			return reply, nil
		},
	}
}
