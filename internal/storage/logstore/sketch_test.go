package logstore

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASketchCountsEachKeyOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, distinct := range []int{0, 1, 300, crowdSketch - 1, 5000, 200_000} {
		keys := make([]uint64, distinct)
		for i := range keys {
			keys[i] = random.Uint64()
		}
		whole, parts := sketch{size: crowdSketch}, sketch{size: crowdSketch}
		whole.add(slices.Concat(keys, keys))
		for some := range slices.Chunk(slices.Concat(keys, keys[distinct/2:]), 1+distinct/7) {
			part := sketch{size: crowdSketch}
			part.add(some)
			parts.join(&part)
		}
		// The bounds are over seven standard errors away, since the seed is new in each run.
		got, want := whole.count(), int64(distinct)
		if parts.count() != got || distinct < crowdSketch && got != want || got < want*2/3 || got > want*3/2 {
			t.Errorf("%d keys count as %d, and in parts as %d", distinct, got, parts.count())
		}
	}
}
