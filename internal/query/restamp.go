package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/rpc"
	"entente/internal/storage/run"
	"entente/internal/store"
)

// A Hint is what a request says of one record, and the record does not.
type Hint struct {
	Vouched    bool // its sender knows that what it speaks of is shareable
	Fickle     bool // a new stamp could make it look newer than it did at an earlier try
	Unmarked   bool // it is backdated, and so fickle, but has no mark of that
	Aged       bool // it is backdated by an age
	MayRestart bool // it is plain and fickle, and its device's clock may be reset with its numbering
}

// restamp gives a fickle record that is already held the stamp that it has, and amends those that would hide a graver report, or be hidden.
func (r *Reader) restamp(ctx context.Context, records []record.Record, hints []Hint, admissions []Admission) {
	ask := restampAskOf(records, hints, admissions)
	if len(ask) == 0 {
		return
	}
	replies, err := restampQuery.AskEach(ctx, r.store, slices.Sorted(maps.Keys(ask)), ask)
	for _, reply := range replies {
		for _, p := range reply.Partitions {
			delete(ask, p)
		}
		for i, stamp := range reply.Stamps {
			records[i].Stamp = stamp
		}
		for _, i := range reply.Marked {
			records[i].Confidence |= record.Backdated
		}
	}
	for _, runs := range ask {
		for _, run := range runs {
			fail(admissions, run.Places, cmp.Or(err, rpc.ErrUnavailable))
		}
	}
}

// A hintedRun is a batch's records of one thing, and their indexes in the batch.
type hintedRun struct {
	Run    packedRun
	Places []int
	Hints  []Hint
}

type restampAsk map[record.Partition][]hintedRun

// Share keeps each store from being sent the records of all the others.
func (ask restampAsk) Share(parts []record.Partition) restampAsk { return store.ShareOf(ask, parts) }

func restampAskOf(records []record.Record, hints []Hint, admissions []Admission) restampAsk {
	things := map[string][]int{}
	for i, h := range hints {
		if h.Unmarked || h.Fickle && records[i].Stamp.Earliest != record.NoEarliest {
			things[records[i].Thing] = nil
		}
	}
	for i := 0; i < len(records) && len(things) > 0; i++ {
		if places, asked := things[records[i].Thing]; asked && admissions[i].Err == nil {
			things[records[i].Thing] = append(places, i)
		}
	}
	ask := restampAsk{}
	for thing, places := range things {
		if p := record.PartitionOf(thing); places != nil {
			ask[p] = append(ask[p], hintedRun{pack(pick(records, places)), places, pick(hints, places)})
		}
	}
	return ask
}

type restampReply struct {
	Partitions []record.Partition   // that it answers for
	Stamps     map[int]record.Stamp // by index in the batch
	Marked     []int                // the unmarked ones that must have the mark
}

var restampQuery = store.Query[restampAsk, restampReply]{
	Name: "restamp",
	Run: func(_ context.Context, shards []store.Shard, ask restampAsk) (restampReply, error) {
		reply := restampReply{Stamps: map[int]record.Stamp{}}
		for _, shard := range shards {
			if err := restampIn(shard, ask[shard.Partition], &reply); err != nil {
				return restampReply{}, err
			}
			reply.Partitions = append(reply.Partitions, shard.Partition)
		}
		return reply, nil
	},
}

func restampIn(shard store.Shard, runs []hintedRun, reply *restampReply) error {
	var late []record.Record
	sent, outnumbered := make([][]record.Record, len(runs)), make([][]int, len(runs))
	for k, hinted := range runs {
		run, err := hinted.Run.unpack()
		if err != nil {
			return err
		}
		sent[k], outnumbered[k] = run, outnumberedAmong(shard, run, func(n int) bool { return hinted.Hints[n].Fickle })
		late = append(late, pick(run, outnumbered[k])...)
	}
	stamps, err := shard.Stamps(late)
	for k, hinted := range runs {
		run, held := slices.Clone(sent[k]), map[int]bool{}
		for _, n := range outnumbered[k] {
			if stamp, ok := stamps[run[n].ID()]; ok {
				run[n].Stamp, held[n] = stampOfCopy(shard, &run[n], stamp), true
			}
		}
		keepGraverHeard(shard, run, hinted.Hints, held)
		for n, place := range hinted.Places {
			if run[n].Stamp != sent[k][n].Stamp {
				reply.Stamps[place] = run[n].Stamp
			}
			if run[n].Confidence != sent[k][n].Confidence {
				reply.Marked = append(reply.Marked, place)
			}
		}
	}
	return err
}

// stampOfCopy returns the stamp for a record that is held under another. With no reading of its device's clock,
// one that is provably later is either a retry under a newer token, or is said anew under an old number.
func stampOfCopy(shard store.Shard, rec *record.Record, held record.Stamp) record.Stamp {
	stamp := rec.Stamp
	if rec.ObservedAt != record.NoReading || stamp.MayPrecedeItsEra() || stamp.Era == held.Era && stamp.Earliest <= held.Latest {
		return held
	}
	rule := shard.Picture.Policy().Rule(rec.Thing, rec.Attribute)
	said := rule.Read(rec.Value)
	if said.Sense.Warns() {
		return stamp
	}
	told := shard.Picture.ClaimsOfSession(answer.Key{Thing: rec.Thing, Attribute: rec.Attribute}, rec.Teller)
	if slices.ContainsFunc(told, func(c run.Claim) bool {
		return c.Seq > rec.Seq && (!c.HomeOnly || rec.HomeOnly) && rule.Lifts(c.Value, rec.Value)
	}) {
		stamp.Earliest = record.NoEarliest // so it contests its fact, and answers no hazard
		return stamp
	}
	return held
}
