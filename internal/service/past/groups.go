package past

import (
	"context"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// Linked ids and twins are judged together in the past as they are now. Links are records, so those of
// the time count. Twins are found through today's index, which has every spelling that there has been.

// IDsAtOnce is how many ids' claims are in memory together.
const IDsAtOnce = 4 << 10

const roundBytes = 16 << 20 // of claims, in one round of calls

// ByPartition is some ids, in order and once each.
type ByPartition map[record.Partition][]string

// Divided groups ids by their partitions.
func Divided(ids []string) ByPartition {
	all := ByPartition{}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		p := record.PartitionOf(id)
		all[p] = append(all[p], id)
	}
	return all
}

// Share keeps a request to one store's partitions.
func (all ByPartition) Share(parts []record.Partition) ByPartition { return store.ShareOf(all, parts) }

// Partitions returns those that have an id, in order.
func (all ByPartition) Partitions() []record.Partition { return slices.Sorted(maps.Keys(all)) }

type membersAsk struct {
	When   When
	IDs    ByPartition
	Wanted picture.Wanted
	Room   int  // for each partition
	Unsure bool `cbor:",omitempty"` // their unsure records are wanted too
}

// Share keeps a request to one store's partitions.
func (ask membersAsk) Share(parts []record.Partition) membersAsk {
	ask.IDs = ask.IDs.Share(parts)
	return ask
}

type membersReply struct {
	Members []*picture.Member
	Labels  []Label
	Unsure  []record.Packed `cbor:",omitempty"` // each of one of the members
}

// ShowsAny implements store.Specific.
func (r membersReply) ShowsAny(things func(string) bool) bool {
	return slices.ContainsFunc(r.Members, func(m *picture.Member) bool { return things(m.Thing) })
}

// ShowsHomeOnly implements store.Discreet.
func (r membersReply) ShowsHomeOnly() bool {
	return slices.ContainsFunc(r.Members, func(m *picture.Member) bool { return m.HomeOnly })
}

func (s *Service) membersQuery() store.Query[membersAsk, membersReply] {
	return store.Query[membersAsk, membersReply]{
		Name: "past/members",
		Run: func(ctx context.Context, shards []store.Shard, ask membersAsk) (reply membersReply, _ error) {
			for _, shard := range shards {
				twins, err := s.speller.Twins(ctx, shard)
				if err != nil {
					return reply, err
				}
				then, label, err := s.rebuildAlone(ctx, shard, ask.When, ask.IDs[shard.Partition])
				if err != nil {
					return reply, err
				}
				members := then.Members(ask.IDs[shard.Partition], ask.Wanted, ask.Room)
				for _, m := range members {
					m.Twins, _ = twins.Of(m.Thing)
				}
				reply.Members, reply.Labels = append(reply.Members, members...), append(reply.Labels, label)
				if err = then.Err(); err == nil && ask.Unsure {
					err = s.packUnsure(&reply, shard, ask.When, ask.IDs[shard.Partition][:len(members)])
				}
				if err != nil {
					return reply, err
				}
			}
			return reply, nil
		},
	}
}

func (s *Service) packUnsure(reply *membersReply, shard store.Shard, w When, ids []string) error {
	excerpts, err := s.UnsureRecords(shard, w, ids)
	for i := 0; i < len(excerpts) && err == nil; i++ {
		err = excerpts[i].Things(func(run []record.Record) bool {
			reply.Unsure = append(reply.Unsure, record.Pack(run))
			return true
		})
	}
	return err
}

// Gather adds to some members the past claims of some ids, and of all that those lead to. It returns the freshness of an answer from them.
func (s *Service) Gather(ctx context.Context, members *picture.Members, w When, c Charter, known *answer.Known, wanted picture.Wanted, ids ...string) (answer.Freshness, error) {
	var fresh answer.Freshness
	err := Roughly(w, func(w When) (err error) {
		fresh, err = s.GatherUnsure(ctx, members, nil, w, known, wanted, ids)
		return err
	})
	return c.nameWithheld(fresh), err
}

// GatherUnsure names no withheld kinds. It adds the ids' unsure records to a map by thing, unless that is nil.
func (s *Service) GatherUnsure(ctx context.Context, members *picture.Members, unsure map[string][]record.Record, w When, known *answer.Known, wanted picture.Wanted, ids []string) (fresh answer.Freshness, _ error) {
	var labels []Label
	var prefer func(record.Partition) string
	if w.Moment != 0 { // each store notes a moment for itself, so both pictures must ask the same
		prefer = s.FirstReplica
	}
	for missing := Divided(ids); len(missing) > 0; missing = Divided(members.Missing(ids, true)) {
		if err := s.speller.AwaitIndexed(ctx, missing.Partitions(), w.Stale); err != nil {
			return fresh, err
		}
		replies, theirs, err := s.membersQuery().AskWith(ctx, s.store, missing.Partitions(), store.ReadOptions{Stale: w.Stale, Prefer: prefer}, membersAsk{w, missing, wanted, roundBytes / len(missing), unsure != nil})
		if err != nil {
			return fresh, err
		}
		theirs.Stale, theirs.Unconfirmed = theirs.Stale || fresh.Stale, theirs.Unconfirmed || fresh.Unconfirmed
		for fresh = theirs; len(replies) > 0; replies = replies[1:] {
			for _, m := range replies[0].Members {
				members.Add(m)
			}
			labels = append(labels, replies[0].Labels...)
			for _, packed := range replies[0].Unsure {
				records, err := packed.Unpack()
				if err != nil {
					return fresh, err
				}
				unsure[records[0].Thing] = append(unsure[records[0].Thing], records...)
			}
		}
	}
	return s.label(fresh, w, known, labels...), nil
}

// Rebuild returns a partition's past picture of some things, or for nil of all. They are given in order, and once each.
func (s *Service) Rebuild(ctx context.Context, shard store.Shard, w When, things []string) (*picture.Partition, Label, error) {
	grouped, err := s.Grouped(ctx, shard, w.Stale)
	if err != nil {
		return nil, Label{}, err
	}
	return s.RebuildGrouped(ctx, shard, w, things, slices.DeleteFunc(grouped, func(id string) bool {
		_, wanted := slices.BinarySearch(things, id)
		return things != nil && !wanted
	}))
}

// RebuildGrouped is Rebuild, given which of the things are Grouped.
func (s *Service) RebuildGrouped(ctx context.Context, shard store.Shard, w When, things, grouped []string) (*picture.Partition, Label, error) {
	then, label, err := s.rebuildAlone(ctx, shard, w, things)
	if err != nil || len(grouped) == 0 {
		return then, label, err
	}
	then.Settle()
	ctx = store.WithCut(ctx, nil)
	for ids := range slices.Chunk(grouped, IDsAtOnce) {
		members := picture.NewMembers(then.Policy(), s.Instant(w.At), 2*len(ids))
		fresh, err := s.GatherUnsure(ctx, members, nil, w, &label.Known, picture.Wanted{}, ids)
		if err != nil {
			return nil, label, err
		}
		var amendments []*picture.Amendment
		for _, id := range ids {
			for _, a := range members.Group(id, false).Amendments() {
				if a.Thing == id {
					amendments = append(amendments, &a)
				}
			}
		}
		if err := then.Amend(amendments); err != nil {
			return nil, label, err
		}
		label.Known = *fresh.Known
	}
	return then, label, nil
}

// Grouped returns, in order, a partition's things that have ever been linked or had a twin.
func (s *Service) Grouped(ctx context.Context, shard store.Shard, stale bool) (ids []string, _ error) {
	ctx = store.WithCut(ctx, nil)
	if err := s.speller.AwaitIndexed(ctx, []record.Partition{shard.Partition}, stale); err != nil {
		return nil, err
	}
	twins, err := s.speller.Twins(ctx, shard)
	if err != nil {
		return nil, err
	}
	odd := map[string][]string{} // by folded name
	ids = shard.Picture.Linked()
	shard.Picture.Read(func(v picture.View) {
		if !twins.HoldsOddNames() {
			return
		}
		for row := range v.Facts(picture.Filter{}) {
			if thing := row.Key().Thing; record.IsOdd(thing) {
				thing = strings.Clone(thing)
				odd[record.FoldThing(thing)] = append(odd[record.FoldThing(thing)], thing)
			}
		}
	})
	ids = slices.AppendSeq(ids, maps.Keys(twins.All()))
	if folded := Divided(slices.Collect(maps.Keys(odd))); len(folded) > 0 {
		if err := s.speller.AwaitIndexed(ctx, folded.Partitions(), stale); err != nil {
			return nil, err
		}
		replies, _, err := s.twinnedQuery().Ask(ctx, s.store, folded.Partitions(), stale, folded)
		if err != nil {
			return nil, err
		}
		for _, name := range slices.Concat(replies...) {
			ids = append(ids, odd[name]...)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), shard.Picture.Err()
}

// twinnedQuery returns those of some folded names that have twins.
func (s *Service) twinnedQuery() store.Query[ByPartition, []string] {
	return store.Query[ByPartition, []string]{
		Name: "past/twinned",
		Run: func(ctx context.Context, shards []store.Shard, names ByPartition) (twinned []string, _ error) {
			for _, shard := range shards {
				twins, err := s.speller.Twins(ctx, shard)
				if err != nil {
					return nil, err
				}
				for _, name := range names[shard.Partition] {
					if _, has := twins.Of(name); has {
						twinned = append(twinned, name)
					}
				}
			}
			return twinned, nil
		},
	}
}
