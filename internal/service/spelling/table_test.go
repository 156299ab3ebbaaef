package spelling

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestATableListsEachSpellingUnderItsFoldedName(t *testing.T) {
	t.Parallel()
	r, names, want := rand.New(rand.NewPCG(1, 2)), newTable(), map[string][]string{}
	for range 5000 {
		odd := fmt.Sprintf("road/%s-%d", []string{"AB", "Ab", "aB", " ab"}[r.IntN(4)], r.IntN(900))
		folded := record.FoldThing(odd)
		if _, found := names.find(odd, folded); found != slices.Contains(want[folded], odd) {
			t.Fatalf("%q is found: %t, beside %q", odd, found, want[folded])
		} else if !found {
			names.add(odd, folded)
			want[folded] = append(want[folded], odd)
		}
		if got := names.of(folded); !slices.Equal(got, want[folded]) || names.hasOnly(odd, folded) != (len(got) == 1) || names.of(odd) != nil {
			t.Fatalf("%q has %q, want %q", folded, got, want[folded])
		}
	}
}

func TestNamesWithOneHashStayApart(t *testing.T) {
	t.Parallel()
	names := newTable()
	names.add("road/A", "road/a")
	names.first[uint32(hash("road/b"))] = names.first[uint32(hash("road/a"))]
	if _, found := names.find("road/B", "road/b"); found || names.of("road/b") != nil {
		t.Error("one name is taken for the other")
	}
	names.add("road/B", "road/b")
	if a, b := names.of("road/a"), names.of("road/b"); !slices.Equal(a, []string{"road/A"}) || !slices.Equal(b, []string{"road/B"}) {
		t.Errorf("they have %q and %q", a, b)
	}
}
