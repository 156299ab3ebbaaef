package spelling

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/store"
)

// Where a list of some kind of thing has been imported, an id that no list has is likely a slip. This only warns, so it may miss one:
// a store knows the kinds from its own partitions, and no write waits long to learn of an id.

type lists struct {
	kinds  atomic.Pointer[map[string]bool]
	listed pointedCache // the ids that need no warning
}

// followLists finds the kinds that have lists, in at most a hundredth of one core.
func (s *Speller) followLists(ctx context.Context) {
	var read [record.Partitions]uint64
	kinds := map[string]bool{}
	for took := time.Duration(0); host.Sleep(ctx, min(time.Second+100*took, 10*time.Minute)); {
		began, known := time.Now(), len(kinds)
		if store.TakesBacklog(s.store) {
			continue
		}
		for shard := range s.store.Held() {
			read[shard.Partition] = shard.Picture.AddListedKinds(kinds, read[shard.Partition])
		}
		if took = time.Since(began); len(kinds) > known {
			s.lists.kinds.Store(new(maps.Clone(kinds)))
		}
	}
}

// ShouldBeListed reports whether a report is on a kind of thing that has a list, and is not itself from one.
func (s *Speller) ShouldBeListed(r *record.Record) bool {
	kinds := s.lists.kinds.Load()
	if kinds == nil || !(*kinds)[record.KindOf(r.Thing)] {
		return false
	}
	_, _, imported := record.FeedOf(r.Teller)
	return !imported && r.Value.Kind != record.Withdrawn
}

// Unlisted returns, in order, those of some ids that are in no list and have no link.
func (s *Speller) Unlisted(ctx context.Context, ids []string) []string {
	const mostAsked, patience = 1000, 250 * time.Millisecond
	if len(ids) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	ids = s.lists.listed.without("", ids)
	ids = ids[:min(len(ids), mostAsked)]
	unlisted, err := ask(ctx, s.store, unlistedQuery, ids, func(id string) string { return id })
	if slices.Sort(unlisted); err == nil && len(ids) > 0 {
		s.lists.listed.add("", s.mostPointed(), slices.DeleteFunc(ids, func(id string) bool { _, is := slices.BinarySearch(unlisted, id); return is }))
	}
	return unlisted
}

var unlistedQuery = store.Query[questions[string], found[string]]{
	Name: "unlisted",
	Run: func(ctx context.Context, shards []store.Shard, ids questions[string]) (unlisted found[string], _ error) {
		for _, shard := range shards {
			for _, id := range ids[shard.Partition] {
				if ctx.Err() == nil && !shard.Picture.InAList(id) {
					unlisted = append(unlisted, id)
				}
			}
		}
		return unlisted, ctx.Err()
	},
}
