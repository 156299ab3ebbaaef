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
		q := touchedAsk{After: part.mark, Twins: part.retwinned}
		if v.Picture != 0 {
			q.Claims, q.Twins = v.Picture != part.seen.Picture && len(part.all) > 0, q.Twins || v.Twins != part.seen.Twins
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
		part := &s.parts[p]
		if s.soilTwins(p, &reply); !asked[p].Claims {
			continue
		}
		s.soilChanged(part, &reply.Labels)
		s.readAt(p, reply.Labels.Next.Life)
		part.mark, part.seen.Picture = reply.Labels.Next, reply.Labels.Version
	}
	return nil
}

// soilTwins marks the ids that have another twin.
func (f *follower) soilTwins(p record.Partition, reply *touchedReply) {
	part := &f.parts[p]
	if reply.Twins == nil {
		return
	}
	twins := make(map[string]int, len(reply.Twins))
	for name, odd := range reply.Twins {
		if n, known := part.twins[name]; !known || n != len(odd) {
			f.soil(name)
			f.soil(odd...)
			for _, id := range append(slices.Clip(odd), name) {
				f.parts[record.PartitionOf(id)].stirs++
				f.soilDependents(f.parts[record.PartitionOf(id)].find(id))
			}
		}
		twins[name] = len(odd)
	}
	part.twins, part.seen.Twins, part.retwinned = twins, reply.Digest, false
}

// soilChanged marks the ids whose rows rest on claims that have changed.
func (f *follower) soilChanged(part *followed, now *picture.Labels) {
	var named []bool
	if now.All {
		named = make([]bool, len(part.all))
	}
	for id, label := range now.Each {
		if h := part.find(id); h != 0 {
			if part.at(h).label != label {
				f.soilDependents(h)
			}
			if now.All {
				named[h.place()] = true
			}
		}
	}
	for place, held := range named {
		if !held && part.all[place].label != 0 {
			f.soilDependents(part.handleAt(place))
		}
	}
}

type touchedAsk struct {
	After         picture.Watermark
	Claims, Twins bool // what is wanted
}

type touchedReply struct {
	Labels picture.Labels
	Twins  map[string][]string // each twinned name, with its odd spellings
	Digest uint64              // of those
}

func (s *Service) touchedQuery() store.Query[byPartition[touchedAsk], byPartition[touchedReply]] {
	return eachPartition("touched", func(ctx context.Context, shard store.Shard, ask touchedAsk) (reply touchedReply, _ error) {
		if ask.Claims {
			reply.Labels = shard.Picture.Labels(ask.After)
		}
		if !ask.Twins {
			return reply, nil
		}
		twins, err := s.speller.Twins(ctx, shard)
		reply.Digest, reply.Twins = twins.Digest(), twins.All()
		return reply, err
	})
}
