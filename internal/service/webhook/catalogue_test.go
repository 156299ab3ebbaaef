package webhook

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/mvregister"
	"example.org/entente/internal/model/record"
)

func TestTheStrictestEditThatNoneReplacesHolds(t *testing.T) {
	open, closed := hook{Name: "desk", URL: "https://a.example", HomeOnly: true}, hook{Name: "desk", URL: "https://b.example"}
	removed, moved := hook{Name: "desk"}, hook{Name: "desk", URL: "https://c.example"}
	stored := func(attribute string, number uint64, v any) record.Record {
		return record.Record{Attribute: attribute, Seq: number, Value: record.TextValue(string(wire.MustMarshal(v)))}
	}
	set := func(number uint64, h hook, nonce string, replaces ...string) record.Record {
		return stored(editAttribute, number, edit{Hook: h, Edit: mvregister.Edit{Nonce: nonce, Replaces: replaces}, Made: int64(number)})
	}
	type all = []record.Record
	old := all{stored(numberedAttribute, 0, removed), stored(numberedAttribute, 1, closed)}
	upgraded, err := catalogueOf(old)
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		records all
		want    hook
	}{
		"replaced":                {all{set(0, closed, "a"), set(1, open, "b", "a")}, open},
		"a race":                  {all{set(0, closed, "a"), set(0, open, "b")}, closed},
		"an add that came late":   {all{set(0, open, "a"), set(1, removed, "b", "a"), set(9, closed, "c", "a")}, hook{}},
		"moved, then restored":    {all{set(1, closed, "a"), set(5, moved, "b")}, moved},
		"added again":             {all{set(0, open, "a"), set(1, removed, "b", "a"), set(2, open, "c", "b")}, open},
		"the latest of 0.1.0's":   {old, closed},
		"a tie of 0.1.0's":        {append(all{stored(numberedAttribute, 1, removed)}, old...), hook{}},
		"one of 0.1.0's replaced": {append(all{set(2, open, "a", upgraded.Edits["desk"][0].Nonce)}, old...), open},
	} {
		rng := rand.New(rand.NewPCG(1, 1))
		for range 20 {
			rng.Shuffle(len(c.records), reflect.Swapper(c.records))
			if got, err := catalogueOf(c.records); err != nil || got.Hooks["desk"] != c.want {
				t.Fatalf("%s: %+v holds, want %+v (%v)", name, got.Hooks, c.want, err)
			}
		}
	}
}
