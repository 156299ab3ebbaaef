package ingest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// An all-clear must not stand abroad for want of a withdrawal that was kept at home. Each may be decided before
// the other is saved. So both writes look again once they are saved, and at least one of them then sees the other.
//
// The all-clear's look is taken by each replica of its majority as it appends, which is before the all-clear is saved. So a read barrier
// would not do for the withdrawal: it could meet a replica that has neither yet. Each replica of a majority takes the withdrawal, and
// then looks. One of those is in the all-clear's majority, and whichever it took second finds the other.
//
// A warning that is kept at home goes the same way. What is then owed is a notice; see homeonly.NoticeSource.

// releaseWithdrawals takes that second look for some saved rows. It fails those for which it cannot.
func (s *Service) releaseWithdrawals(ctx context.Context, saved rows) {
	allClears := saved.where(func(row *Row) bool { return row.Flags.Has(writes.CheckAgain) && !row.HomeOnly })
	withdrawn, unanswered, why := s.withdrawnQuery().ask(ctx, s.store, allClears, false)
	unanswered.fail(why)
	unsettled := saved.where(func(row *Row) bool { return withdrawn[row] || row.mayLeaveAllClear() })
	things := make([]string, len(unsettled))
	for i, row := range unsettled {
		things[i] = row.Thing
	}
	slices.Sort(things)
	unsettled.fail(s.sendOwed(ctx, slices.Compact(things)))
}

// withdrawnQuery finds the rows that a home-only withdrawal might take back.
func (s *Service) withdrawnQuery() rowQuery[bool] {
	return newRowQuery("withdrawn-at-home", s.home, func(ctx context.Context, shard store.Shard, rows []*writes.Row, _ bool) (map[int]bool, error) {
		held, err := s.replica(ctx, shard)
		return indexesWhere(rows, held.mayWithdraw), err
	})
}

func (x *homeIndex) mayWithdraw(r *record.Record) bool {
	return x.used.Load() && x.homeOnly(homeonly.Citation{Withdrawals: homeonly.WithdrawalsOf(r)})
}

func indexesWhere(rows []*writes.Row, is func(*record.Record) bool) map[int]bool {
	found := map[int]bool{}
	for i := range rows {
		if is(&rows[i].Record) {
			found[i] = true
		}
	}
	return found
}

// sendOwed saves the withdrawals and notices that are owed on some things.
func (s *Service) sendOwed(ctx context.Context, things []string) error {
	if len(things) == 0 {
		return nil
	}
	ask := owedAsk{}
	for _, thing := range things {
		p := record.PartitionOf(thing)
		ask[p] = append(ask[p], thing)
	}
	replies, err := owedQuery.AskMajority(ctx, s.store, slices.Sorted(maps.Keys(ask)), ask)
	var owed []record.Record
	for _, run := range slices.Concat(replies...) {
		copies, why := run.Unpack()
		owed, err = append(owed, copies...), cmp.Or(err, why)
	}
	return cmp.Or(err, cmp.Or(s.store.Save(ctx, record.Distinct(owed))...))
}

type owedAsk map[record.Partition][]string

var owedQuery = store.Query[owedAsk, []record.Packed]{
	Name: "owed",
	Run: func(_ context.Context, shards []store.Shard, ask owedAsk) (runs []record.Packed, _ error) {
		for _, shard := range shards {
			for _, thing := range ask[shard.Partition] {
				twins, _, err := owedOn(shard, thing, "")
				if err != nil {
					return nil, err
				}
				if twins != nil {
					runs = append(runs, record.Pack(twins))
				}
			}
		}
		return runs, nil
	},
}

// owedOn returns the records that are owed on a thing, by the records of one network or, if none is given, of all.
// It also counts the repeats that wait for their originals.
func owedOn(shard store.Shard, thing, network string) (owed []record.Record, waiting int, _ error) {
	notes, err := shard.History(keepingsOf(thing))
	if err != nil || len(notes) == 0 {
		return nil, 0, err
	}
	history, err := shard.History(thing)
	if err != nil {
		return nil, 0, err
	}
	history = slices.DeleteFunc(history, func(r record.Record) bool { return network != "" && r.Teller.Network != network })
	kept, awaits := map[string]bool{}, map[string]bool{}
	for _, note := range notes {
		id := note.Value.Text
		kept[id], awaits[id] = true, awaits[id] || note.Attribute == awaitsOriginal
	}
	owed = homeonly.NewThing(shard.Picture.Policy(), history).Owed(func(w *record.Record) bool { return kept[w.ID().String()] })
	released, waiting := homeonly.Awaited(history, func(r *record.Record) bool { return awaits[r.ID().String()] })
	return append(owed, released...), waiting, nil
}

// awaitsOriginal is the attribute of the note for a repeat that is held; see lost.go.
const awaitsOriginal = "awaits"

// noteOfKeeping returns the private record which says that a store, and not its sender, made a report home-only.
func noteOfKeeping(w *record.Record) record.Record {
	return record.Record{
		Thing: keepingsOf(w.Thing), Attribute: "kept", Value: record.TextValue(w.ID().String()),
		Teller: w.Teller, ObservedAt: record.NoReading, HomeOnly: true,
	}
}

// keepingsOf names the private thing that has a thing's notes.
func keepingsOf(thing string) string { return store.Beside(thing, stemOfKeepings(thing)) }

const keepingsPrefix = store.PrivatePrefix + "kept/"

// stemOfKeepings is keepingsOf up to its last slash, and far cheaper.
func stemOfKeepings(thing string) string {
	digest := sha256.Sum256([]byte(thing))
	return fmt.Sprintf("%s%x/", keepingsPrefix, digest[:16])
}
