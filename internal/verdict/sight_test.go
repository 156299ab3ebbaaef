package verdict_test

import (
	"fmt"
	"slices"
	"testing"

	"entente/internal/record"
	"entente/internal/verdict"
)

// A device's clock can only keep a report in sight, on a queued fact as on any other. That may be the narrowest
// copy of a retried report, without which a wider copy would queue the fact. So the queue is judged without those.
func TestDeviceClocksHideNoHazardAndClearNoQueue(t *testing.T) {
	eachWorld(t, func(w *world, records []record.Record) error {
		narrowest, records := narrowestCopies(records), w.asStored(records)
		if with, got := w.decide(records), w.decideWithoutReadings(records); got.Hazard && !with.Hazard {
			return fmt.Errorf("without readings it is %+v", got)
		}
		if with, got := w.decide(narrowest), w.decideWithoutReadings(narrowest); got.Rank > 0 && with.Rank == 0 || got.Rank/1000 > with.Rank/1000 { // the rest is the class of whoever supports the value
			return fmt.Errorf("with only the narrowest copies its rank is %d, and without readings it is %+v", with.Rank, got)
		}
		return nil
	})
}

func narrowestCopies(records []record.Record) []record.Record {
	return slices.DeleteFunc(slices.Clone(records), func(x record.Record) bool {
		return some(records, func(y *record.Record) bool {
			return y.ID() == x.ID() && record.CompareCopies(y.Stamp, y.Teller, x.Stamp, x.Teller) < 0
		})
	})
}

// asStored leaves out the wider copies where reports are backdated. Those can hold, so a store gives a retry the stamp that it has.
func (w *world) asStored(records []record.Record) []record.Record {
	if w.notes {
		return narrowestCopies(records)
	}
	return records
}

// decideWithoutReadings stops every clock at one time. A device that has none is trusted less to order its reports.
func (w *world) decideWithoutReadings(records []record.Record) verdict.Verdict {
	claims, idOf := claimsOf(records)
	for i := range claims {
		if claims[i].Reading != record.NoReading {
			claims[i].Reading = 0
		}
	}
	return sharedJudge.Decide(w.policy, w.thing, w.attribute, claims, idOf)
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
