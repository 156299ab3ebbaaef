package fairshare_test

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/fairshare"
)

// A sender that never gets its receipt sends the whole batch again, once a second.
func TestResendsSpendNoGraceThatNewWarningsNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batch, seconds = 200, 600
		var grace fairshare.Grace
		passed, passes := map[uint64]bool{}, 0
		for range seconds {
			for seq := range uint64(batch) {
				if grace.Allow("crew", &record.Record{Thing: "road/1", Attribute: "status", Seq: seq}) {
					passed[seq], passes = true, passes+1
				}
			}
			time.Sleep(time.Second)
		}
		if len(passed) != batch || passes > 4*batch+128+seconds {
			t.Errorf("%d of %d warnings got through, in %d passes", len(passed), batch, passes)
		}
	})
}
