package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/knownissue"
)

// An officer writes a long warning as a bridge's status. Others of that level say "open" for weeks, and are not sure enough to answer it.
func TestALongWarningLapsesAndLeavesNoMarker(t *testing.T) {
	t.Parallel()
	policy := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t, "credible_confidence = 50", "credible_confidence = 80"), Order: stormOrder()})
	after := func(days int) verdict.Verdict {
		records := []record.Record{timed("inspector", 3, strings.Repeat("The deck has cracked. ", 14), 1, nil)}
		for _, r := range years(func(day int) (string, int, string) { return fmt.Sprint("patrol-", day), 3, "open" })[:days] {
			r.Confidence = 70
			records = append(records, r)
		}
		for i := range records {
			records[i].Thing = "bridge/1"
		}
		return decide(new(verdict.Judge), policy, records)
	}
	if v := after(20); v.Rank == 0 {
		t.Errorf("after 20 days it is %s", gist(v))
	}
	v := after(60)
	knownissue.Shows(t, "long-warning-lapses-unremembered", v.Rank == 0, "after 60 days it is %s", gist(v))
}
