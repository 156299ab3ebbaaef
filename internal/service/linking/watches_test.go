package linking

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestWatchesHoldWhatMapsWould(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		table := watches{partition: record.Partition(seed * 51)}
		dependents, dirty := map[string][]string{}, map[string]bool{}
		for range 1000 {
			id, other := fmt.Sprint("bridge/", rng.IntN(100)), fmt.Sprint("bridge/", rng.IntN(100))
			switch rng.IntN(4) {
			case 0:
				if table.addDependent(table.intern(id), table.intern(other)); !slices.Contains(dependents[id], other) {
					dependents[id] = append(dependents[id], other)
				}
			case 1:
				table.soil(table.intern(id))
				dirty[id] = true
			case 2:
				table.at(table.intern(id)).dirty = false
				delete(dirty, id)
			default:
				most := 1 + rng.IntN(30)
				if got, want := table.ids(table.firstDirty(most)), slices.Sorted(maps.Keys(dirty))[:min(most, len(dirty))]; !slices.Equal(got, want) {
					t.Fatalf("seed %d: the first dirty ids are %q, want %q", seed, got, want)
				}
			}
			if got := table.ids(table.dependents(table.find(id))); !slices.Equal(got, dependents[id]) {
				t.Fatalf("seed %d: the dependents of %s are %q, want %q", seed, id, got, dependents[id])
			}
		}
	}
}

func TestBatchesTakeEachDirtyIDOnceAndInOrder(t *testing.T) {
	t.Parallel()
	const most = 4096
	for _, n := range []int{1, most, most + 1, 10 * most} {
		f, rng := &New(nil, nil).follower, rand.New(rand.NewPCG(uint64(n), 0))
		for p := range f.parts {
			f.parts[p].own = true
		}
		var want, got []string
		for range n {
			want = append(want, fmt.Sprint("bridge/", rng.Uint64()))
		}
		f.soil(want...)
		batches := 0
		for more := true; more; batches++ {
			var batch byPartition[[]string]
			batch, _, more = f.someDirty(most)
			ids := slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(batch))...)))
			if got = append(got, ids...); len(ids) > most+record.Partitions {
				t.Fatalf("a batch has %d ids", len(ids))
			}
			for _, id := range ids {
				part := &f.parts[record.PartitionOf(id)]
				part.at(part.find(id)).dirty = false
			}
		}
		if slices.Sort(want); !slices.Equal(got, want) || batches > 1+3*n/most {
			t.Errorf("%d batches took %d ids, which should be all %d in order", batches, len(got), n)
		}
	}
}
