package verdict_test

import (
	"fmt"
	"testing"

	"entente/internal/record"
	"entente/internal/verdict"
)

// A device's clock can only keep a report in sight, on a queued fact as on any other. That may be the
// narrowest copy of a retried report, without which a later copy would queue the fact.
func TestDeviceClocksHideNoHazardAndClearNoQueue(t *testing.T) {
	eachWorld(t, func(w *world, records []record.Record) error {
		with := w.decide(records)
		claims, idOf := claimsOf(records)
		ids := map[record.ID]bool{}
		for i := range claims {
			claims[i].Reading, ids[idOf(i)] = record.NoReading, true
		}
		got := sharedJudge.Decide(w.policy, w.thing, w.attribute, claims, idOf)
		if retried := len(ids) < len(claims); got.Hazard && !with.Hazard || got.Rank > 0 && with.Rank == 0 && !retried {
			return fmt.Errorf("without readings it is %+v", got)
		}
		return nil
	})
}

// The importer may prove an order that the origin could not, but only the origin sets its entries aside.
func TestARowsEntriesNeverGoCold(t *testing.T) {
	m := plainMerge(t)
	records := []record.Record{m.says("s1", "a", 2, "closed", 1, nil), m.says("s2", "a", 4, "open", 600, nil)}
	cold := func(claims []verdict.Claim, idOf func(int) record.ID) int {
		_, n := sharedJudge.DecideWithCold(m.policy, m.thing, m.attribute, claims, idOf)
		return n
	}
	if n := cold(claimsOf(records)); n != 1 {
		t.Fatalf("%d of the records are cold", n)
	}
	m.rows["norvale"] = append(m.row("norvale", records[1:], verdict.Question{}), m.row("norvale", records[:1], verdict.Question{})...)
	if n := cold(m.held()); n != 0 || len(m.rows["norvale"]) != 2 {
		t.Errorf("%d of the row's %d entries are cold", n, len(m.rows["norvale"]))
	}
}
