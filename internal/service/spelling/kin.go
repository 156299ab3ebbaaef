package spelling

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// stalePatience is how long a read that accepts a stale answer waits for a backfill.
const stalePatience = 500 * time.Millisecond

// Alone reports whether a thing's own shard shows that it has no twin and no twin attributes. That holds only if the partition was Indexed beforehand.
func (s *Speller) Alone(ctx context.Context, shard store.Shard, thing string) bool {
	if record.IsOdd(thing) {
		return false
	}
	x, err := s.indexOf(ctx, shard)
	return err == nil && x.kin([]string{thing}) == nil
}

// Kin returns every spelling of those of some things that may have twins, or twin attributes. It reads
// the partitions of those things and of their folded names. With an error it returns those that it found.
func (s *Speller) Kin(ctx context.Context, things []string, stale bool) ([]string, answer.Freshness, error) {
	if len(things) == 0 {
		return nil, answer.Freshness{}, nil
	}
	names := slices.Clone(things)
	for _, thing := range things {
		names = append(names, record.FoldThing(thing))
	}
	slices.Sort(names)
	asked := sorted(slices.Compact(names), func(thing string) string { return thing })
	return s.kin(ctx, slices.Sorted(maps.Keys(asked)), asked, stale)
}

// AllKin is Kin of every thing.
func (s *Speller) AllKin(ctx context.Context, stale bool) ([]string, answer.Freshness, error) {
	return s.kin(ctx, nil, nil, stale)
}

func (s *Speller) kin(ctx context.Context, parts []record.Partition, asked questions[string], stale bool) ([]string, answer.Freshness, error) {
	var patience time.Duration
	if stale {
		patience = stalePatience
	}
	unindexed := s.awaitIndexed(ctx, parts, patience)
	replies, fresh, err := s.kinQuery().Ask(ctx, s.store, parts, stale, asked)
	kin := slices.Concat(replies...)
	slices.Sort(kin)
	return slices.Compact(kin), fresh, cmp.Or(err, unindexed)
}

func (s *Speller) kinQuery() store.Query[questions[string], found[string]] {
	return indexQuery(s, "twinned", func(_ store.Shard, x *index, things []string) []string { return x.kin(things) })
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
