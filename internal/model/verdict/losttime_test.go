package verdict_test

import (
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

// policyAfterLosing has Norvale find, at its era's hour 2, that it may have stood still for so long.
func policyAfterLosing(t *testing.T, lost time.Duration) *verdict.Policy {
	found := timeline.LostTime{Era: timeline.EraKey{Network: "norvale", Era: datedEra}, At: 2 * time.Hour.Milliseconds(), Total: lost.Milliseconds()}
	return verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: timeline.NewOrder(timeline.Evidence{LostTimes: []timeline.LostTime{found}})})
}

func stampAt(d time.Duration) record.Stamp {
	return record.Stamp{Era: datedEra, Earliest: int32(d / record.Tick), Latest: int32(d/record.Tick) + 1}
}

func TestLostTimeAgesOnlyTheReportsFromBeforeItWasFound(t *testing.T) {
	t.Parallel()
	p := policyAfterLosing(t, 5*time.Hour)
	for made, want := range map[time.Duration]time.Duration{64 * time.Minute: roadsLast - 5*time.Hour, 128 * time.Minute: roadsLast} {
		due := decide(new(verdict.Judge), p, []record.Record{openRoad("crew", 1, stampAt(made))}).Due
		if lasts := time.Duration(due.MS)*time.Millisecond - made; lasts != want {
			t.Errorf("a report of %v lasts %v, want %v", made, lasts, want)
		}
	}
}

func TestAnAllClearFromBeforeLostTimeOutweighsNoLaterClosureUnseen(t *testing.T) {
	t.Parallel()
	closed := openRoad("passer-by", 1, stampAt(66*time.Minute))
	closed.Value, closed.Confidence = record.TextValue("closed"), 10
	records := []record.Record{openRoad("crew", 1, stampAt(64*time.Minute)), closed}
	for lost, queued := range map[time.Duration]bool{0: false, 3 * time.Minute: false, 11 * time.Hour: true} {
		if v := decide(new(verdict.Judge), policyAfterLosing(t, lost), records); (v.Reasons&verdict.ReasonUnknownAge != 0) != queued {
			t.Errorf("after losing %v the verdict is %+v", lost, v)
		}
	}
}
