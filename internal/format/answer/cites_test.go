package answer

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCitationsAreCutUpAsTheDecoderWould(t *testing.T) {
	t.Parallel()
	rng, parts := rand.New(rand.NewPCG(1, 1)), []string{`","`, `","`, `"`, `,`, `a`, `list=`, ` `, `\"`, `\\`, `\`, "\n", "é", "\xff", `]`, `1`}
	for range 50_000 {
		list := `["`[rng.IntN(20)/19:]
		for range rng.IntN(6) {
			list += parts[rng.IntN(1+rng.IntN(len(parts)))]
		}
		list += `"]`[rng.IntN(20)/19:]
		var want []string
		if json.Unmarshal([]byte(list), &want) != nil {
			want = nil
		}
		if got := appendItems(nil, list); !slices.Equal(got, want) {
			t.Fatalf("%s gives %q, want %q", list, got, want)
		}
	}
}
