package verdict_test

import (
	"fmt"
	"slices"
	"testing"

	"entente/internal/record"
	"entente/internal/timeline"
	"entente/internal/verdict"
)

func claimsOf(records []record.Record) (claims []verdict.Claim, idOf func(int) record.ID) {
	for i := range records {
		claims = append(claims, verdict.ClaimOf(&records[i]))
	}
	return claims, func(i int) record.ID { return records[i].ID() }
}

func sameVerdict(got, want verdict.Verdict) error {
	if gist(got) != gist(want) || got.Rank != want.Rank || got.Reasons != want.Reasons || got.Hazard != want.Hazard {
		return fmt.Errorf("it gives %s, rank %d for %v", gist(got), got.Rank, got.Reasons.Names())
	}
	return nil
}

// With one era in each network, and crossings that agree, a report is later than all that the ones it covers are later than.
func TestColdEntriesChangeNothing(t *testing.T) {
	allCold := 0
	eachWorld(t, func(w *world, records []record.Record) error {
		for i := range records {
			records[i].Stamp.Era = 1
		}
		w.policy = w.with(func(b *verdict.Basis) {
			w.evidence.Crossings = slices.DeleteFunc(w.evidence.Crossings, func(c timeline.Crossing) bool { return c.Earliest > c.Back })
			b.Order = timeline.NewOrder(w.evidence)
		})
		want := w.decide(records)
		claims, idOf := claimsOf(records)
		got, cold := sharedJudge.DecideWithCold(w.policy, w.thing, w.attribute, claims, idOf)
		allCold += cold
		for i, in := range got.Inputs {
			if in.Weight != want.Inputs[i].Weight || in.Role != want.Inputs[i].Role {
				return fmt.Errorf("claim %d is %v at %d", i, in.Role, in.Weight)
			}
		}
		return sameVerdict(got, want)
	})
	if allCold == 0 {
		t.Error("no entry was cold")
	}
}
