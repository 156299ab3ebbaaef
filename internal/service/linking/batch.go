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
		asked := byPartition[parcelAsk]{}
		for p, some := range ids {
			if !s.parts[p].own {
				some = some[:min(len(some), roundIDs/len(ids))]
			}
			asked[p] = parcelAsk{some, b.round() / len(ids), s.parts[p].mark, whole}
		}
		replies, err := ask(ctx, s.store, s.parcelQuery(), began, asked)
		if err != nil {
			return added, err
		}
		for p, reply := range replies {
			b.bytes += reply.Parcel.Size()
			if s.gatheredAt(p, reply.Mark); len(reply.Parcel.Members) == len(ids[p]) {
				delete(ids, p)
			} else {
				ids[p] = ids[p][len(reply.Parcel.Members):]
			}
		}
		if b.bytes > b.room {
			return added, errTooLarge
		}
		inTeam(team, func(_ *worker, p int) {
			parcel := replies[record.Partition(p)].Parcel
			if parcel == nil {
				return
			} else if b.byID[p] == nil {
				b.byID[p] = make(map[string]*picture.Packed, 2*len(parcel.Members))
			}
			added[p] = slices.Grow(added[p], len(parcel.Members))
			for i := range parcel.Members {
				m := &parcel.Members[i]
				m.Handle, b.byID[p][m.Thing], added[p] = uint32(s.parts[p].intern(m.Thing)), m, append(added[p], m)
			}
		})
	}
	return added, s.unlessOverflowed()
}

type parcelAsk struct {
	IDs   []string
	Room  int
	Seen  picture.Watermark
	Whole bool
}

// A parcelReply is not store.Discreet. What a mirror takes in is shown only by a list, which says for itself.
type parcelReply struct {
	Parcel *picture.Parcel
	Mark   picture.Watermark // from before it was packed
}

func (s *Service) parcelQuery() store.Query[byPartition[parcelAsk], byPartition[parcelReply]] {
	return eachPartition("parcel", func(ctx context.Context, shard store.Shard, ask parcelAsk) (reply parcelReply, _ error) {
		twins, err := s.speller.Twins(ctx, shard)
		if err != nil {
			return reply, err
		}
		// The labels come first, so that the claims are no older.
		var stored []picture.Stored
		shard.Picture.ReadSince(ask.Seen, func(v picture.View) { stored, reply.Mark = v.Stored(ask.IDs), v.Watermark() })
		reply.Parcel = shard.Picture.Pack(ask.IDs, ask.Room, ask.Whole)
		anyTwins := twins.Digest() != 0
		for i := range reply.Parcel.Members {
			m := &reply.Parcel.Members[i]
			if m.Stored = stored[i]; !anyTwins {
				continue
			} else if odd, twinned := twins.Of(m.Thing); twinned {
				m.Loose().Twins = odd
			}
		}
		return reply, nil
	})
}
