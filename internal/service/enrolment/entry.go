package enrolment

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// withdrawnAttribute takes back the entry of the same thing and attempt whose value has this digest.
const withdrawnAttribute = "withdrawn 1"

type key struct{ Thing, Attribute string }

// An entry is one value of a private thing's attribute.
type entry struct {
	key
	Value string
	// Attempt tells one claim of a value from another. It is the record's Seq, and 0 in the first release.
	Attempt   uint64
	Withdrawn bool
	// Early means that a release before 0.5.0 wrote it, which gave some tokens no serial.
	Early bool
}

func (e entry) withdrawal() entry {
	return entry{key: key{e.Thing, withdrawnAttribute}, Value: digest(e.Value), Attempt: e.Attempt}
}

// entriesOf reads one thing's history.
func entriesOf(history []record.Record) (entries []entry) {
	withdrawals := map[entry]bool{}
	for _, r := range history {
		e := entry{key: key{strings.Clone(r.Thing), strings.Clone(r.Attribute)}, Value: strings.Clone(r.Value.Text), Attempt: r.Seq}
		if e.Attribute == withdrawnAttribute {
			withdrawals[e] = true
		} else {
			e.Early = r.Teller.Boot == earlyBoot
			entries = append(entries, e)
		}
	}
	for i, e := range entries {
		entries[i].Withdrawn = len(withdrawals) > 0 && withdrawals[e.withdrawal()]
	}
	return entries
}

// standing returns, sorted and once each, the values of an attribute that have not been withdrawn.
func standing(entries []entry, attribute string) (values []string) {
	for _, e := range entries {
		if e.Attribute == attribute && !e.Withdrawn {
			values = append(values, e.Value)
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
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
			for _, history := range histories {
				found = append(found, entriesOf(history)...)
			}
		}
		return found, nil
	},
}

// read returns all that is held of some things, as a majority knows them.
func (r *Roster) read(ctx context.Context, things ...string) (map[string][]entry, error) {
	held, _, err := r.readWithDoubt(ctx, things...)
	return held, err
}

// readWithDoubt also reports whether a replica that is away may know more.
func (r *Roster) readWithDoubt(ctx context.Context, things ...string) (_ map[string][]entry, unconfirmed bool, _ error) {
	held := map[string][]entry{}
	if len(things) == 0 {
		return held, false, nil
	}
	asked := names{}
	for _, thing := range things {
		p := record.PartitionOf(thing)
		asked[p] = append(asked[p], thing)
	}
	answers, fresh, err := lookUp.Ask(ctx, r.store, slices.Sorted(maps.Keys(asked)), false, asked)
	for _, e := range slices.Concat(answers...) {
		held[e.Thing] = append(held[e.Thing], e)
	}
	return held, fresh.Unconfirmed, err
}

func thingsOf(entries []entry) []string {
	things := make([]string, len(entries))
	for i, e := range entries {
		things[i] = e.Thing
	}
	return things
}

func (r *Roster) write(ctx context.Context, entries []entry) error {
	if len(entries) == 0 {
		return nil
	}
	records := make([]record.Record, len(entries))
	for i, e := range entries {
		records[i] = record.Record{
			Thing: e.Thing, Attribute: e.Attribute, Value: record.TextValue(e.Value), Seq: e.Attempt,
			Teller: r.teller, ObservedAt: record.NoReading, HomeOnly: true,
		}
	}
	return cmp.Or(r.store.Save(ctx, records)...)
}
