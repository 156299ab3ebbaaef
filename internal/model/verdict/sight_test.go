package verdict_test

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A device's clock can only keep a report in sight, on a queued fact as on any other. That may be the narrowest
// copy of a retried report, without which a wider copy would queue the fact. So the queue is judged without those.
func TestDeviceClocksHideNoHazardAndClearNoQueue(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		narrowest, records := narrowestCopies(records), w.asStored(records)
		with := w.decide(records)
		for clocks, got := range w.withoutReadings(records, with) {
			if got.Hazard && !with.Hazard {
				return fmt.Errorf("with the clocks %s it is %+v", clocks, got)
			}
		}
		with = w.decide(narrowest)
		for clocks, got := range w.withoutReadings(narrowest, with) {
			if got.Rank > 0 && with.Rank == 0 || got.Rank/1000 > with.Rank/1000 { // the rest is the class of whoever supports the value
				return fmt.Errorf("with only the narrowest copies its rank is %d, and with the clocks %s it is %+v", with.Rank, clocks, got)
			}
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

// withoutReadings returns the verdicts with every clock stopped, and with every clock taken away. It leaves out
// the second where a report holds or counts only for want of a clock: without its reading, a report with a date is one with an age.
func (w *world) withoutReadings(records []record.Record, with verdict.Verdict) map[string]verdict.Verdict {
	reading := func(at int64) verdict.Verdict {
		claims, idOf := claimsOf(records)
		for i := range claims {
			if claims[i].Reading != record.NoReading {
				claims[i].Reading = at
			}
		}
		return new(verdict.Judge).Decide(w.policy, w.thing, w.attribute, claims, idOf)
	}
	stopped, gone := reading(0), reading(record.NoReading)
	for i, in := range gone.Inputs {
		role := with.Inputs[i].Role
		standsAgain := record.IsBackdated(records[i].Confidence) && in.Role.Counted() && (role == verdict.RoleReplaced || role == verdict.RoleSuperseded)
		if standsAgain || in.Flags&^with.Inputs[i].Flags&verdict.ReadsLater != 0 {
			return map[string]verdict.Verdict{"stopped": stopped}
		}
	}
	return map[string]verdict.Verdict{"stopped": stopped, "taken away": gone}
}

// The importer may prove an order that the origin could not, but only the origin sets its entries aside.
func TestARowsEntriesNeverGoCold(t *testing.T) {
	m := plainMerge(t)
	records := []record.Record{m.says("s1", "a", 2, "closed", 1, nil), m.says("s2", "a", 4, "open", 600, nil)}
	cold := func(claims []verdict.Claim, idOf func(int) record.ID) int {
		_, n := m.judge().DecideWithCold(m.policy, m.thing, m.attribute, claims, idOf)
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
