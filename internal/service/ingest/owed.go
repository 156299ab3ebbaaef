package ingest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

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
// A warning that is kept at home goes the same way. What is then owed is a notice; see package homeonly.

const linkedPatience = 2 * time.Second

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
	linked, err := s.sendOwed(ctx, things)
	unsettled.fail(err)
	if linked != nil {
		// No write fails or waits long for another id's partition. SendDebts tries again.
		ctx, cancel := context.WithTimeout(ctx, linkedPatience)
		defer cancel()
		_ = s.sendOwedAcrossLinks(ctx, linked, map[string]debtMark{})
	}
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

// sendOwed saves the withdrawals and notices that are owed on some things. It returns those that may owe more under other ids.
func (s *Service) sendOwed(ctx context.Context, things []string) (linked []string, _ error) {
	if len(things) == 0 {
		return nil, nil
	}
	ask := byPartition(things)
	replies, _, err := owedQuery.Ask(ctx, s.store, slices.Sorted(maps.Keys(ask)), ask)
	var owed []record.Record
	for _, reply := range replies {
		linked = append(linked, reply.Linked...)
		for _, run := range reply.Runs {
			copies, why := run.Unpack()
			owed, err = append(owed, copies...), cmp.Or(err, why)
		}
	}
	slices.Sort(linked)
	return slices.Compact(linked), cmp.Or(err, cmp.Or(s.store.Save(ctx, record.Distinct(owed))...))
}

type owedAsk map[record.Partition][]string

func byPartition(things []string) owedAsk {
	ask := owedAsk{}
	for _, thing := range slices.Compact(slices.Sorted(slices.Values(things))) {
		p := record.PartitionOf(thing)
		ask[p] = append(ask[p], thing)
	}
	return ask
}

type owedReply struct {
	Runs   []record.Packed
	Linked []string
}

var owedQuery = store.MajorityQuery[owedAsk, owedReply]{
	Name: "owed",
	Run: func(_ context.Context, shards []store.Shard, ask owedAsk) (reply owedReply, _ error) {
		for _, shard := range shards {
			for _, thing := range ask[shard.Partition] {
				on, err := owedOn(shard, thing, "")
				if err != nil {
					return reply, err
				}
				if on.owed != nil {
					reply.Runs = append(reply.Runs, record.Pack(on.owed))
				}
				if on.linked {
					reply.Linked = append(reply.Linked, thing)
				}
			}
		}
		return reply, nil
	},
}

// An account is how a thing with notes of keeping stands.
type account struct {
	owed      []record.Record
	waiting   int  // repeats that wait for their originals
	unchecked bool // it has a warning that waits for releaseUnchecked
	linked    bool // it has a statement on a link, and a kept report that may need a notice
}

// owedOn returns a thing's account, by the records of one network or, if none is given, of all.
func owedOn(shard store.Shard, thing, network string) (a account, _ error) {
	notes, err := shard.History(keepingsOf(thing))
	if err != nil || len(notes) == 0 {
		return a, err
	}
	history, err := shard.History(thing)
	if err != nil {
		return a, err
	}
	kept := keptBy(notes)
	a.linked = slices.ContainsFunc(history, func(r record.Record) bool { return record.IsLink(r.Attribute) }) &&
		slices.ContainsFunc(history, func(r record.Record) bool { return r.HomeOnly && homeonly.MayNeedNotice(&r) && kept.has(&r) })
	if network != "" {
		history = madeBy(network, history)
	}
	policy, awaits := shard.Picture.Policy(), func(r *record.Record) bool { return kept[r.ID().String()] }
	isUnchecked := uncheckedBy(notes)
	released, waiting := homeonly.Awaited(policy, history, func(r *record.Record) bool { return awaits(r) && !isUnchecked(*r) })
	a.unchecked = slices.ContainsFunc(history, isUnchecked) && heldBackOf(shard, history, kept, isUnchecked) != nil
	// A held withdrawal is released whole, and needs no bare twin.
	owed := homeonly.NewThing(policy, history).Owed(func(r *record.Record) bool { return kept.has(r) && (!awaits(r) || !homeonly.Withdraws(r)) })
	a.owed, a.waiting = append(owed, released...), waiting
	return a, nil
}

func madeBy(network string, records []record.Record) []record.Record {
	return slices.DeleteFunc(records, func(r record.Record) bool { return r.Teller.Network != network })
}

// keptIDs has the id of each report that a store kept at home, and whether it is a repeat that is held.
type keptIDs map[string]bool

func keptBy(notes []record.Record) keptIDs {
	kept := keptIDs{}
	for _, note := range notes {
		kept[note.Value.Text] = kept[note.Value.Text] || note.Attribute == awaitsOriginal
	}
	return kept
}

func (k keptIDs) has(r *record.Record) bool {
	_, has := k[r.ID().String()]
	return has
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
