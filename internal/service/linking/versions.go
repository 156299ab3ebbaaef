package linking

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/store"
)

// A version is the state of a partition, as any replica that holds the same gives it. It is zero if that is not known.
type version struct {
	_       struct{} `cbor:",toarray"`
	Picture uint64
	Twins   uint64 // zero if it has none
	Groups  bool   // it has things with links or twins
	Odd     bool   // it has names whose twins only other partitions know of
}

func (v version) hasGroups() bool { return v.Twins != 0 || v.Groups }

// holdsTheSame leaves out what judging alone can change.
func (v version) holdsTheSame(w version) bool { return v.Picture == w.Picture && v.Twins == w.Twins }

// A cut is what a list has learnt of the whole network before it begins.
type cut struct {
	Versions [record.Partitions]version
	Began    answer.Freshness
	IDs      []uint64 // its own, and in a round those of all the cuts that it stands for
	// Basis is the same only for lists that began with the same holdings. A store brings later versions into a cut, but
	// another may have judged its hosts for that cut already, or may not yet hold as much.
	Basis     uint64
	AtLeisure bool `cbor:",omitempty"` // no reader waits for it
	HostsOnly bool `cbor:",omitempty"` // it comes from a store that wants the rows of hosts
}

// A Prelude is what a list must heed of the reads that came before it.
type Prelude struct {
	answer.Freshness
	TwinsUnread bool // it is stale only because names are still being indexed
	versions    byPartition[version]
}

type preludeKey struct{}

// Grouped returns a context for queries of some partitions, or for nil of all, whose views show linked ids
// and twins as reads of one thing do. With a context that it has returned before, it asks nothing.
func (s *Service) Grouped(ctx context.Context, parts []record.Partition, stale bool) (context.Context, Prelude, error) {
	if before, done := ctx.Value(preludeKey{}).(Prelude); done {
		return ctx, before, nil
	}
	versions, before, err := s.versions(ctx, parts, stale)
	related := slices.ContainsFunc(parts, func(p record.Partition) bool { return versions[p].hasGroups() || versions[p].Odd })
	if err == nil && len(parts) < record.Partitions && related {
		versions, before, err = s.versions(ctx, nil, stale)
	}
	if err != nil {
		return ctx, before, err
	}
	c := cut{IDs: []uint64{rand.Uint64()}, AtLeisure: ctx.Value(leisureKey{}) != nil, Began: answer.Freshness{Imports: before.Imports, Stale: stale}}
	for p, v := range versions {
		c.Versions[p] = v
	}
	if c.Basis = c.IDs[0]; len(versions) == record.Partitions && !stale {
		c.Basis = xxh3.Hash(wire.MustMarshal(&c.Versions))
	}
	ctx = store.WithCut(ctx, wire.MustMarshal(&c))
	return context.WithValue(ctx, preludeKey{}, before), before, nil
}

func (s *Service) versions(ctx context.Context, parts []record.Partition, stale bool) (byPartition[version], Prelude, error) {
	ctx = store.WithCut(ctx, nil) // or each replica would first make a round
	unindexed := s.speller.AwaitIndexed(ctx, parts, stale)
	replies, fresh, err := s.versionsQuery().Ask(ctx, s.store, parts, stale, nil)
	before := Prelude{Freshness: fresh}
	if stale && err != nil { // the list may not need the partitions that have no replica in reach
		replies, _, _ = s.versionsQuery().Sweep(ctx, s.store, nil)
	}
	if err = cmp.Or(err, unindexed); stale && err != nil {
		before.Stale, before.TwinsUnread, err = true, !fresh.Stale && errors.Is(err, spelling.ErrBehind), nil
	}
	before.versions = joined(replies)
	return before.versions, before, err
}

// HasGroups reports whether some things were linked, or had twins.
func (p Prelude) HasGroups() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(p.versions)), version.hasGroups)
}

// MovedSince reports whether any partition may have changed since a prelude of them all.
// If not, the rows that were read in between are those of exactly the records that were held then.
func (s *Service) MovedSince(ctx context.Context, before Prelude, stale bool) (bool, error) {
	now, _, err := s.versions(ctx, nil, stale)
	return len(now) < record.Partitions || !maps.EqualFunc(now, before.versions, version.holdsTheSame), err
}

func (s *Service) versionsQuery() store.Query[byPartition[struct{}], byPartition[version]] {
	return eachPartition("versions", func(ctx context.Context, shard store.Shard, _ struct{}) (version, error) {
		return s.versionOf(ctx, shard)
	})
}

func (s *Service) versionOf(ctx context.Context, shard store.Shard) (now version, _ error) {
	twins, err := s.speller.Twins(ctx, shard)
	now = version{Picture: shard.Picture.Version(), Twins: twins.Digest(), Odd: twins.HoldsOddNames()}
	now.Groups = shard.Picture.MayHaveGroups()
	return now, err
}
