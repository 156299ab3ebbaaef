package store_test

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAReportThatAnEarlierReleaseSentUnsavedComesBackAsNoRollback(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		unsaved := a.seal(1, 0, a.report("crew", 2, thing, "closed"))
		a.rollBack(a.snapshot()) // the upgrade
		b.carryIn(rewrite(b, a.carryOut(b, true), func(all []archive.Entry) []archive.Entry {
			return slices.Insert(all, 1, archive.Entry{Block: &unsaved})
		}))
		time.Sleep(time.Minute)
		if losses := a.state().Losses(); len(losses) > 0 || a.fact(thing).Value.Text != "closed" {
			w.Errorf("%d losses are declared, or the report is not back", len(losses))
		}
		knownissue.Shows(w.T, "unsaved-report-is-suspected", len(a.state().Suspicions()) > 0, "%d losses are suspected", len(a.state().Suspicions()))
	})
}
