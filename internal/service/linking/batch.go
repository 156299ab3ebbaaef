package linking

import (
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A batch is the members that have been fetched for some dirty ids.
type batch struct {
	byID [record.Partitions]map[string]*picture.Packed
	load
}

func (b *batch) find(id string) *picture.Packed { return b.byID[record.PartitionOf(id)][id] }

// wishes are ids that one worker wants fetched.
type wishes [record.Partitions][]string

func (w *wishes) add(id string) {
	p := record.PartitionOf(id)
	w[p] = append(w[p], id)
}

// lacking takes the workers' wishes, and returns those that have not been fetched, in order and once each.
func (b *batch) lacking(team []*worker) (ids byPartition[[]string]) {
	var all wishes
	inTeam(team, func(_ *worker, p int) {
		for _, w := range team {
			all[p], w.wishes[p] = append(all[p], w.wishes[p]...), w.wishes[p][:0]
		}
		all[p] = slices.DeleteFunc(all[p], func(id string) bool { return b.byID[p][id] != nil })
		slices.Sort(all[p])
	})
	ids = byPartition[[]string]{}
	for p, some := range all {
		if len(some) > 0 {
			ids[record.Partition(p)] = slices.Compact(some)
		}
	}
	return ids
}

// pack adds the members of some ids to a batch, with their handles, and returns those. It takes the ids over.
func (s *Service) pack(ctx context.Context, b *batch, team []*worker, began answer.Freshness, ids byPartition[[]string], whole bool) (added [record.Partitions][]*picture.Packed, _ error) {
	for len(ids) > 0 {
		asked := byPartition[packAsk]{}
		for p, some := range ids {
			if !s.parts[p].own {
				some = some[:min(len(some), roundIDs/len(ids))]
			}
			asked[p] = packAsk{some, b.round() / len(ids), whole}
		}
		replies, err := ask(ctx, s.store, s.packQuery(), began, asked)
		if err != nil {
			return added, err
		}
		for p, reply := range replies {
			b.bytes += reply.PackedBatch.Size()
			if s.gatheredAt(p, reply.Mark); len(reply.PackedBatch.Members) == len(ids[p]) {
				delete(ids, p)
			} else {
				ids[p] = ids[p][len(reply.PackedBatch.Members):]
			}
		}
		if b.bytes > b.room {
			return added, errTooLarge
		}
		inTeam(team, func(_ *worker, p int) {
			packedBatch := replies[record.Partition(p)].PackedBatch
			if packedBatch == nil {
				return
			} else if b.byID[p] == nil {
				b.byID[p] = make(map[string]*picture.Packed, 2*len(packedBatch.Members))
			}
			added[p] = slices.Grow(added[p], len(packedBatch.Members))
			for i := range packedBatch.Members {
				m := &packedBatch.Members[i]
				m.Handle, b.byID[p][m.Thing], added[p] = uint32(s.parts[p].intern(m.Thing)), m, append(added[p], m)
			}
		})
	}
	return added, s.unlessOverflowed()
}

type packAsk struct {
	IDs   []string
	Room  int
	Whole bool
}

// A packReply is not store.Discreet. What a mirror takes in is shown only by a list, which says for itself.
type packReply struct {
	PackedBatch *picture.PackedBatch
	Mark        picture.Watermark // from before it was packed
}

func (s *Service) packQuery() store.Query[byPartition[packAsk], byPartition[packReply]] {
	return eachPartition("parcel", func(ctx context.Context, shard store.Shard, ask packAsk) (reply packReply, _ error) {
		twins, err := s.speller.Twins(ctx, shard)
		if err != nil {
			return reply, err
		}
		reply.PackedBatch, reply.Mark = shard.Picture.Pack(ask.IDs, ask.Room, ask.Whole)
		anyTwins := twins.Digest() != 0
		for i := range reply.PackedBatch.Members {
			m := &reply.PackedBatch.Members[i]
			if !anyTwins {
				continue
			} else if odd, twinned := twins.Of(m.Thing); twinned {
				m.Loose().Twins = odd
			}
		}
		return reply, nil
	})
}
