package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// An all-clear must not stand abroad for want of a withdrawal that was kept at home. Each may be admitted before
// the other is saved. So both writes look again once they are saved, and at least one of them then sees the other.

// Write admits a source's unsaved records, and saves those that it can. An Err means that one is not known to be saved.
func (r *Reader) Write(ctx context.Context, records []record.Record, hints []Hint) []Admission {
	admissions, policy := make([]Admission, len(records)), r.store.Policy()
	vouched := make([]bool, len(records))
	var reassuring []int
	for i := range records {
		if vouched[i] = hints[i].Vouched; homeonly.Reassures(&records[i], policy) {
			reassuring = append(reassuring, i)
		}
	}
	r.keepOvertaken(ctx, records, admissions, slices.DeleteFunc(slices.Clone(reassuring), func(i int) bool { return inQuestion(&records[i]) }))
	for i, a := range r.Admit(ctx, records, vouched) {
		admissions[i] = Admission{Kept: admissions[i].Kept || a.Kept, Unplaced: a.Unplaced, Err: cmp.Or(a.Err, admissions[i].Err)}
	}
	r.restamp(ctx, records, hints, admissions) // being home-only is part of an id, so this comes after
	noted := r.save(ctx, records, admissions)
	unsettled := r.withdrawnAtHome(ctx, records, admissions, slices.DeleteFunc(reassuring, func(i int) bool { return admissions[i].Err != nil }))
	for _, i := range noted {
		if admissions[i].Err == nil {
			unsettled[records[i].Thing] = append(unsettled[records[i].Thing], i)
		}
	}
	r.sendOwed(ctx, admissions, unsettled)
	return admissions
}

// keepOvertaken marks as home-only those of some plain all-clears that a home-only withdrawal takes back. Few have one
// on their fact, so it first asks by name alone.
func (r *Reader) keepOvertaken(ctx context.Context, records []record.Record, admissions []Admission, places []int) {
	withdrawn := r.withdrawnAtHome(ctx, records, admissions, places)
	if len(withdrawn) == 0 {
		return
	}
	ask := admitAsk{}
	for thing, places := range withdrawn {
		p := record.PartitionOf(thing)
		ask[p] = append(ask[p], placedRun{Run: pack(pick(records, places)), Places: places, Vouched: make([]bool, len(places))})
	}
	replies, err := r.admitQuery().AskEach(ctx, r.store, slices.Sorted(maps.Keys(ask)), ask)
	for _, reply := range replies {
		for _, i := range reply.Kept {
			records[i].HomeOnly, admissions[i].Kept = true, true
		}
	}
	if err != nil {
		for _, places := range withdrawn {
			fail(admissions, places, err)
		}
	}
}

// withdrawnAtHome returns, by thing, those of some records that a home-only withdrawal might take back. It fails those for which it cannot tell.
func (r *Reader) withdrawnAtHome(ctx context.Context, records []record.Record, admissions []Admission, places []int) map[string][]int {
	if len(places) == 0 {
		return map[string][]int{}
	}
	ask, parts := withdrawalsAsk{}, make([]record.Partition, len(places))
	for n, i := range places {
		parts[n] = record.PartitionOf(records[i].Thing)
		ask[parts[n]] = append(ask[parts[n]], homeonly.WithdrawalsOf(&records[i]))
	}
	replies, err := r.withdrawalsQuery().AskEach(ctx, r.store, slices.Sorted(maps.Keys(ask)), ask)
	var answered [record.Partitions]bool
	held, withdrawn := map[homeonly.Withdrawals]bool{}, map[string][]int{}
	for _, reply := range replies {
		for p, names := range reply {
			answered[p] = true
			for _, name := range names {
				held[name] = true
			}
		}
	}
	for n, i := range places {
		if rec := &records[i]; !answered[parts[n]] {
			admissions[i].Err = cmp.Or(err, rpc.ErrUnavailable)
		} else if held[homeonly.WithdrawalsOf(rec)] {
			withdrawn[rec.Thing] = append(withdrawn[rec.Thing], i)
		}
	}
	return withdrawn
}

func fail(admissions []Admission, places []int, err error) {
	for _, i := range places {
		admissions[i].Err = err
	}
}

// save saves the records that were admitted, and returns the places of the withdrawals that were kept at home.
// Each of those first gets a note, so that none is held without one.
func (r *Reader) save(ctx context.Context, records []record.Record, admissions []Admission) (noted []int) {
	var notes []record.Record
	for i, a := range admissions {
		if a.Err == nil && a.Kept && homeonly.Withdraws(&records[i]) {
			notes, noted = append(notes, noteOfKeeping(&records[i])), append(noted, i)
		}
	}
	for n, err := range r.store.Save(ctx, notes) {
		admissions[noted[n]].Err = err
	}
	places := make([]int, 0, len(records))
	for i, a := range admissions {
		if a.Err == nil {
			places = append(places, i)
		}
	}
	checked := records
	if len(places) < len(records) {
		checked = pick(records, places)
	}
	for n, err := range r.store.Save(ctx, checked) {
		admissions[places[n]].Err = err
	}
	return noted
}

func pick[T any](all []T, places []int) []T {
	some := make([]T, len(places))
	for n, i := range places {
		some[n] = all[i]
	}
	return some
}

// noteOfKeeping returns the private record which says that a store, and not its sender, made a withdrawal home-only.
func noteOfKeeping(w *record.Record) record.Record {
	return record.Record{
		Thing: keepingsOf(w.Thing), Attribute: "kept", Value: record.TextValue(w.ID().String()),
		Teller: w.Teller, ObservedAt: record.NoReading, HomeOnly: true,
	}
}

// keepingsOf names the private thing that has a thing's notes.
func keepingsOf(thing string) string { return beside(thing, stemOfKeepings(thing)) }

// beside ends a stem with the first number that puts it in a thing's partition, so that a write needs no other.
func beside(thing, stem string) string {
	p := record.PartitionOf(thing)
	for n := 0; ; n++ {
		if name := stem + strconv.Itoa(n); record.PartitionOf(name) == p {
			return name
		}
	}
}

const keepingsPrefix = store.PrivatePrefix + "kept/"

// stemOfKeepings is keepingsOf up to its last slash, and far cheaper.
func stemOfKeepings(thing string) string {
	digest := sha256.Sum256([]byte(thing))
	return fmt.Sprintf("%s%x/", keepingsPrefix, digest[:16])
}

// sendOwed saves the withdrawals that are owed on some things. Where it cannot, it fails the thing's records.
func (r *Reader) sendOwed(ctx context.Context, admissions []Admission, withdrawn map[string][]int) {
	if len(withdrawn) == 0 {
		return
	}
	ask := owedAsk{}
	for thing := range withdrawn {
		p := record.PartitionOf(thing)
		ask[p] = append(ask[p], thing)
	}
	replies, err := owedQuery.AskEach(ctx, r.store, slices.Sorted(maps.Keys(ask)), ask)
	var owed []record.Record
	for _, run := range slices.Concat(replies...) {
		twins, why := run.unpack()
		owed, err = append(owed, twins...), cmp.Or(err, why)
	}
	if err = cmp.Or(err, cmp.Or(r.store.Save(ctx, owed)...)); err != nil {
		for _, places := range withdrawn {
			fail(admissions, places, err)
		}
	}
}

// A withdrawalsAsk is answered with its own names that are held, and an entry for each partition that was looked at.
type withdrawalsAsk map[record.Partition][]homeonly.Withdrawals

// Share keeps each store from being sent the names of all the others.
func (ask withdrawalsAsk) Share(parts []record.Partition) withdrawalsAsk {
	return store.ShareOf(ask, parts)
}

func (r *Reader) withdrawalsQuery() store.Query[withdrawalsAsk, withdrawalsAsk] {
	return store.Query[withdrawalsAsk, withdrawalsAsk]{
		Name: "withdrawn-at-home",
		Run: func(ctx context.Context, shards []store.Shard, ask withdrawalsAsk) (withdrawalsAsk, error) {
			reply := withdrawalsAsk{}
			for _, shard := range shards {
				cited := make([]homeonly.Citation, len(ask[shard.Partition]))
				for i, name := range ask[shard.Partition] {
					cited[i].Withdrawals = name
				}
				held, err := r.heldAtHome(ctx, shard, cited)
				if err != nil {
					return nil, err
				}
				names := make([]homeonly.Withdrawals, len(held))
				for i := range held {
					names[i] = held[i].Withdrawals
				}
				reply[shard.Partition] = names
			}
			return reply, nil
		},
	}
}

type owedAsk map[record.Partition][]string

var owedQuery = store.Query[owedAsk, []packedRun]{
	Name: "owed",
	Run: func(_ context.Context, shards []store.Shard, ask owedAsk) (runs []packedRun, _ error) {
		for _, shard := range shards {
			for _, thing := range ask[shard.Partition] {
				twins, err := owedOn(shard, thing, "")
				if err != nil {
					return nil, err
				}
				if twins != nil {
					runs = append(runs, pack(twins))
				}
			}
		}
		return runs, nil
	},
}

// owedOn returns the withdrawals that are owed on a thing, by the records of one network or, if none is given, of all.
func owedOn(shard store.Shard, thing, network string) ([]record.Record, error) {
	notes, err := shard.History(keepingsOf(thing))
	if err != nil || len(notes) == 0 {
		return nil, err
	}
	history, err := shard.History(thing)
	if err != nil {
		return nil, err
	}
	history = slices.DeleteFunc(history, func(r record.Record) bool { return network != "" && r.Teller.Network != network })
	kept := map[string]bool{}
	for i := range notes {
		kept[notes[i].Value.Text] = true
	}
	return homeonly.NewThing(shard.Picture.Policy(), history).Owed(func(w *record.Record) bool { return kept[w.ID().String()] }), nil
}
