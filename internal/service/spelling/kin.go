package spelling

import (
	"cmp"
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// Twins are a partition's twinned names: the folded ones that have several spellings, and its things that have several of one attribute.
type Twins struct{ *index }

// Twins returns those of a shard. They are all of them only if the partition was Indexed before the read began.
func (s *Speller) Twins(ctx context.Context, shard store.Shard) (Twins, error) {
	x, err := s.indexOf(ctx, shard)
	return Twins{x}, err
}

// Of reports whether a name is twinned, and if so returns its odd spellings.
func (t Twins) Of(name string) (odd []string, twinned bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if !t.twinned[name] {
		return nil, false
	}
	return slices.Sorted(slices.Values(t.spellings.of(name))), true
}

// All returns each twinned name, with its odd spellings.
func (t Twins) All() map[string][]string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	all := make(map[string][]string, len(t.twinned))
	for name := range t.twinned {
		all[name] = t.spellings.of(name)
	}
	return all
}

// Digest changes with All, and is the same on every replica that holds the same. It is zero for none.
func (t Twins) Digest() uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.digest
}

// HoldsOddNames reports whether the partition has a thing whose twins another partition knows of.
func (t Twins) HoldsOddNames() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.holdsOdd
}

// Twinned reports whether a thing's folded name is. It asks only that name's partition.
func (s *Speller) Twinned(ctx context.Context, thing string, stale bool) (bool, answer.Freshness, error) {
	folded := record.FoldThing(thing)
	parts := []record.Partition{record.PartitionOf(folded)}
	unindexed := s.AwaitIndexed(ctx, parts, stale)
	replies, fresh, err := s.twinnedQuery().Ask(ctx, s.store, parts, stale, questions[string]{parts[0]: {folded}})
	return err == nil && replies[0][0], fresh, cmp.Or(err, unindexed)
}

func (s *Speller) twinnedQuery() store.Query[questions[string], found[bool]] {
	return indexQuery(s, "twinned", func(_ store.Shard, x *index, names []string) []bool {
		_, twinned := Twins{x}.Of(names[0])
		return []bool{twinned}
	})
}

// indexQuery returns a query that puts each partition's questions to its index.
func indexQuery[Question, Answer any](s *Speller, name string, run func(store.Shard, *index, []Question) []Answer) store.Query[questions[Question], found[Answer]] {
	return store.Query[questions[Question], found[Answer]]{
		Name: name,
		Run: func(ctx context.Context, shards []store.Shard, asked questions[Question]) (answers found[Answer], _ error) {
			for _, shard := range shards {
				x, err := s.indexOf(ctx, shard)
				if err != nil {
					return nil, err
				}
				answers = append(answers, run(shard, x, asked[shard.Partition])...)
			}
			return answers, nil
		},
	}
}
