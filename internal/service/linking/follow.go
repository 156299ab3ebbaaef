package linking

import (
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
)

// follow finds the own ids whose rows may be older than a cut, and marks them dirty.
func (s *Service) follow(ctx context.Context, c *cut) error {
	asked := byPartition[touchedAsk]{}
	for i, v := range c.Versions {
		p, part := record.Partition(i), &s.parts[i]
		_, own := s.own[p]
		q := touchedAsk{After: part.mark, Claims: v.Picture != part.seen.Picture && (len(part.watched) > 0 || own && v.Links), Links: own, Twins: v.Twins != part.seen.Twins}
		if v.Picture != 0 && (q.Claims || q.Twins) {
			asked[p] = q
		}
	}
	replies, _, err := ask(ctx, s.store, s.touchedQuery(), c.Began, asked)
	if err != nil {
		return err
	}
	suspects := byPartition[[]string]{}
	for p, reply := range replies {
		s.soilNew(p, &reply)
		if ids := s.parts[p].suspects(reply.Touched); len(ids) > 0 {
			suspects[p] = ids
		}
	}
	labels, _, err := ask(ctx, s.store, storedQuery, c.Began, suspects)
	if err != nil {
		return err
	}
	for p, reply := range replies {
		if part := &s.parts[p]; asked[p].Claims {
			part.mark, part.seen.Picture = reply.Next, reply.Version.Picture
		}
	}
	for p, now := range labels {
		for i, stored := range now.Stored {
			if w := s.parts[p].watched[suspects[p][i]]; w.label != stored.Label {
				s.soil(w.dependents...)
			}
		}
		s.readAt(p, now.Life)
	}
	return nil
}

// soilNew marks the ids that have their first statement on a link, or another twin.
func (f *follower) soilNew(p record.Partition, reply *touchedReply) {
	part := &f.parts[p]
	for _, id := range reply.Linked {
		if !slices.Contains(part.watched[id].dependents, id) {
			part.soil(id)
		}
	}
	if reply.Twins == nil {
		return
	}
	twins := make(map[string]int, len(reply.Twins))
	for name, odd := range reply.Twins {
		if n, known := part.twins[name]; !known || n != len(odd) {
			f.soil(name)
			f.soil(odd...)
			for _, id := range append(slices.Clip(odd), name) {
				f.soil(f.parts[record.PartitionOf(id)].watched[id].dependents...)
			}
		}
		twins[name] = len(odd)
	}
	part.twins, part.seen.Twins = twins, reply.Version.Twins
}

// suspects returns, in order, the watched ids whose claims may have changed.
func (part *followed) suspects(t picture.Touched) []string {
	if t.All {
		return slices.Sorted(maps.Keys(part.watched))
	}
	return slices.DeleteFunc(t.Things, func(id string) bool { _, watched := part.watched[id]; return !watched })
}

type touchedAsk struct {
	After                picture.Watermark
	Claims, Links, Twins bool // what is wanted
}

type touchedReply struct {
	picture.Touched
	Twins   map[string][]string // each twinned name, with its odd spellings
	Version version
}

func (s *Service) touchedQuery() store.Query[byPartition[touchedAsk], byPartition[touchedReply]] {
	return eachPartition("touched", func(ctx context.Context, shard store.Shard, ask touchedAsk) (reply touchedReply, _ error) {
		if ask.Claims {
			shard.Picture.Read(func(v picture.View) {
				reply.Touched, reply.Version.Picture = v.Touched(ask.After, ask.Links), v.Version()
			})
		}
		if !ask.Twins {
			return reply, nil
		}
		twins, err := s.speller.Twins(ctx, shard)
		reply.Version.Twins, reply.Twins = twins.Digest(), twins.All()
		return reply, err
	})
}

type storedReply struct {
	Stored []picture.Stored
	Life   uint64
}

var storedQuery = eachPartition("stored", func(_ context.Context, shard store.Shard, ids []string) (reply storedReply, _ error) {
	shard.Picture.Read(func(v picture.View) { reply = storedReply{v.Stored(ids), shard.Picture.Life()} })
	return reply, nil
})
