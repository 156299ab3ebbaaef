package query

import (
	"context"

	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// recallLinked readies the rows of linked ids for a follower who hears of ended hazards, if another picture has counted its changes so far.
func (r *Reader) recallLinked(ctx context.Context, shards []store.Shard, ask *changesAsk) error {
	var foreign []picture.Mark
	for _, shard := range shards {
		if m := ask.Marks[shard.Partition]; ask.Interest.Ended && shard.Picture.HoldsGroups() && !shard.Picture.Counted(m) {
			foreign = append(foreign, m)
		}
	}
	if foreign == nil {
		return nil
	}
	return r.Links.Recall(ctx, shards, foreign, ask.Stale)
}
