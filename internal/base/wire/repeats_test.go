package wire_test

import (
	"slices"
	"testing"

	"example.org/entente/internal/base/wire"
)

func TestRepeatsComeBackAsTheyWereOrAreRefused(t *testing.T) {
	t.Parallel()
	var list, got wire.Repeats[int]
	for i := range 256 {
		if err := wire.Unmarshal(wire.MustMarshal(list), &got); err != nil || !slices.Equal(got, list) {
			t.Fatalf("%v came back as %v, %v", list, got, err)
		}
		list = append(list, 1<<40+i, 1<<40+i/2)
	}
	if _, err := wire.Marshal(append(list, 0)); err == nil || len(wire.MustMarshal(list)) > 256*9+len(list)+10 {
		t.Error("it takes 257 distinct items, or encodes some twice")
	}
	if wire.Unmarshal(wire.MustMarshal([]any{[]int{7}, []byte{1}}), &got) == nil {
		t.Errorf("an item that is not there reads as %v", got)
	}
}
