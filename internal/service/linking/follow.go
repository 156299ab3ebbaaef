package linking

import (
	"context"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// follow finds the own ids whose rows may be older than a cut, and marks them dirty.
func (s *Service) follow(ctx context.Context, c *cut) error {
	const wholeAtOnce = 32 // partitions that name all their ids, as those with no mark do
	asked, whole := byPartition[touchedAsk]{}, 0
	for p, v := range c.Versions {
		part := &s.parts[p]
		part.retwinned = s.vetting.takeNews(p) || part.retwinned
		q := touchedAsk{After: part.mark, Links: part.own, Twins: part.retwinned}
		if v.Picture != 0 {
			q.Claims, q.Twins = v.Picture != part.seen.Picture && (len(part.all) > 0 || part.own && v.Links), q.Twins || v.Twins != part.seen.Twins
		}
		if v.Picture == 0 && c.Began.Stale || !q.Claims && !q.Twins {
			continue
		}
		if asked[part.partition] = q; q.Claims && q.After == (picture.Watermark{}) {
			whole++
		}
		if whole == wholeAtOnce {
			if err := s.followSome(ctx, c, asked); err != nil {
				return err
			}
			asked, whole = byPartition[touchedAsk]{}, 0
		}
	}
	return s.followSome(ctx, c, asked)
}

func (s *Service) followSome(ctx context.Context, c *cut, asked byPartition[touchedAsk]) error {
	replies, err := ask(ctx, s.store, s.touchedQuery(), c.Began, asked)
	if err != nil {
		return err
	}
	for p, reply := range replies {
		s.soilNew(p, &reply)
	}
	var suspects [record.Partitions][]handle
	g := workGroup()
	for p, reply := range replies {
		g.Go(func() error { suspects[p] = s.suspects(&s.parts[p], reply.Touched); return nil })
	}
	_ = g.Wait() // none can fail
	ids := byPartition[storedAsk]{}
	for p, reply := range replies {
		if len(suspects[p]) > 0 {
			ids[p] = storedAsk{s.parts[p].ids(suspects[p]), reply.Next}
		}
	}
	labels, err := ask(ctx, s.store, storedQuery, c.Began, ids)
	if err != nil {
		return err
	}
	for p, reply := range replies {
		if part := &s.parts[p]; asked[p].Claims {
			s.readAt(p, reply.Next.Life)
			part.mark, part.seen.Picture = reply.Next, reply.Version.Picture
		}
	}
	for p, now := range labels {
		for i, stored := range now.Stored {
			if h := suspects[p][i]; s.parts[p].at(h).label != stored.Label {
				s.soilDependents(h)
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
		if h := part.intern(id); !slices.Contains(part.dependents(h), h) {
			part.soil(h)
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
				f.soilDependents(f.parts[record.PartitionOf(id)].find(id))
			}
		}
		twins[name] = len(odd)
	}
	part.twins, part.seen.Twins, part.retwinned = twins, reply.Version.Twins, false
}

// suspects returns, in order, the ids whose claims may have changed, and on which some clean rows rest.
func (f *follower) suspects(part *followed, t picture.Touched) (suspects []handle) {
	consider := func(h handle) {
		if slices.ContainsFunc(part.dependents(h), f.isClean) {
			suspects = append(suspects, h)
		}
	}
	for _, id := range t.Things {
		consider(part.find(id))
	}
	if t.All {
		for place := range part.all {
			consider(part.handleAt(place))
		}
		slices.SortFunc(suspects, part.byID)
	}
	return suspects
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

type storedAsk struct {
	IDs  []string
	Seen picture.Watermark
}

type storedReply struct {
	Stored []picture.Stored
	Life   uint64
}

var storedQuery = eachPartition("stored", func(_ context.Context, shard store.Shard, ask storedAsk) (reply storedReply, _ error) {
	shard.Picture.ReadSince(ask.Seen, func(v picture.View) { reply = storedReply{v.Stored(ask.IDs), shard.Picture.Life()} })
	return reply, nil
})
