package query

import (
	"context"
	"slices"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/storage/picture"
	"entente/internal/store"
)

// Trial returns the verdict that a fact would have if some stamped records of it,
// all from one network, were saved. It saves nothing.
func (r *Reader) Trial(ctx context.Context, records []record.Record) (answer.Verdict, error) {
	parts, fresh, err := trialQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(records[0].Thing)}, false, pack(records))
	if err != nil {
		return answer.Verdict{}, err
	}
	err = r.flagVerdicts(ctx, parts[:1], false, &fresh)
	return parts[0], err
}

func pack(run []record.Record) packedRun {
	return packedRun{Network: run[0].Teller.Network, Count: len(run), Rows: record.AppendRows(nil, run)}
}

func (p packedRun) unpack() ([]record.Record, error) {
	return record.ReadRows(p.Network, p.Rows, p.Count)
}

var trialQuery = store.Query[packedRun, answer.Verdict]{
	Name: "trial",
	Run: func(_ context.Context, shards []store.Shard, ask packedRun) (v answer.Verdict, _ error) {
		added, err := ask.unpack()
		if err != nil {
			return v, err
		}
		key, policy := answer.Key{Thing: added[0].Thing, Attribute: added[0].Attribute}, shards[0].Picture.Policy()
		held, err := shards[0].History(key.Thing)
		if err != nil {
			return v, err
		}
		copied := picture.New(policy).Partition(shards[0].Partition)
		for r := range slices.Chunk(append(held, added...), 1) {
			if r[0].Attribute == key.Attribute {
				copied.Apply(r)
			}
		}
		v, _ = copied.Fact(policy, key, picture.Span{Limit: 1})
		return v, nil
	},
}
