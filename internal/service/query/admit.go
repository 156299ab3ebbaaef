package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/run"
)

// An Admission is what Admit made of one record.
type Admission struct {
	Kept     bool  // it has been marked home-only
	Unplaced bool  // its location has been taken off
	Err      error // it is refused, or could not be checked, and must not be saved

	graced bool // it is a warning, and may overload its thing
}

// mostRounds bounds the looks at one batch, in which a record that is kept at home may keep another there.
const mostRounds = 5

var errTangled = fmt.Errorf("%w: the batch's reports speak of each other's home-only ones, and are checked a part at a time", rpc.ErrUnavailable)

// Admit decides the lane and the stamp of a source's unsaved records, behind a barrier. It marks as
// home-only those that would give a home-only report away, and gives one that is already held the
// lane and the stamp that it has. Those that would overload their thing lose their shapes, or else are refused.
// It returns nil, and asks nothing, if no record is in question.
func (r *Reader) Admit(ctx context.Context, records []record.Record, vouched []bool) []Admission {
	if !slices.ContainsFunc(records, func(rec record.Record) bool { return inQuestion(&rec) }) {
		return nil
	}
	admissions := make([]Admission, len(records))
	for round := range mostRounds {
		// Few citations name a home-only report, so no history is read for their sake until one has.
		thorough := round > 0
		ask := admitAskOf(records, vouched, admissions, thorough)
		if len(ask) == 0 {
			return admissions
		}
		citations, unplaced := r.askThings(ctx, records, ask, admissions)
		if !r.citeHome(ctx, records, citations, admissions, thorough) && !unplaced {
			return admissions
		}
	}
	// Those that are kept get saved, so the rest have less to wait for when they come again.
	for i := range records {
		if homeonly.NeedsCheck(&records[i]) && !errors.Is(admissions[i].Err, errOverloading) {
			admissions[i].Err = errTangled
		}
	}
	return admissions
}

func inQuestion(r *record.Record) bool {
	return homeonly.NeedsCheck(r) || r.Stamp.MayPrecedeItsEra() || run.IsLong(r)
}

// askThings judges each record by its own thing. It returns those that name something else, in order, and whether any lost its location.
func (r *Reader) askThings(ctx context.Context, records []record.Record, ask admitAsk, admissions []Admission) (citations []citing, unplaced bool) {
	replies, err := r.admitQuery().AskEach(ctx, r.store, slices.Sorted(maps.Keys(ask)), ask)
	var answered [record.Partitions]bool
	for _, reply := range replies {
		for _, p := range reply.Partitions {
			answered[p] = true
		}
		for _, i := range reply.Kept {
			records[i].HomeOnly, admissions[i].Kept = true, true
		}
		for i, stamp := range reply.Stamps {
			records[i].Stamp = stamp
		}
		for _, i := range reply.Overloading {
			r.refuse(&records[i], &admissions[i])
		}
		for _, i := range reply.Unplaced {
			records[i], admissions[i].Unplaced, unplaced = withoutLocation(records[i]), true, true
		}
		citations = append(citations, reply.Elsewhere...)
	}
	for p, runs := range ask {
		// What was lost may have been home-only. It may have been a plain report's first copy too, but no loss stops those.
		lost := r.store.Lost(p)
		for _, run := range runs {
			for _, i := range run.Places {
				if rec := &records[i]; !answered[p] && inQuestion(rec) {
					admissions[i].Err = cmp.Or(err, rpc.ErrUnavailable)
				} else if homeonly.NeedsCheck(rec) && admissions[i].Err == nil {
					admissions[i].Err = lost
				}
			}
		}
	}
	slices.SortFunc(citations, func(a, b citing) int { return cmp.Compare(a.Place, b.Place) })
	return citations, unplaced
}

// A placedRun is a batch's records of one thing, and their indexes in the batch.
type placedRun struct {
	Run      packedRun
	Places   []int
	Vouched  []bool
	Thorough bool // the thing's history is to be read if any of them names another report
}

type admitAsk map[record.Partition][]placedRun

// admitAskOf takes all the records of each thing that has one in question, since a report may come with its repeat or withdrawal.
func admitAskOf(records []record.Record, vouched []bool, admissions []Admission, thorough bool) admitAsk {
	things := map[string][]int{}
	for i := range records {
		if admissions[i].Err == nil && inQuestion(&records[i]) {
			things[records[i].Thing] = nil
		}
	}
	for i := range records {
		if places, asked := things[records[i].Thing]; asked && admissions[i].Err == nil {
			things[records[i].Thing] = append(places, i)
		}
	}
	ask := admitAsk{}
	for thing, places := range things {
		run, placed, p := make([]record.Record, len(places)), placedRun{Places: places, Vouched: make([]bool, len(places)), Thorough: thorough}, record.PartitionOf(thing)
		for n, i := range places {
			run[n], placed.Vouched[n] = records[i], vouched[i]
		}
		placed.Run = pack(run)
		ask[p] = append(ask[p], placed)
	}
	return ask
}

// Share keeps each store from being sent the records of all the others.
func (ask admitAsk) Share(parts []record.Partition) admitAsk { return store.ShareOf(ask, parts) }

// An admitReply names records by their indexes in the batch.
type admitReply struct {
	Partitions  []record.Partition // that it answers for
	Kept        []int
	Stamps      map[int]record.Stamp // of those that are held
	Elsewhere   []citing
	Overloading []int `cbor:",omitempty"`
	Unplaced    []int `cbor:",omitempty"`
}

func (r *Reader) admitQuery() store.Query[admitAsk, admitReply] {
	return store.Query[admitAsk, admitReply]{
		Name: "admit",
		Run: func(ctx context.Context, shards []store.Shard, ask admitAsk) (admitReply, error) {
			reply := admitReply{Stamps: map[int]record.Stamp{}}
			for _, shard := range shards {
				if err := r.admit(ctx, shard, ask[shard.Partition], &reply); err != nil {
					return admitReply{}, err
				}
				reply.Partitions = append(reply.Partitions, shard.Partition)
			}
			return reply, nil
		},
	}
}

// A candidate is a placedRun, unpacked.
type candidate struct {
	placedRun
	records []record.Record
	late    []int // see lateAmong
}

func (r *Reader) admit(ctx context.Context, shard store.Shard, runs []placedRun, reply *admitReply) error {
	candidates, things := make([]candidate, len(runs)), make([]string, len(runs))
	for i, placed := range runs {
		records, err := placed.Run.unpack()
		if err != nil {
			return err
		}
		candidates[i], things[i] = candidate{placedRun: placed, records: records}, records[0].Thing
	}
	release, err := shard.Picture.RoomFor(ctx, things)
	if err != nil {
		return err
	}
	defer release()
	for i := range candidates {
		candidates[i].late = lateAmong(shard, candidates[i].records)
	}
	if err := r.keepHome(ctx, shard, candidates, reply); err != nil {
		return err
	}
	// Being home-only is part of an id, so this comes second.
	var late []record.Record
	var places []int
	for _, c := range candidates {
		for _, n := range c.late {
			late, places = append(late, c.records[n]), append(places, c.Places[n])
		}
	}
	stamps, err := shard.Stamps(late)
	if err != nil {
		return err
	}
	for i := range late {
		if stamp, held := stamps[late[i].ID()]; held {
			reply.Stamps[places[i]] = stamp
		}
	}
	return noteOverloading(shard, candidates, reply)
}
