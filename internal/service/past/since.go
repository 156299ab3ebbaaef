package past

import (
	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/model/frontier"
)

// ThingsSince returns, in order, the things of the records that a partition may have got after a time. It reports false if any thing may have changed.
func ThingsSince(s *store.Store, shard store.Shard, t Time) (things []string, known bool) {
	now := store.CheckpointOf(s, shard.Partition)
	then, err := find(shard, t)
	if err != nil || len(then.Held) == 0 || then.Partial || now.Partial || len(then.Summarised)+len(now.Summarised) > 0 {
		return nil, false
	}
	things, err = thingsIn(shard, frontier.Of(now.Held.Minus(then.Held)), nil)
	return things, err == nil
}
