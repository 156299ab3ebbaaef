package roster

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"entente/internal/record"
	"entente/internal/store"
)

type key struct{ Thing, Attribute string }

// An entry is one value of a private thing's attribute.
type entry struct {
	key
	Value string
}

// names are private things, by partition.
type names map[record.Partition][]string

// Share keeps each store from being sent the names of all the others.
func (all names) Share(parts []record.Partition) names { return store.ShareOf(all, parts) }

// lookUp returns every entry of the things named.
var lookUp = store.Query[names, []entry]{
	Name: "roster/look-up",
	Run: func(_ context.Context, shards []store.Shard, things names) (found []entry, _ error) {
		for _, shard := range shards {
			histories, err := shard.Histories(slices.Compact(slices.Sorted(slices.Values(things[shard.Partition]))))
			if err != nil {
				return nil, err
			}
			for thing, history := range histories {
				for _, r := range history {
					found = append(found, entry{key{thing, strings.Clone(r.Attribute)}, strings.Clone(r.Value.Text)})
				}
			}
		}
		return found, nil
	},
}

// read returns all values held for the entries' things, as a majority knows them.
func (r *Roster) read(ctx context.Context, entries []entry) (map[key][]string, error) {
	held := map[key][]string{}
	if len(entries) == 0 {
		return held, nil
	}
	things := names{}
	for _, e := range entries {
		p := record.PartitionOf(e.Thing)
		things[p] = append(things[p], e.Thing)
	}
	answers, _, err := lookUp.Ask(ctx, r.store, slices.Sorted(maps.Keys(things)), false, things)
	for _, e := range slices.Concat(answers...) {
		held[e.key] = append(held[e.key], e.Value)
	}
	return held, err
}

func (r *Roster) write(ctx context.Context, entries []entry) error {
	if len(entries) == 0 {
		return nil
	}
	records := make([]record.Record, len(entries))
	for i, e := range entries {
		records[i] = record.Record{
			Thing: e.Thing, Attribute: e.Attribute, Value: record.TextValue(e.Value),
			Teller: r.teller, ObservedAt: record.NoReading, HomeOnly: true,
		}
	}
	return cmp.Or(r.store.Save(ctx, records)...)
}

// claim makes each entry the only value of its key. It returns, for each, "" or
// a rival value that stands in its way.
func (r *Roster) claim(ctx context.Context, entries []entry) (rivals []string, err error) {
	rivals = make([]string, len(entries))
	rival := func(held map[key][]string, i int) bool {
		for _, value := range held[entries[i].key] {
			if value != entries[i].Value {
				rivals[i] = value
			}
		}
		return rivals[i] != ""
	}
	// Looking first keeps a latecomer from spoiling what is settled.
	held, err := r.read(ctx, entries)
	if err != nil {
		return nil, err
	}
	var wanted []entry
	for i, e := range entries {
		// An entry that is there already is written again: its first write may have reached only a minority.
		if !rival(held, i) {
			wanted, held[e.key] = append(wanted, e), append(held[e.key], e.Value)
		}
	}
	if err := r.write(ctx, wanted); err != nil {
		return nil, err
	}
	if held, err = r.read(ctx, wanted); err != nil {
		return nil, err
	}
	for i := range entries {
		rival(held, i)
	}
	return rivals, nil
}
