package query_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// A follower that moves to another replica is sent only what its bookmark does not name.
func TestABookmarkNamesNoRecordThatCameAfterItsRowsWereHeld(t *testing.T) {
	withNetwork(t, func(n *network) {
		for _, m := range n.Stores {
			if shard, holds := store.HeldShard(m.Store, record.PartitionOf("road/1")); holds {
				shard.Picture.Hold()
				defer shard.Picture.LetGo()
				before := m.API.Reader.Differences.Bookmark(shard, false)
				n.save(n.report("crew", 2, "road/1", "closed"))
				for len(store.CheckpointOf(m.Store, shard.Partition).Held) == 0 {
					time.Sleep(time.Millisecond)
				}
				if after := m.API.Reader.Differences.Bookmark(shard, false); !reflect.DeepEqual(after, before) {
					n.Errorf("the bookmark went from %+v to %+v", before, after)
				}
				return
			}
		}
		n.Check(errors.New("no store holds the road"))
	})
}
