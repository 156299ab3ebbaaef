package timekeeper

import (
	"errors"
	"testing"
	"time"

	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/record"
)

func TestAFloodOfErasGetsOnlyWhatTimeRenews(t *testing.T) {
	linked(t, func(w *world, ours, theirs *store) {
		next := record.Era(1)
		flood := func(want int64, when string) {
			var admitted int64
			for ; !errors.Is(ours.keeper.noteClaims(theirs.name, map[record.Era]int32{next: 0}, 0), quota.ErrFull); next++ {
				admitted++
			}
			if admitted < want-1 || admitted > want+1 { // the store's clock drifts
				w.t.Errorf("%s, %d eras were admitted, and not %d", when, admitted, want)
			}
		}
		limit := quota.Amount{}.MostEras()
		w.advance(quota.RenewalPeriod)
		flood(limit, "after a quiet year")
		w.advance(quota.RenewalPeriod / 4)
		flood(limit/4, "three months later")
		time.Sleep(2 * saveGap)
		ours.kill()
		ours.start()
		flood(0, "after a restart")
		w.advance(quota.RenewalPeriod / 4)
		flood(limit/4, "three months after the restart")
	})
}
