package homeonly_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// A crew's reports are shareable, marked or kept, and arrive in any order, among another source's. Each is followed by what is owed.
func TestAnAllClearIsQueuedAbroadWhileAKeptWarningHasTakenItBack(t *testing.T) {
	terms, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "a"}, {Name: "tessaly", RootKey: "b"}}))
	if err != nil {
		t.Fatal(err)
	}
	policy := verdict.NewPolicy(verdict.Basis{Treaty: terms})
	open, rule := record.TextValue("open"), policy.Rule("bridge/1", "status")
	kept := func(r *record.Record) bool { return r.HomeOnly && r.Extra.Note == "" }
	judge := func(held []record.Record, counts func(record.Record) bool) verdict.Verdict {
		held = slices.DeleteFunc(slices.Clone(held), func(r record.Record) bool { return !counts(r) })
		claims := make([]verdict.Claim, len(held))
		for i := range held {
			claims[i] = verdict.ClaimOf(&held[i])
		}
		return new(verdict.Judge).Decide(policy, "bridge/1", "status", claims, func(i int) record.ID { return held[i].ID() })
	}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		made := make([]record.Record, 2+random.IntN(6))
		for i := range made {
			source := []string{"crew", "crew", "crew", "other"}[random.IntN(4)]
			made[i] = record.Record{
				Thing: "bridge/1", Attribute: "status", Seq: uint64(i + 1), ObservedAt: record.NoReading,
				Teller: record.Intern("norvale", source, "b", "Roads", treaty.ExampleLevel("norvale", 2)),
				Value:  record.TextValue([]string{"open", "open", "restricted", "closed"}[random.IntN(4)]),
				Stamp:  record.Stamp{Era: 1, Earliest: int32(100 + 8*i), Latest: int32(110 + 8*i)},
			}
			if source == "crew" && random.IntN(2) == 0 {
				made[i].HomeOnly, made[i].Extra = true, &record.Extra{Cites: `"` + strings.Repeat("a", 32) + `"`, Note: []string{"", "", "marked"}[random.IntN(3)]}
			}
		}
		var held []record.Record
		for _, i := range random.Perm(len(made)) {
			held = append(held, made[i])
			held = append(held, homeonly.NewThing(policy, held).Owed(kept)...)
		}
		if again := homeonly.NewThing(policy, held).Owed(kept); again != nil {
			t.Fatalf("seed %d: %+v is still owed", seed, again)
		}

		var last *treaty.Reading
		takenBack, wasEver := false, false // a kept reopening may leave the notice standing
		for _, r := range made {
			if said := rule.Read(r.Value); r.Teller.Source == "crew" && !r.HomeOnly {
				last, takenBack, wasEver = &said, false, false
			} else if kept(&r) && last != nil {
				takenBack = said.Compare(last) < 0
				wasEver = wasEver || takenBack
			}
		}
		for _, atHome := range []bool{false, true} {
			with := judge(held, func(r record.Record) bool { return atHome || !r.HomeOnly })
			without := judge(made, func(r record.Record) bool { return atHome || !r.HomeOnly })
			if with.Value != without.Value && (with.Value == open || without.Hazard) ||
				with.Rank == 0 && (takenBack || without.Rank > 0) || with.Rank > 0 && !wasEver && without.Rank == 0 {
				t.Fatalf("seed %d: at home is %t, taken back is %t: %+v, and with no notices %+v", seed, atHome, takenBack, with, without)
			}
		}
	}
}
