package spelling

import (
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// questions are sorted by the partition that can answer them.
type questions[T any] map[record.Partition][]T

// Share keeps a request to one store's partitions.
func (q questions[T]) Share(parts []record.Partition) questions[T] { return store.ShareOf(q, parts) }

func sorted[T any](all []T, thingOf func(T) string) questions[T] {
	asked := questions[T]{}
	for _, q := range all {
		p := record.PartitionOf(thingOf(q))
		asked[p] = append(asked[p], q)
	}
	return asked
}

// found is the answers to some questions.
type found[T any] []T

// ShowsHomeOnly implements store.Discreet. They only say where to read, and that read is withheld if it must be.
func (found[T]) ShowsHomeOnly() bool { return false }

// ask returns all the answers. It needs no majority, so that a write needs none beyond its own partition's.
func ask[T, Found any](ctx context.Context, s *store.Store, query store.Query[questions[T], found[Found]], all []T, thingOf func(T) string) ([]Found, error) {
	if len(all) == 0 {
		return nil, nil
	}
	asked := sorted(all, thingOf)
	replies, _, err := query.AskWith(ctx, s, slices.Sorted(maps.Keys(asked)), store.ReadOptions{Stale: true, Prefer: s.QuickHolder}, asked)
	return slices.Concat(replies...), err
}

func (s *Speller) findHeld(ctx context.Context, keys []answer.Key, held map[answer.Key]bool) error {
	some, err := ask(ctx, s.store, holdsQuery, keys, func(key answer.Key) string { return key.Thing })
	for _, key := range some {
		held[key] = true
	}
	return err
}

var holdsQuery = store.Query[questions[answer.Key], found[answer.Key]]{
	Name: "holds",
	Run: func(_ context.Context, shards []store.Shard, keys questions[answer.Key]) (held found[answer.Key], _ error) {
		for _, shard := range shards {
			for _, key := range keys[shard.Partition] {
				if shard.Picture.Holds(key) {
					held = append(held, key)
				}
			}
		}
		return held, nil
	},
}

// Saved returns the ids of those home records that the network already holds. They have yet to be salted.
func (s *Speller) Saved(ctx context.Context, records []record.Record) (map[record.ID]bool, error) {
	salted := slices.Clone(records)
	for i, r := range records {
		if r.HomeOnly {
			salted[i] = s.store.Board.State().SaltKey().Salted(r)
		}
	}
	held, err := s.which(ctx, savedQuery, salted)
	saved := make(map[record.ID]bool, len(held))
	for i := 0; i < len(records) && len(held) > 0; i++ {
		if held[salted[i].ID()] {
			saved[records[i].ID()] = true
		}
	}
	return saved, err
}

// which returns the ids of those records that a query picks out.
func (s *Speller) which(ctx context.Context, query recordQuery, records []record.Record) (map[record.ID]bool, error) {
	reports := make([]report, len(records))
	for i := range records {
		reports[i] = report{records[i].Thing, record.Pack(records[i : i+1])}
	}
	ids, err := ask(ctx, s.store, query, reports, func(r report) string { return r.thing })
	picked := make(map[record.ID]bool, len(ids))
	for _, id := range ids {
		picked[id] = true
	}
	return picked, err
}

type report struct {
	thing  string // for its partition; it is not sent
	Record record.Packed
}

// A recordQuery picks out some of the records that it is asked about.
type recordQuery = store.Query[questions[report], found[record.ID]]

func newRecordQuery(name string, pick func(store.Shard, []record.Record) ([]record.ID, error)) recordQuery {
	return recordQuery{Name: name, Run: func(_ context.Context, shards []store.Shard, reports questions[report]) (ids found[record.ID], _ error) {
		for _, shard := range shards {
			var records []record.Record
			for _, r := range reports[shard.Partition] {
				one, err := r.Record.Unpack()
				if err != nil {
					return nil, err
				}
				records = append(records, one...)
			}
			picked, err := pick(shard, records)
			if err != nil {
				return nil, err
			}
			ids = append(ids, picked...)
		}
		return ids, nil
	}}
}

var savedQuery = newRecordQuery("saved", func(shard store.Shard, records []record.Record) ([]record.ID, error) {
	retries, err := record.Retries(records, shard.Stamps)
	return slices.Collect(maps.Keys(retries)), err
})
