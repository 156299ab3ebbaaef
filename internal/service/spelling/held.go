package spelling

import (
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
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
	replies, _, err := query.Ask(ctx, s, slices.Sorted(maps.Keys(asked)), true, asked)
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

// Saved returns the ids of those home records that the network already holds.
func (s *Speller) Saved(ctx context.Context, records []record.Record) (map[record.ID]bool, error) {
	return s.which(ctx, savedQuery, records)
}

// which returns the ids of those records that a query picks out.
func (s *Speller) which(ctx context.Context, query store.Query[questions[report], found[record.ID]], records []record.Record) (map[record.ID]bool, error) {
	reports := make([]report, len(records))
	for i := range records {
		r, t := &records[i], records[i].Teller
		reports[i] = report{slot{answer.Key{Thing: r.Thing, Attribute: r.Attribute}, t.Network, t.Source, t.JoinedBoot, t.Authority, t.Level}, r.Seq, r.ID()}
	}
	ids, err := ask(ctx, s.store, query, reports, func(r report) string { return r.Slot.Key.Thing })
	picked := make(map[record.ID]bool, len(ids))
	for _, id := range ids {
		picked[id] = true
	}
	return picked, err
}

type report struct {
	Slot slot
	Seq  uint64
	ID   record.ID
}

// A slot is a fact and a teller.
type slot struct {
	Key                                     answer.Key
	Network, Source, Boot, Authority, Level string
}

func (s slot) teller() *record.Teller {
	return record.Intern(s.Network, s.Source, s.Boot, s.Authority, s.Level)
}

var savedQuery = store.Query[questions[report], found[record.ID]]{
	Name: "saved",
	Run: func(_ context.Context, shards []store.Shard, reports questions[report]) (saved found[record.ID], _ error) {
		for _, shard := range shards {
			wanted, things := perhapsSaved(shard, reports[shard.Partition])
			if len(things) == 0 {
				continue
			}
			histories, err := shard.Histories(things)
			if err != nil {
				return nil, err
			}
			for _, history := range histories {
				for i := range history {
					if id := history[i].ID(); wanted[id] {
						saved = append(saved, id)
					}
				}
			}
		}
		return saved, nil
	},
}

// perhapsSaved spares the logs: a report that is numbered above its session's claims on its fact is new.
func perhapsSaved(shard store.Shard, reports []report) (ids map[record.ID]bool, things []string) {
	type highest struct {
		seq      uint64
		reported bool
	}
	ids, known := map[record.ID]bool{}, map[slot]highest{}
	for _, r := range reports {
		h, ok := known[r.Slot]
		if s := r.Slot; !ok {
			h.seq, h.reported = shard.Picture.HighestSeq(s.Key, s.teller())
			known[s] = h
		}
		if h.reported && r.Seq <= h.seq {
			ids[r.ID], things = true, append(things, r.Slot.Key.Thing)
		}
	}
	slices.Sort(things)
	return ids, slices.Compact(things)
}
