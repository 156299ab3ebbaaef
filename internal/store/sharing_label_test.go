package store_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

func TestAnAnswerListsAsPartialTheKindsThatItsRowsMark(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, reader := w.found("tessaly", 1), w.found("norvale", 1)
		w.link(origin, reader)
		w.boot()
		s, p := reader.stores[0].Store, record.PartitionOf("depot/1")
		for _, ruleComes := range []bool{true, false} {
			marks, fresh, err := store.Query[struct{}, bool]{Name: "slow", Run: func(_ context.Context, shards []store.Shard, _ struct{}) (bool, error) {
				if ruleComes {
					origin.share("depot", "nobody")
					time.Sleep(10 * time.Second)
				}
				return shards[0].Picture.Policy().Sharing.Of("depot/1").Partial, nil
			}}.Ask(w.Context(), s, []record.Partition{p}, false, struct{}{})
			w.must(err)
			if listed := slices.Contains(fresh.Imports[origin.name].Partial, "depot"); listed != marks[0] || listed == ruleComes {
				w.Errorf("a rule came during the read: %t. The rows are partial: %t, and the label is %+v", ruleComes, marks[0], fresh.Imports)
			}
		}
	})
}
