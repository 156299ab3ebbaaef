package query_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

func TestManyExportsOpenFewWindows(t *testing.T) {
	withNetwork(t, func(n *network) {
		const exports, mostTurns = 12, 3
		n.populate(1)
		parts := []record.Partition{record.PartitionOf(thingName(0))}
		holder := 0 // the others do not know the query
		for storeName(holder) != n.Stores[0].Board.State().Map("norvale").Replicas(parts[0])[0] {
			holder++
		}
		var opened atomic.Int32
		release := make(chan struct{})
		slow := store.Query[struct{}, bool]{Name: "slow", Run: func(ctx context.Context, shards []store.Shard, _ struct{}) (bool, error) {
			return shards[0].Window(ctx, "", func(*record.Record) bool { return false }, 10, func([]record.Record) bool {
				opened.Add(1)
				<-release
				return false
			})
		}}
		var all sync.WaitGroup
		for range exports {
			all.Go(func() {
				if _, _, err := slow.Ask(n.Context(), n.Stores[holder].Store, parts, false, struct{}{}); err != nil {
					n.Error(err)
				}
			})
		}
		time.Sleep(time.Second)
		atOnce := opened.Load()
		close(release)
		if all.Wait(); atOnce < 1 || atOnce > mostTurns || opened.Load() != exports {
			n.Errorf("%d windows were open at once, and %d in all; want 1 to %d, and %d", atOnce, opened.Load(), mostTurns, exports)
		}
	})
}
