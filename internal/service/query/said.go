package query

import (
	"context"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// A SaidRequest names a fact and a witness.
type SaidRequest struct {
	Key                      answer.Key
	Network, Source, Witness string
}

// Said returns a witness's last report on a fact in each of its boots.
func (r *Reader) Said(ctx context.Context, req SaidRequest) (answer.Said, error) {
	parts, _, err := saidQuery.Ask(ctx, r.store, []record.Partition{record.PartitionOf(req.Key.Thing)}, false, req)
	if err != nil {
		return answer.Said{}, err
	}
	return answer.Said{Reports: filled(parts[0])}, nil
}

var saidQuery = store.Query[SaidRequest, []answer.LastReport]{
	Name: "said",
	Run: func(_ context.Context, shards []store.Shard, req SaidRequest) ([]answer.LastReport, error) {
		return shards[0].Picture.Said(req.Key, req.Network, req.Source, req.Witness), nil
	},
}
