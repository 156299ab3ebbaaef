package linking

import (
	"maps"
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

func TestATableOfWatchesHoldsWhatAMapWouldInLittleRoom(t *testing.T) {
	for seed := range uint64(20) {
		rng, keys := rand.New(rand.NewPCG(seed, 68)), make([]uint64, 1+seed*seed)
		for i := range keys {
			keys[i] = rng.Uint64() | 1 | ^uint64(0)<<(64-seed%4) // which crowd the table's end
		}
		var table watchTable
		want := map[uint64]watch{}
		for step := range 4000 {
			key := keys[rng.IntN(len(keys))]
			had, has := want[key]
			if got, known := table.get(key); known != has || got != had {
				t.Fatalf("seed %d, step %d: got %v and %v, want %v and %v", seed, step, got, known, had, has)
			}
			if rng.IntN(10) < 1+8*(1-step/1000%2) {
				want[key] = watch{[]uint64{0, unknownLabel, run.Kept(rng.Uint64())}[rng.IntN(3)], record.Partition(rng.IntN(record.Partitions))}
				table.put(key, want[key])
			} else if has {
				table.remove(key)
				delete(want, key)
			}
			if table.count != len(want) || len(table.slots) > 8+2*len(want) {
				t.Fatalf("seed %d, step %d: it counts %d of %d, in %d slots", seed, step, table.count, len(want), len(table.slots))
			}
		}
		if !maps.Equal(maps.Collect(table.all), want) {
			t.Fatalf("seed %d: it yields other watches than it was given", seed)
		}
	}
}
