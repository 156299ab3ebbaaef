package query

import (
	"context"
	"fmt"
	"slices"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/rpc"
	"entente/internal/storage/picture"
	"entente/internal/storage/run"
	"entente/internal/store"
)

var errOverloading = fmt.Errorf("%w: this source would have over %d MiB of long values, citations and shapes standing on this thing; send the report short, and without its location",
	rpc.ErrRefused, picture.MostLoad>>20)

// refuseOverloading lists the long records of each candidate that would overload its thing.
// One that is already held is not refused, and takes the stamp that it has, so that it adds nothing.
func refuseOverloading(shard store.Shard, candidates []candidate, reply *admitReply) error {
	for _, c := range candidates {
		if !slices.ContainsFunc(c.records, func(r record.Record) bool { return run.IsLong(&r) }) || !shard.Picture.Overloads(c.records) {
			continue
		}
		stamps, err := shard.Stamps(c.records)
		if err != nil {
			return err
		}
		for n := range c.records {
			if r := &c.records[n]; !run.IsLong(r) {
				continue
			} else if stamp, held := stamps[r.ID()]; held {
				reply.Stamps[c.Places[n]] = stamp
			} else {
				reply.Overloading = append(reply.Overloading, c.Places[n])
			}
		}
	}
	return nil
}

// claimRoom is the budget that a store needs for each claim of a fact, which it may be judging for several callers at once.
const claimRoom = 4 << 10

// Overgrown reports whether a source of home has more claims standing on a fact than a replica's budget allows.
// Each bulletin, repeat and reused number leaves one for good.
func (r *Reader) Overgrown(ctx context.Context, source string, key answer.Key) (bool, error) {
	ask := overgrownAsk{r.store.Identity.Network, source, key}
	replies, err := overgrownQuery.AskEach(ctx, r.store, []record.Partition{record.PartitionOf(key.Thing)}, ask)
	return slices.Contains(replies, true), err
}

type overgrownAsk struct {
	Network, Source string
	Key             answer.Key
}

var overgrownQuery = store.Query[overgrownAsk, bool]{
	Name: "overgrown",
	Run: func(ctx context.Context, shards []store.Shard, ask overgrownAsk) (bool, error) {
		shard := shards[0]
		release, err := shard.Picture.RoomFor(ctx, []string{ask.Key.Thing})
		if err != nil {
			return false, err
		}
		defer release()
		return int64(shard.Picture.Surplus(ask.Key, ask.Network, ask.Source)) > shard.Memory()/claimRoom, nil
	},
}
