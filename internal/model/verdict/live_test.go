package verdict_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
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
	t.Parallel()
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
		got, cold := w.judge().DecideWithCold(w.policy, w.thing, w.attribute, claims, idOf)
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

// The networks' eras are not related. The older report is cold in one case, and live in the other.
func TestAReportOlderThanOneThatARulingNamesDoesNotPutItsEndInDoubt(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: timeline.NewOrder(timeline.Evidence{})})
	abroad := func(source string, minute int32) record.Record {
		r := timed(source, 3, "open", minute, nil)
		r.Teller = record.Intern("tessaly", source, "b", "test", "supervisor")
		return r
	}
	named := abroad("crew", 2000)
	ruling := timed("duty", 3, "open", 1, &record.Extra{Ruling: record.NewTimedRuling([]record.ID{named.ID()}, time.Hour)})
	for minute, queued := range map[int32]bool{1: false, 1990: false, 2000: true, 2010: true} {
		v := decide(new(verdict.Judge), p, []record.Record{named, ruling, abroad("patrol", minute)})
		if v.Rule != verdict.Ruled || (v.Reasons == verdict.ReasonUnknownAge) != queued {
			t.Errorf("with a report of minute %d it is %s, queued for %v", minute, gist(v), v.Reasons.Names())
		}
	}
}

// A report with no latest bound makes cold an earlier clock, so it must be one itself.
func TestAnEndlessReportLeavesARulingsEndInDoubt(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: timeline.NewOrder(timeline.Evidence{})})
	ruling := timed("duty", 3, "open", 1, &record.Extra{Ruling: record.NewTimedRuling(nil, time.Hour)})
	clock, endless := timed("patrol", 3, "open", 1, nil), timed("crew", 3, "open", 2000, nil)
	for _, r := range []*record.Record{&clock, &endless} {
		r.Teller = record.Intern("tessaly", r.Teller.Source, "b", "test", "supervisor")
	}
	endless.Stamp.Latest = record.NoLatest
	if v := decide(new(verdict.Judge), p, []record.Record{ruling, clock}); v.Reasons != verdict.ReasonUnknownAge {
		t.Fatalf("without it the fact is %s, queued for %v", gist(v), v.Reasons.Names())
	}
	if v := decide(new(verdict.Judge), p, []record.Record{ruling, clock, endless}); v.Reasons != verdict.ReasonUnknownAge {
		t.Errorf("with it the fact is %s, queued for %v", gist(v), v.Reasons.Names())
	}
}
