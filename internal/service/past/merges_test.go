package past

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Up to three stores follow each cut, each by its own looks. All but one may stop at any stage, or end it long after.
func TestEachCutIsOneMergeWhoeverFollowedIt(t *testing.T) {
	t.Parallel()
	const apart = 1000
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var entries []Merge
		cuts := map[string]int{"tessaly": 1 + rng.IntN(4), "aldmoor": 1 + rng.IntN(4)}
		for _, network := range []string{"tessaly", "aldmoor"} {
			for cut := range cuts[network] {
				at := func(stage int) Time { return Time{Era: 1, MS: int64(cut*apart + stage*100 + rng.IntN(100))} }
				goesOn := cut == cuts[network]-1 && seed%2 == 0
				for store := range 1 + rng.IntN(3) {
					m := Merge{Network: network, Began: at(0)}
					if entries = append(entries, m); store > 0 && rng.IntN(3) == 0 {
						continue
					}
					m.Linked = at(1)
					if entries = append(entries, m); goesOn || store > 0 && rng.IntN(3) == 0 {
						continue
					}
					m.Ended = at(2 + store*rng.IntN(2)*rng.IntN(20))
					entries = append(entries, m)
				}
			}
		}
		all := mergesOf(entries)
		rng.Shuffle(len(entries), func(i, k int) { entries[i], entries[k] = entries[k], entries[i] })
		if again := mergesOf(entries); !slices.Equal(all, again) {
			t.Fatalf("seed %d: one order gives %v, and another %v", seed, all, again)
		}
		newest := map[string]bool{"tessaly": true, "aldmoor": true}
		for _, m := range all {
			cuts[m.Network]--
			cut := int64(cuts[m.Network])
			if m.Began.MS/apart != cut || !m.linked() || m.over() == (newest[m.Network] && seed%2 == 0) || m.over() && m.Ended.MS/apart != cut {
				t.Fatalf("seed %d: cut %d is listed as %v, among %v", seed, cut, m, all)
			}
			newest[m.Network] = false
		}
		if cuts["tessaly"] != 0 || cuts["aldmoor"] != 0 {
			t.Fatalf("seed %d: %v lacks the cuts %v", seed, all, cuts)
		}
	}
}
