package store_test

import (
	"testing"
	"time"
)

func TestAfterALossADriveGivesNoPointBeforeTheNoticeOfAKeptClosure(t *testing.T) {
	inWorld(t, func(w *world) {
		home, partner, closed := w.keptAfterALoss()
		for range 3 {
			partner.carryIn(home.carryOut(partner, true))
			partner.isNotClearAfter(home, closed)
			home.carryIn(partner.carryOut(home, false))
			time.Sleep(20 * time.Second)
		}
		w.must(partner.imported(home, closed)())
	})
}
