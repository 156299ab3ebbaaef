package logstore

import (
	"errors"
	"runtime"
	"testing"
	"weak"
)

func TestAHistoryThatDoesNotFitIsFreedThoughTwoHaveReadIt(t *testing.T) {
	var all chronicles
	key := factKey{"gauge/1", "level_cm"}
	first, second := all.find(key), all.find(key)
	first.copies.count = longHistory
	all.keep(key, first, 1)
	all.keep(key, second, 1)
	held := weak.Make(first)
	if runtime.GC(); held.Value() != nil {
		t.Error("it is still in memory")
	}
	runtime.KeepAlive(&all)
}

func TestRememberedHistoriesCanBeForgotten(t *testing.T) {
	f, w := newFixture(t, "a", 1), newWorld(1)
	f.must(errors.Join(f.Append(w.batch(2*longHistory*len(things))), f.Flush()))
	f.checkNewest(10)
	remembered := len(f.chronicles.kept)
	if ForgetHistories(f.Ledger); remembered != 1 || len(f.chronicles.kept) != 0 {
		t.Errorf("of %d, %d are left", remembered, len(f.chronicles.kept))
	}
	f.checkNewest(10)
}
