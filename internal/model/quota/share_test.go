package quota_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/quota"
)

// Origins take what they may, in any order.
func TestTheDiskIsSharedByNeed(t *testing.T) {
	const disk = 1 << 30
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		used := make([]int64, 1+random.IntN(40))
		limit := func(i int) int64 { return quota.Defaults(disk, slices.Delete(slices.Clone(used), i, i+1)...).Bytes }
		if limit(0) < disk/4 {
			t.Fatalf("seed %d: the only large one among %d may take %d bytes", seed, len(used), limit(0))
		}
		for range 200 {
			i := random.IntN(len(used))
			used[i] = max(used[i], min(limit(i), used[i]+random.Int64N(disk>>random.IntN(10))))
		}
		var total int64
		for i := range used {
			if total += used[i]; limit(i) < disk/4/int64(len(used)) || total > disk/2 {
				t.Fatalf("seed %d: they use %v, and number %d may take %d", seed, used, i, limit(i))
			}
		}
	}
}
