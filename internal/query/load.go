package query

import (
	"fmt"
	"slices"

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
