package record

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPlainTextsAreThoseOfTheGeneralDecoder(t *testing.T) {
	t.Parallel()
	random, parts, taken := rand.New(rand.NewPCG(3, 4)), []string{`","`, `"`, ",", "a", " ", `\`, "]", "é", "\n"}, 0
	for range 50_000 {
		list := `["`
		for range random.IntN(7) {
			list += parts[random.IntN(len(parts))]
		}
		var want []string
		if got, plain := AppendPlainTexts(nil, list+`"]`); plain {
			if taken++; json.Unmarshal([]byte(list+`"]`), &want) != nil || !slices.Equal(got, want) {
				t.Fatalf(`%s"] gave %q, want %q`, list, got, want)
			}
		}
	}
	if taken < 5000 {
		t.Errorf("only %d lists were plain", taken)
	}
}
