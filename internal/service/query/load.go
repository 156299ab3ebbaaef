package query

import (
	"context"
	"fmt"
	"slices"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/storage/run"
)

const tooHeavy = "this source has its share of the long values, citations and shapes that can stand on one thing, which is at most %d MiB; send the report short"

var (
	errOverloading  = fmt.Errorf("%w: "+tooHeavy, rpc.ErrRefused, picture.MostLoad>>20)
	errHeavyWarning = fmt.Errorf("%w: "+tooHeavy+", or later", rpc.ErrUnavailable, picture.MostLoad>>20)
)

// Graces reports whether a source's report is a warning that may now pass a limit which the source has reached.
func (r *Reader) Graces(source string, rec *record.Record) bool {
	return r.warns(rec) && r.grace.Allow(source, rec)
}

// warns reports whether a record's value is a hazard, or one that the treaty cannot read on an attribute that it names.
func (r *Reader) warns(rec *record.Record) bool {
	policy := r.store.Policy()
	if policy.Treaty == nil {
		return false
	}
	_, named := policy.Treaty.SpellAttribute(rec.Attribute)
	sense := policy.Rule(rec.Thing, rec.Attribute).Sense(rec.Value)
	return sense == treaty.Hazard || named && sense.Warns()
}

// refuse takes a record that would overload its thing. A warning at most has to wait.
func (r *Reader) refuse(rec *record.Record, a *Admission) {
	if !r.warns(rec) {
		a.Err = errOverloading
	} else if a.graced = a.graced || r.grace.Allow(rec.Teller.Source, rec); !a.graced {
		a.Err = errHeavyWarning
	}
}

func withoutLocation(r record.Record) record.Record {
	extra := *r.Extra
	if extra.Location, r.Extra = "", &extra; extra == (record.Extra{}) {
		r.Extra = nil
	}
	return r
}

// noteOverloading lists the long records of each candidate that would overload its thing: those with shapes, which are to lose them,
// or if there are none, the rest. One that is already held, with its shape or without, is to be saved as it is held.
func noteOverloading(shard store.Shard, candidates []candidate, reply *admitReply) error {
	for _, c := range candidates {
		if !slices.ContainsFunc(c.records, func(r record.Record) bool { return run.IsLong(&r) }) {
			continue
		}
		var sought []record.Record
		for _, n := range outnumberedAmong(shard, c.records, func(n int) bool { return run.HasLongLocation(&c.records[n]) }) {
			sought = append(sought, c.records[n], withoutLocation(c.records[n]))
		}
		over := shard.Picture.Overloads(c.records)
		if over {
			sought = append(sought, c.records...)
		} else if sought == nil {
			continue
		}
		stamps, err := shard.Stamps(sought)
		if err != nil {
			return err
		}
		held := func(r record.Record) bool { _, is := stamps[r.ID()]; return is }
		var unplaced, overloading []int
		for n, r := range c.records {
			switch place := c.Places[n]; {
			case !run.IsLong(&r):
			case held(r):
				if over { // so that it adds nothing
					reply.Stamps[place] = stamps[r.ID()]
				}
			case run.HasLongLocation(&r) && (over || held(withoutLocation(r))):
				unplaced = append(unplaced, place)
			case over:
				overloading = append(overloading, place)
			}
		}
		if reply.Unplaced = append(reply.Unplaced, unplaced...); unplaced == nil {
			reply.Overloading = append(reply.Overloading, overloading...)
		}
	}
	return nil
}

// claimRoom is the budget that a store needs for each claim of a fact, which it may be judging for several callers at once.
const claimRoom = 4 << 10

// A Pile is the claims that sources of home have standing on a fact, beyond one for each session.
// Each bulletin, repeat and reused number leaves one for good.
type Pile struct {
	Own  map[string]int64 // by source; nil while each has less than is left
	Left int64            // of twice what a replica's budget allows one source
}

// Full reports whether a source has its share. As with a load, it may have as many as its network has left.
func (p *Pile) Full(source string) bool {
	const few = 16 // so few that thousands of sources may have them
	return p.Own[source] >= max(few, p.Left)
}

// Pile asks a replica for a fact's.
func (r *Reader) Pile(ctx context.Context, key answer.Key) (Pile, error) {
	replies, err := pileQuery.AskEach(ctx, r.store, []record.Partition{record.PartitionOf(key.Thing)}, pileAsk{r.store.Identity.Network, key})
	if len(replies) == 0 {
		return Pile{}, err
	}
	return replies[0], err
}

type pileAsk struct {
	Network string
	Key     answer.Key
}

var pileQuery = store.Query[pileAsk, Pile]{
	Name: "pile",
	Run: func(ctx context.Context, shards []store.Shard, ask pileAsk) (Pile, error) {
		shard := shards[0]
		release, err := shard.Picture.RoomFor(ctx, []string{ask.Key.Thing})
		if err != nil {
			return Pile{}, err
		}
		defer release()
		p, most := Pile{shard.Picture.Surplus(ask.Key, ask.Network), 2 * (shard.Memory() / claimRoom)}, int64(0)
		for _, own := range p.Own {
			p.Left, most = p.Left-own, max(most, own)
		}
		if most < p.Left {
			p.Own = nil
		}
		return p, nil
	},
}
