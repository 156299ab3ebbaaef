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
		knownissue.Shows(w.T, "undated-block-is-taken-for-a-rollback", len(a.state().Losses()) > 0, "%d losses are declared", len(a.state().Losses()))
	})
}
