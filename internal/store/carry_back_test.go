package store_test

import (
	"bytes"
	"testing"

	"example.org/entente/internal/testkit/memnet"
)

func TestADriveSaysThatItLeavesOutWhatHomeHasLost(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		w.cut(a, b, memnet.Reset)
		var backup bytes.Buffer
		w.must(a.api().Backup(w.Context(), &backup))
		a.save(a.report("crew", 2, "road/1", "closed"))
		b.carryIn(a.carryOut(b, false))
		a.loseEveryDisk()
		a.restore(backup.Bytes())
		if loaded := a.carryIn(b.carryOut(a, false)); loaded.Lacking != 1 || loaded.Shortfall() == nil {
			w.Errorf("a drive without the closure gave %+v", loaded)
		}
		if loaded := a.carryIn(b.carryOut(a, true)); loaded.Added != 1 || loaded.Shortfall() != nil {
			w.Errorf("a drive with everything gave %+v", loaded)
		}
	})
}
