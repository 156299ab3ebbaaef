package timeline

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestGuessesFindWhatALinearSearchFinds(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 44))
	for range 20_000 {
		values := make([]int64, 1+rng.IntN(200))
		for i := 1; i < len(values); i++ {
			values[i] = values[i-1] + [...]int64{0, 9, 10, 10, 10, 11, 500}[rng.IntN(7)]
		}
		goal := rng.Int64N(values[len(values)-1]+40) - 20
		want := slices.IndexFunc(append(values, goal), func(v int64) bool { return v >= goal })
		if got := firstToReach(int64(len(values)), goal, 10, func(i int64) int64 { return values[i] }); got != int64(want) {
			t.Fatalf("%d is first reached at %d of %v, not at %d", goal, want, values, got)
		}
	}
}

func TestADriftingClockTakesFewGuesses(t *testing.T) {
	calls := 0
	firstToReach(1<<31-1, 123_456_789_012, 200, func(i int64) int64 { calls++; return point{}.floor(200 * i) })
	if calls > 6 {
		t.Errorf("it took %d calls", calls)
	}
}
