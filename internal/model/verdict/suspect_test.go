package verdict_test

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// decideAfter judges a bridge on which some records are followed by a responder's "open" on each of some days.
func decideAfter(t *testing.T, days int, first ...record.Record) verdict.Verdict {
	t.Helper()
	return decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()}), followed(days, first...))
}

func followed(days int, first ...record.Record) []record.Record {
	records := slices.Concat(first, years(func(day int) (string, int, string) { return fmt.Sprint("passer-", day), 2, "open" })[:days])
	for i := range records {
		records[i].Thing = "bridge/1"
	}
	return records
}

// An officer closes a bridge. An inspector says that it is open, is enrolled anew at a lower level, and takes that back.
func TestAnAllClearWhoseCorrectionAtAnotherLevelHasLapsedOpensNothingInSilence(t *testing.T) {
	t.Parallel()
	closure, allClear, correction := timed("officer", 3, "closed", 1, nil), timed("inspector", 4, "open", 60, nil), timed("inspector", 2, "closed", 120, nil)
	correction.Seq = allClear.Seq + 1
	if v := decideAfter(t, 20, closure, allClear, correction); !v.Hazard {
		t.Errorf("after 20 days it is %s", gist(v))
	}
	v := decideAfter(t, 60, closure, allClear, correction)
	if v.Reasons != verdict.ReasonLapsed || v.Rank < 4000 {
		t.Errorf("after 60 days it is %s, with rank %d for %v", gist(v), v.Rank, v.Reasons.Names())
	}

	var weighed []record.ID
	for i, r := range followed(60, closure, allClear, correction) {
		if in := v.Inputs[i]; in.Role.Counted() || in.Flags&verdict.Unanswered != 0 {
			weighed = append(weighed, r.ID())
		}
	}
	for name, answer := range map[string]record.Record{
		"a ruling":              timed("commander", 4, "open", 61*24*60, &record.Extra{Ruling: record.NewTimedRuling(weighed, 0)}),
		"an officer's new look": timed("relief", 3, "open", 61*24*60, nil),
	} {
		if v := decideAfter(t, 60, closure, allClear, correction, answer); v.Hazard || v.Rank > 0 {
			t.Errorf("after %s it is %s, queued for %v", name, gist(v), v.Reasons.Names())
		}
	}
}

// A caller's closure reopens a ruling, however little it comes to weigh.
func TestARulingThatALapsedReportHadReopenedIsQueued(t *testing.T) {
	t.Parallel()
	records := append(years(func(day int) (string, int, string) { return fmt.Sprint("caller-", day), 0, "open" })[:60],
		timed("commander", 4, "open", 1, &record.Extra{Ruling: record.NewTimedRuling([]record.ID{{1}}, 0)}), timed("caller", 0, "closed", 60, nil))
	for i := range records {
		records[i].Thing = "bridge/1"
	}
	if v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()}), records); v.Reasons != verdict.ReasonLapsed {
		t.Errorf("it is %s, queued for %v", gist(v), v.Reasons.Names())
	}
}
