package spelling

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// pointerThings names, for each partition, the private thing that holds its pointers.
var pointerThings = sync.OnceValue(func() *[record.Partitions]string {
	things := new([record.Partitions]string)
	for n, left := 0, record.Partitions; left > 0; n++ {
		name := store.PrivatePrefix + "spellings/" + strconv.Itoa(n)
		if p := record.PartitionOf(name); things[p] == "" {
			things[p], left = name, left-1
		}
	}
	return things
})

// pointerTo returns the pointer to an odd name. Every store makes the same record, so copies count once.
func pointerTo(odd string, teller *record.Teller) record.Record {
	return record.Record{
		Thing: pointerThings()[record.PartitionOf(record.FoldThing(odd))], Attribute: "spelling", Value: record.TextValue(odd),
		Teller: teller, ObservedAt: record.NoReading, HomeOnly: true,
	}
}

// Point implements store.Spellings.
func (s *Speller) Point(ctx context.Context, odd []string) map[string]error {
	mark := s.store.Board.State().LossMark()
	if odd = s.pointed.without(mark, odd); odd == nil {
		return nil
	}
	lacking, sure := s.unpointed(ctx, odd)
	if !sure {
		// A name that is held has its pointer, or will get it from the backfill. So only a new name needs two partitions.
		keys, held := make([]answer.Key, len(lacking)), map[answer.Key]bool{}
		for i, thing := range lacking {
			keys[i].Thing = thing
		}
		_ = s.findHeld(ctx, keys, held) // the rest are taken for new
		lacking = slices.DeleteFunc(slices.Clone(lacking), func(thing string) bool { return held[answer.Key{Thing: thing}] })
	}
	failed := s.savePointers(ctx, lacking)
	s.pointed.add(mark, s.mostPointed(), slices.DeleteFunc(odd, func(thing string) bool { return failed[thing] != nil }))
	return failed
}

// unpointed returns those of some odd names whose pointers may not be saved, and whether a majority has said so.
func (s *Speller) unpointed(ctx context.Context, odd []string) (lacking []string, sure bool) {
	if odd = slices.DeleteFunc(slices.Clone(odd), s.knowsPointed); len(odd) == 0 {
		return nil, true
	}
	asked := sorted(odd, record.FoldThing)
	replies, fresh, err := s.unpointedQuery().Ask(ctx, s.store, slices.Sorted(maps.Keys(asked)), true, asked)
	if err != nil || fresh.Stale {
		return odd, false
	}
	return slices.Concat(replies...), true
}

// knowsPointed reports whether this store holds an odd name's pointer, and knows that a majority does. It makes no call.
func (s *Speller) knowsPointed(odd string) bool {
	folded := record.FoldThing(odd)
	p := record.PartitionOf(folded)
	private, held := store.HeldPrivately(s.store, p)
	return held && s.indexes[p].hasRead(private) && s.indexes[p].listsSaved(odd, folded, func(f frontier.Frontier) bool { return store.KnowsSaved(s.store, p, f) })
}

// unpointedQuery reads only pointers. To have the picture take in the latest writes, for each new name, would cost more than saving them.
func (s *Speller) unpointedQuery() store.Query[questions[string], found[string]] {
	return store.Query[questions[string], found[string]]{
		Name: "unpointed",
		Run: func(ctx context.Context, shards []store.Shard, odd questions[string]) (lacking found[string], _ error) {
			for _, shard := range shards {
				x := &s.indexes[shard.Partition]
				if err := x.advance(ctx, shard, false); err != nil {
					return nil, err
				}
				lacking = append(lacking, slices.DeleteFunc(slices.Clone(odd[shard.Partition]), x.lists)...)
			}
			return lacking, nil
		},
	}
}

func (s *Speller) savePointers(ctx context.Context, odd []string) map[string]error {
	teller, pointers := record.Intern(s.store.Identity.Network, "entente", "spellings", "", ""), make([]record.Record, len(odd))
	for i, thing := range odd {
		pointers[i] = pointerTo(thing, teller)
	}
	failed := map[string]error{}
	var why error
	for i, err := range s.store.Save(ctx, pointers) {
		if err != nil && why == nil {
			why = fmt.Errorf("index the spelling of a new name: %w", err)
		}
		if err != nil {
			failed[odd[i]] = why
		}
	}
	return failed
}

// mostPointed returns how many names a pointedCache may have. They then take about a hundredth of the budget, and at most about 70 MB.
func (s *Speller) mostPointed() int {
	const usual = 850_000 // with a few more, their map would double
	return int(s.store.Budget.Scale(usual)) * s.store.Budget.Plenty()
}

// A pointedCache has the hashes of odd names that need no new pointer. A loss of data voids it.
type pointedCache struct {
	mu       sync.RWMutex
	lossMark string
	hashes   map[uint64]struct{}
}

// without returns those of some names that the cache lacks, once each.
func (c *pointedCache) without(lossMark string, odd []string) (lacking []string) {
	c.mu.RLock()
	for _, thing := range odd {
		if _, known := c.hashes[hash(thing)]; !known || lossMark != c.lossMark {
			lacking = append(lacking, thing)
		}
	}
	c.mu.RUnlock()
	slices.Sort(lacking)
	return slices.Compact(lacking)
}

func (c *pointedCache) add(lossMark string, most int, odd []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hashes == nil || lossMark != c.lossMark || len(c.hashes)+len(odd) > most {
		c.lossMark, c.hashes = lossMark, map[uint64]struct{}{}
	}
	for _, thing := range odd {
		c.hashes[hash(thing)] = struct{}{}
	}
}
