package verdict_test

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/knownissue"
)

// An inspector closes a bridge. Its name is enrolled anew at a lower level, under which it reopens the bridge. Others of that level agree for months.
func TestAClosureStandsAgainOnceItsReopeningAtAnotherLevelHasLapsed(t *testing.T) {
	t.Parallel()
	closure, reopening := timed("inspector", 4, "closed", 1, nil), timed("inspector", 2, "open", 60, nil)
	reopening.Seq = closure.Seq + 1
	passers := years(func(day int) (string, int, string) { return fmt.Sprint("passer-", day), 2, "open" })
	after := func(days int) verdict.Verdict {
		records := slices.Concat([]record.Record{closure, reopening}, passers[:days])
		for i := range records {
			records[i].Thing = "bridge/1"
		}
		return decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()}), records)
	}
	if v := after(20); v.Hazard || v.Rank > 0 {
		t.Errorf("after 20 days it is %s", gist(v))
	}
	v := after(60)
	if v.Hazard && v.Rank == 0 {
		t.Errorf("after 60 days it is %s, and in no queue", gist(v))
	}
	knownissue.Shows(t, "report-returns-after-a-change-of-level", v.Hazard, "after 60 days it is %s", gist(v))
}

// An officer closes a bridge. An inspector says that it is open, is enrolled anew at a lower level, and takes that back.
func TestAnAllClearStandsAgainOnceItsCorrectionAtAnotherLevelHasLapsed(t *testing.T) {
	t.Parallel()
	allClear, correction := timed("inspector", 4, "open", 60, nil), timed("inspector", 2, "closed", 120, nil)
	correction.Seq = allClear.Seq + 1
	passers := years(func(day int) (string, int, string) { return fmt.Sprint("passer-", day), 2, "open" })
	after := func(days int) verdict.Verdict {
		records := slices.Concat([]record.Record{timed("officer", 3, "closed", 1, nil), allClear, correction}, passers[:days])
		for i := range records {
			records[i].Thing = "bridge/1"
		}
		return decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()}), records)
	}
	if v := after(20); !v.Hazard {
		t.Errorf("after 20 days it is %s", gist(v))
	}
	v := after(60)
	knownissue.Shows(t, "report-returns-after-a-change-of-level", !v.Hazard && v.Rank == 0, "after 60 days it is %s", gist(v))
}
