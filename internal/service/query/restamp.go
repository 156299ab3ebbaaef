package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// A Hint is what a request says of one record, and the record does not.
type Hint struct {
	Vouched bool // its sender knows that what it speaks of is shareable
	Fickle  bool // a new stamp could make it look newer than it did at an earlier try
}

// restamp gives a fickle record that is already held the stamp that it has.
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
		for _, i := range reply.AsTold {
			records[i] = *records[i].AsTold()
		}
	}
	for _, runs := range ask {
		for _, run := range runs {
			fail(admissions, run.Places, cmp.Or(err, rpc.ErrUnavailable))
		}
	}
}

// A fickleRun is a batch's fickle records of one thing, and their indexes in the batch.
type fickleRun struct {
	Run    packedRun
	Places []int
}

type restampAsk map[record.Partition][]fickleRun

// Share keeps each store from being sent the records of all the others.
func (ask restampAsk) Share(parts []record.Partition) restampAsk { return store.ShareOf(ask, parts) }

func restampAskOf(records []record.Record, hints []Hint, admissions []Admission) restampAsk {
	things := map[string][]int{}
	for i, h := range hints {
		// Admit has looked for those with no earliest, in the form that they have now.
		if r := &records[i]; h.Fickle && admissions[i].Err == nil && (r.Stamp.Earliest != record.NoEarliest || r.AsTold() != r) {
			things[r.Thing] = append(things[r.Thing], i)
		}
	}
	ask := restampAsk{}
	for thing, places := range things {
		p := record.PartitionOf(thing)
		ask[p] = append(ask[p], fickleRun{pack(pick(records, places)), places})
	}
	return ask
}

type restampReply struct {
	Partitions []record.Partition   // that it answers for
	Stamps     map[int]record.Stamp // by index in the batch
	AsTold     []int                // those that an earlier release has saved, and so under another id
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

func restampIn(shard store.Shard, runs []fickleRun, reply *restampReply) error {
	var late, sought []record.Record
	var places []int
	for _, fickle := range runs {
		run, err := fickle.Run.unpack()
		if err != nil {
			return err
		}
		for _, n := range outnumberedAmong(shard, run, func(int) bool { return true }) {
			late, places, sought = append(late, run[n]), append(places, fickle.Places[n]), append(sought, run[n])
			if told := run[n].AsTold(); told != &run[n] {
				sought = append(sought, *told)
			}
		}
	}
	stamps, err := shard.Stamps(sought)
	for i := range late {
		if stamp, held := stamps[late[i].ID()]; held {
			reply.Stamps[places[i]] = stampOfCopy(shard, &late[i], stamp)
		} else if stamp, held := stamps[late[i].AsTold().ID()]; held {
			reply.Stamps[places[i]], reply.AsTold = stamp, append(reply.AsTold, places[i])
		}
	}
	return err
}

// stampOfCopy returns the stamp for a record that is held under another. With no reading of its device's clock,
// one that is provably later is either a retry under a newer token, or is said anew under an old number.
func stampOfCopy(shard store.Shard, rec *record.Record, held record.Stamp) record.Stamp {
	stamp, rule := rec.Stamp, shard.Picture.Policy().Rule(rec.Thing, rec.Attribute)
	switch {
	case record.IsDoubt(rec.Confidence), rec.AsTold().ObservedAt != record.NoReading, stamp.MayPrecedeItsEra(), stamp.Era == held.Era && stamp.Earliest <= held.Latest:
		return held
	case rule.Sense(rec.Value).Warns():
		return stamp
	case rule.Lifts(record.Value{Kind: record.Withdrawn}, rec.Value):
		stamp.Earliest = record.NoEarliest // true of both, so a restriction or limit is heard, and answers no hazard
		return stamp
	}
	return held
}
