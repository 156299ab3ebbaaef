package topn

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASetKeepsWhatSortingWould(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		n, all := 1+rng.IntN(20), rng.Perm(rng.IntN(200))
		s := New(n, cmp.Compare[int])
		for _, item := range all {
			if bound := s.Bound(); bound == nil || item < *bound {
				s.Add(item)
			}
		}
		slices.Sort(all)
		if got, want := s.Sorted(), all[:min(n, len(all))]; !slices.Equal(got, want) {
			t.Fatalf("the least %d are %v, want %v", n, got, want)
		}
	}
}

func TestASetOfLargeItemsKeepsWhatFillsItsRoomAndOneMore(t *testing.T) {
	set := New(1000, cmp.Compare[int]).Within(100, func(int) int { return 30 })
	for _, item := range rand.Perm(500) {
		if set.Add(item); len(set.items) > 7 {
			t.Fatalf("it holds %d items", len(set.items))
		}
	}
	if got := set.Sorted(); !slices.Equal(got, []int{0, 1, 2, 3, 4}) {
		t.Errorf("it kept %v", got)
	}
}
