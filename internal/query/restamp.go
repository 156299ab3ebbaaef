package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/rpc"
	"entente/internal/store"
	"entente/internal/verdict"
)

// A Hint is what a request says of one record, and the record does not.
type Hint struct {
	Vouched bool // its sender knows that what it speaks of is shareable
	Fickle  bool // at an earlier try, its stamp might have begun earlier
	Aged    bool // it was seen over LeastAge before it was told
}

// restamp gives a fickle or aged record that is already held the stamp that it has. It widens that
// of any other aged one, where it would otherwise erase a report that may have been seen later.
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
		if (h.Fickle || h.Aged) && records[i].Stamp.Earliest != record.NoEarliest {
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
}

var restampQuery = store.Query[restampAsk, restampReply]{
	Name: "restamp",
	Run: func(_ context.Context, shards []store.Shard, ask restampAsk) (restampReply, error) {
		reply := restampReply{Stamps: map[int]record.Stamp{}}
		for _, shard := range shards {
			if err := restampIn(shard, ask[shard.Partition], reply.Stamps); err != nil {
				return restampReply{}, err
			}
			reply.Partitions = append(reply.Partitions, shard.Partition)
		}
		return reply, nil
	},
}

func restampIn(shard store.Shard, runs []hintedRun, stamps map[int]record.Stamp) error {
	var late []record.Record
	var places []int
	for _, hinted := range runs {
		run, err := hinted.Run.unpack()
		if err != nil {
			return err
		}
		for _, n := range outnumberedAmong(shard, run, func(n int) bool { return hinted.Hints[n].Fickle || hinted.Hints[n].Aged }) {
			late, places = append(late, run[n]), append(places, hinted.Places[n])
		}
		widenAged(shard, run, hinted, stamps)
	}
	held, err := shard.Stamps(late)
	for n := range late {
		// With no reading of its device's clock, one that is provably later is said anew, under an old number.
		rec := &late[n]
		if stamp, ok := held[rec.ID()]; ok && (rec.ObservedAt != record.NoReading || rec.Stamp.MayPrecedeItsEra() || rec.Stamp.Era == stamp.Era && rec.Stamp.Earliest <= stamp.Latest) {
			stamps[places[n]] = stamp
		}
	}
	return err
}

// LeastAge is twice the margin of the rule's step 3.4, which compares the middles of stamps.
const LeastAge = 10 * time.Second

// widenAged makes an aged report begin before each lower number of its session that is graver and ends well after it.
// That one may only seem older for having an old time token. The rule then keeps it in sight, and a wider stamp is still true.
func widenAged(shard store.Shard, run []record.Record, hinted hintedRun, stamps map[int]record.Stamp) {
	told := map[stream][]verdict.Claim{}
	for n := range run {
		if s := streamOf(&run[n]); hinted.Hints[n].Aged && told[s] == nil {
			told[s] = append([]verdict.Claim{}, shard.Picture.ClaimsOfSession(answer.Key{Thing: run[n].Thing, Attribute: s.attribute}, run[n].Teller)...)
		}
	}
	order := make([]int, len(run))
	for n := range order {
		order[n] = n
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(run[a].Seq, run[b].Seq) })
	for _, n := range order {
		y, s := verdict.ClaimOf(&run[n]), streamOf(&run[n])
		if told[s] == nil || y.Lineage != verdict.FirstHand {
			continue
		}
		rule := shard.Picture.Policy().Rule(run[n].Thing, s.attribute)
		said := rule.Read(y.Value)
		for _, x := range told[s] {
			if before := rule.Read(x.Value); hinted.Hints[n].Aged && x.Lineage == verdict.FirstHand && x.Seq < y.Seq && before.Graver(&said) && x.Stamp.Era == y.Stamp.Era &&
				x.Stamp.Earliest != record.NoEarliest && x.Stamp.Earliest <= y.Stamp.Earliest && x.Stamp.Latest-int32(LeastAge/record.Tick) > y.Stamp.Latest {
				y.Stamp.Earliest = x.Stamp.Earliest - 1
				stamps[hinted.Places[n]] = y.Stamp
			}
		}
		told[s] = append(slices.DeleteFunc(told[s], func(x verdict.Claim) bool { return verdict.Supersedes(&y, &x) }), y)
	}
}
