package sorted_test

import (
	"slices"
	"testing"

	"example.org/entente/internal/base/sorted"
)

func TestSetsLeaveTheirArgumentsAlone(t *testing.T) {
	some, set := []int{5, 1, 3, 1}, []int{1, 2, 5}
	for name, c := range map[string][2][]int{
		"union":    {sorted.Union(some, set), {1, 2, 3, 5}},
		"minus":    {sorted.Minus(some, set), {3}},
		"among":    {sorted.Among(some, set), {5, 1, 1}},
		"elements": {some, {5, 1, 3, 1}},
		"set":      {set, {1, 2, 5}},
	} {
		if !slices.Equal(c[0], c[1]) {
			t.Errorf("%s: got %v, want %v", name, c[0], c[1])
		}
	}
}

// Callers take nil to mean every element.
func TestAnEmptyUnionIsNotNil(t *testing.T) {
	if sorted.Union[string](nil, nil) == nil {
		t.Error("it is nil")
	}
}
