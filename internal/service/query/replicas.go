package query

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

// Replicas is Status for each of this store's own replicas, so its cost does not grow
// with the network. It fails unless this store itself can answer for all of them.
func (r *Reader) Replicas(ctx context.Context) (answer.Replicas, error) {
	self, own := r.store.Identity.Node, []record.Partition{}
	if m := r.store.Board.State().Map(r.store.Identity.Network); m != nil {
		for p := range record.Partitions {
			if m.Holds(self, record.Partition(p)) {
				own = append(own, record.Partition(p))
			}
		}
	}
	replicas, fresh, err := replicasQuery.ask(ctx, r, own, false, self)
	if err == nil && len(replicas) < len(own) {
		err = fmt.Errorf("%w: %s is leaving %d of its partitions to their other replicas", rpc.ErrUnavailable, self, len(own)-len(replicas))
	}
	return answer.Replicas{Replicas: replicas, Freshness: fresh}, err
}

// replicasQuery's request is the only store whose replicas are wanted.
var replicasQuery = inAnyOrder(newSurvey("replicas",
	func(of string, shards iter.Seq[store.Shard]) (replicas []answer.Replica, _ error) {
		for shard := range shards {
			if shard.Store != of {
				continue
			}
			counts, holdings, verdicts, err := shard.Totals()
			if err != nil {
				return nil, err
			}
			replicas = append(replicas, answer.Replica{
				Partition: int(shard.Partition), Observations: counts, HoldingsDigest: holdings.String(),
				PictureDigest: verdicts.Exact.String(), JointDigest: verdicts.Digest.String(), Facts: verdicts.Facts, Contested: verdicts.Contested,
			})
		}
		return replicas, nil
	},
	func(_ string, parts [][]answer.Replica) []answer.Replica {
		all := append([]answer.Replica{}, slices.Concat(parts...)...)
		slices.SortFunc(all, func(a, b answer.Replica) int { return a.Partition - b.Partition })
		return all
	}))
