package answer

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/base/wire"
)

// Whatever the order of the steps, and wherever the fact passes between stores, it is clear only if nothing spoke against that.
func TestAFactIsClearOnlyWithoutACaveatOrADoubt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		v, allClear, all := Verdict{Summary: Summary{Due: new(time.Unix(0, 0))}}, rng.IntN(4) > 0, Caveats(0)
		v.SetAllClear(allClear)
		for range rng.IntN(5) {
			c := Caveats(rng.Uint32() & rng.Uint32() & rng.Uint32())
			switch rng.IntN(4) {
			case 0:
				v.Qualify(c)
				all |= c
			case 1:
				v.Explain(c)
				said := v.Sentence
				all |= c
				if v.Explain(c); v.Sentence != said {
					t.Fatalf("seed %d: a caveat is told twice: %s", seed, v.Sentence)
				}
			case 2:
				Doubt{Link: LinkSplit, Rank: 1}.Explain(&v)
				allClear = false
			case 3:
				var got Verdict
				if err := wire.Unmarshal(wire.MustMarshal(v), &got); err != nil {
					t.Fatal(err)
				}
				v = got
			}
		}
		if v.Clear != (allClear && all == 0) || v.ClearButForCaveats() != allClear || v.Clearance.Caveats != all ||
			v.Overdue != (all&Overdue != 0) || v.Partial != (all&Partial != 0) || v.Outside != (all&Outside != 0) {
			t.Fatalf("seed %d: with all-clear %t and caveats %b, the fact is %+v", seed, allClear, all, v.Summary)
		}
	}
}

func TestQualifyingAFactFromJSONNeverMakesItClear(t *testing.T) {
	t.Parallel()
	for text, clear := range map[string]bool{`{"clear":true}`: true, `{"overdue":true}`: false, `{}`: false} {
		var s Summary
		if err := json.Unmarshal([]byte(text), &s); err != nil {
			t.Fatal(err)
		}
		if s.Qualify(0); s.Clear != clear {
			t.Errorf("no caveat made %+v of %s", s, text)
		}
		if s.Qualify(Unconfirmed); s.Clear {
			t.Errorf("%s is clear, though unconfirmed", text)
		}
	}
}
