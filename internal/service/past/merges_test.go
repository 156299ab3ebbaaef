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

func TestAMergeIsNotComparedWithTheTimeBeforeTheOneThatItTouches(t *testing.T) {
	at := func(ms int64) Time { return Time{Era: 1, MS: ms} }
	first := Merge{Network: "tessaly", Began: at(10), Linked: at(20), Ended: at(30)}
	second := Merge{Network: "tessaly", Began: at(30), Linked: at(30), Ended: at(40)}
	beside := Merge{Network: "aldmoor", Began: at(5), Linked: at(35), Ended: at(50)}
	without, _ := runningWith(second, second.Ended, []Merge{beside, second, first})
	if want := []Since{{Network: "aldmoor", After: at(5)}, {Network: "tessaly", After: at(30)}}; !slices.Equal(without, want) {
		t.Errorf("it is compared without %v, want %v", without, want)
	}
}

// Three partners' merges reach the journal up to five seconds after the times that they tell of.
func TestAnEndedMergeIsComparedBesideTheSameMerges(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 2))
		var journal stages
		for _, network := range []string{"a", "b", "c"} {
			at, saved := Time{Era: 1, MS: 1}, Time{Era: 1}
			for range 4 {
				m := Merge{Network: network}
				for _, reached := range []*Time{&m.Began, &m.Linked, &m.Ended} {
					at.MS += 1 + rng.Int64N(4000)
					*reached, saved.MS = at, max(saved.MS+1, at.MS+rng.Int64N(5000))
					journal = append(journal, stage{m, Time{Era: 1, MS: 3*saved.MS + int64(network[0]-'a')}})
				}
			}
		}
		slices.SortFunc(journal, func(a, b stage) int { return a.saved.Compare(b.saved) })
		for i, s := range journal {
			if !s.over() {
				continue
			}
			without, cuts := runningWith(s.Merge, s.Ended, journal[:i+1].beside(s.Merge))
			if w, c := runningWith(s.Merge, s.Ended, journal.beside(s.Merge)); !slices.Equal(w, without) || !slices.Equal(c, cuts) {
				t.Fatalf("seed %d: %+v was compared without %v, and later without %v", seed, s.Merge, without, w)
			}
		}
	}
}
