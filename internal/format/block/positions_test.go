package block

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/format/column"
)

func TestPositionsComeBackFromBothFormats(t *testing.T) {
	for _, n := range []int{1, 2, 3, 255, 256, 257, column.MaxRecords} {
		var want []uint32
		var old []byte
		for _, at := range rand.New(rand.NewPCG(1, 1)).Perm(n) {
			want, old = append(want, uint32(at)), append(old, byte(at>>16), byte(at>>8), byte(at))
		}
		packed := packPositions(want)
		for _, b := range [][]byte{old, packed} {
			if got, err := unpackPositions(b, n); err != nil || !slices.Equal(got, want) {
				t.Errorf("%d positions in %d bytes differ: %v", n, len(b), err)
			}
		}
		if _, err := unpackPositions(packed[:len(packed)-1], n); err == nil || len(packed) >= len(old) {
			t.Errorf("%d positions take %d bytes, and cut short give %v", n, len(packed), err)
		}
	}
}
