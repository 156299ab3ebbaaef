package column

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestADraftGivesTheThingsThatAreSelected(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		thing := func() string { return fmt.Sprint("road/", random.IntN(40)) }
		all, things := make([]record.Record, fewRecords+random.IntN(50)), make([]string, 1+random.IntN(20))
		for i := range all {
			teller := record.Intern("norvale", fmt.Sprint("crew-", random.IntN(3)), "boot", "authority", "level")
			all[i] = record.Record{Thing: thing(), Attribute: "status", Teller: teller, Seq: uint64(i), Value: record.Value{Kind: record.Withdrawn}, ObservedAt: random.Int64N(1000)}
		}
		for i := range things {
			things[i] = thing()
		}
		slices.Sort(things)
		slices.SortFunc(all, func(a, b record.Record) int { return record.Compare(&a, &b) })
		want := slices.DeleteFunc(slices.Clone(all), func(r record.Record) bool { return !slices.Contains(things, r.Thing) })
		if err := Select("norvale", Draft(all), len(all), things, func(run []record.Record) bool {
			if len(want) == 0 || !slices.Equal(run, leadingThing(want)) {
				t.Fatalf("seed %d: it gave %v", seed, run)
			}
			want = want[len(run):]
			return true
		}); err != nil || len(want) > 0 {
			t.Fatalf("seed %d: it left out %v: %v", seed, want, err)
		}
	}
}
