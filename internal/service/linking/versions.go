package linking

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A version is the state of a partition, as any replica that holds the same gives it. It is zero if that is not known.
type version struct {
	_       struct{} `cbor:",toarray"`
	Picture uint64
	Twins   uint64 // zero if it has none
	Links   bool   // it has statements on links
	Odd     bool   // it has names whose twins only other partitions know of
}

func (v version) isMirrored() bool { return v.Twins != 0 || v.Links }

// A cut is what a list has learnt of the whole network before it begins.
type cut struct {
	Versions [record.Partitions]version
	Began    answer.Freshness
	Audit    bool // no reader asked for it
}

// A Prelude is what a list must heed of the reads that came before it.
type Prelude struct {
	answer.Freshness
	TwinsUnread bool // it is stale only because names are still being indexed
}

type preludeKey struct{}

// Mirrored returns a context for queries of some partitions, or for nil of all, whose views show linked ids
// and twins as reads of one thing do. With a context that it has returned before, it asks nothing.
func (s *Service) Mirrored(ctx context.Context, parts []record.Partition, stale bool) (context.Context, Prelude, error) {
	if before, done := ctx.Value(preludeKey{}).(Prelude); done {
		return ctx, before, nil
	}
	versions, before, err := s.versions(ctx, parts, stale)
	related := slices.ContainsFunc(parts, func(p record.Partition) bool { return versions[p].isMirrored() || versions[p].Odd })
	if err == nil && len(parts) < record.Partitions && related {
		versions, before, err = s.versions(ctx, nil, stale)
	}
	if err != nil {
		return ctx, before, err
	}
	c := cut{Began: answer.Freshness{Imports: before.Imports, Stale: stale}, Audit: ctx.Value(auditKey{}) != nil}
	for p, v := range versions {
		c.Versions[p] = v
	}
	ctx = store.Mirroring(ctx, wire.MustMarshal(&c))
	return context.WithValue(ctx, preludeKey{}, before), before, nil
}

func (s *Service) versions(ctx context.Context, parts []record.Partition, stale bool) (byPartition[version], Prelude, error) {
	unindexed := s.speller.AwaitIndexed(ctx, parts, stale)
	replies, fresh, err := s.versionsQuery().Ask(ctx, s.store, parts, stale, nil)
	before := Prelude{Freshness: fresh}
	if stale && err != nil { // the list may not need the partitions that have no replica in reach
		replies, _, _ = s.versionsQuery().Sweep(ctx, s.store, nil)
	}
	if err = cmp.Or(err, unindexed); stale && err != nil {
		before.Stale, before.TwinsUnread, err = true, !fresh.Stale && errors.Is(err, spelling.ErrBehind), nil
	}
	return joined(replies), before, err
}

func (s *Service) versionsQuery() store.Query[byPartition[struct{}], byPartition[version]] {
	return eachPartition("versions", func(ctx context.Context, shard store.Shard, _ struct{}) (version, error) {
		return s.versionOf(ctx, shard)
	})
}

func (s *Service) versionOf(ctx context.Context, shard store.Shard) (now version, _ error) {
	twins, err := s.speller.Twins(ctx, shard)
	shard.Picture.Read(func(v picture.View) {
		now = version{Picture: v.Version(), Twins: twins.Digest(), Links: v.HasLinks(), Odd: twins.HoldsOddNames()}
	})
	return now, err
}
