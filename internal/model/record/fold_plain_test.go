package record

import (
	"math/rand/v2"
	"testing"
)

func TestPlainTextFoldsAsAnyOther(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		text := make([]byte, rng.IntN(6))
		for i := range text {
			if text[i] = byte(rng.IntN(130)); rng.IntN(4) == 0 {
				text[i] = ' '
			}
		}
		if got, want := Fold(string(text)), foldUnicode(string(text)); got != want {
			t.Fatalf("%q folds to %q, want %q", text, got, want)
		}
	}
}

func BenchmarkFoldThing(b *testing.B) {
	for _, name := range []string{"", "road/a12-0417", "road/A12-0417"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				FoldThing(name)
			}
		})
	}
}
