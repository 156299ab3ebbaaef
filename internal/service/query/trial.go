package query

import (
	"context"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
)

// Trial returns the verdict that a fact would have if some stamped records of it,
// all from one network, were saved. It saves nothing.
func (r *Reader) Trial(ctx context.Context, records []record.Record) (answer.Verdict, error) {
	parts, fresh, err := trialQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(records[0].Thing)}, false, trialAsk{record.Pack(records), false})
	if err != nil {
		return answer.Verdict{}, err
	}
	err = r.flagVerdicts(ctx, parts[:1], false, &fresh)
	return parts[0], err
}

// TrialAbroad is Trial of shareable records, on the shareable claims alone, and with no regard to twins.
func (r *Reader) TrialAbroad(ctx context.Context, records []record.Record) (answer.Verdict, error) {
	parts, _, err := trialQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(records[0].Thing)}, false, trialAsk{record.Pack(records), true})
	if err != nil {
		return answer.Verdict{}, err
	}
	return parts[0], nil
}

type trialAsk struct {
	Added  record.Packed
	Abroad bool
}

var trialQuery = store.Query[trialAsk, answer.Verdict]{
	Name: "trial",
	Run: func(_ context.Context, shards []store.Shard, ask trialAsk) (v answer.Verdict, _ error) {
		added, err := ask.Added.Unpack()
		if err != nil {
			return v, err
		}
		return shards[0].Picture.Trial(shards[0].Picture.Policy(), added, picture.Span{Limit: MaxLimit}, ask.Abroad), nil
	},
}
