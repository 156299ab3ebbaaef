package run

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEachGivesEveryKeyOnceFromTheLastRunThatHasIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		rng, dir := rand.New(rand.NewPCG(seed, 0)), NewDir(nil, 1<<20)
		var cursors Cursors
		want := map[string]uint64{}
		for n := range rng.Uint64N(9) {
			var w Writer
			for i, left := rng.IntN(100), 1+rng.IntN(20); left > 0; i, left = i+1+rng.IntN(3), left-1 {
				thing := fmt.Sprintf("road/%03d", i)
				w.Number(n)
				w.End(Key{Thing: thing}, 0)
				want[thing] = n
			}
			cursors = append(cursors, w.Finish(dir).Scan())
		}
		cursors.Seek(Key{})
		var order []string
		got := map[string]uint64{}
		for c := range cursors.Each {
			order, got[c.Key.Thing] = append(order, c.Key.Thing), new(c.Body()).Number()
		}
		if !maps.Equal(got, want) || !slices.Equal(order, slices.Sorted(maps.Keys(want))) {
			t.Fatalf("seed %d: got %v in the order %v, want %v", seed, got, order, want)
		}
	}
}
