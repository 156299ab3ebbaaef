package homeonly_test

import (
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// The closure that had replaced an all-clear, and so ended its notice, is recalled. It is older than the one that was kept before it.
func TestAnAllClearThatStandsAgainIsQueuedAgain(t *testing.T) {
	terms, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "a"}, {Name: "tessaly", RootKey: "b"}}))
	if err != nil {
		t.Fatal(err)
	}
	policy := verdict.NewPolicy(verdict.Basis{Treaty: terms})
	var held []record.Record
	pay := func() (queued bool) {
		held = append(held, homeonly.NewThing(policy, held).Owed(func(r *record.Record) bool { return r.HomeOnly })...)
		abroad := slices.DeleteFunc(slices.Clone(held), func(r record.Record) bool { return r.HomeOnly })
		claims := make([]verdict.Claim, len(abroad))
		for i := range abroad {
			claims[i] = verdict.ClaimOf(&abroad[i])
		}
		return new(verdict.Judge).Decide(policy, "bridge/1", "status", claims, func(i int) record.ID { return abroad[i].ID() }).Rank > 0
	}
	say := func(seq uint64, value string, kept bool) (queued bool) {
		held = append(held, record.Record{
			Thing: "bridge/1", Attribute: "status", Seq: seq, ObservedAt: record.NoReading, Value: record.TextValue(value), HomeOnly: kept,
			Teller: record.Intern("norvale", "crew", "b", "Roads", treaty.ExampleLevel("norvale", 2)),
			Stamp:  record.Stamp{Era: 1, Earliest: int32(100 * seq), Latest: int32(100*seq + 10)},
			Extra:  &record.Extra{Cites: `"` + strings.Repeat("a", 32) + `"`},
		})
		return pay()
	}
	say(1, "open", false)
	noticed, recalled := say(3, "closed", true), len(held)
	if replaced := say(2, "closed", false); !noticed || replaced {
		t.Fatalf("it is queued beside the kept closure: %t, and once it is replaced: %t", noticed, replaced)
	}
	if held[recalled].HomeOnly = true; !pay() {
		t.Error("the all-clear stands abroad in no queue")
	}
	if count := len(held); !pay() || len(held) > count {
		t.Errorf("%+v is owed on top", held[count:])
	}
	if say(4, "open", false) {
		t.Error("a new all-clear is queued")
	}
}
