package run

import (
	"testing"
	"time"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
)

func TestASensorWhoseClockWasResetStillMovesItsThing(t *testing.T) {
	zero := time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)
	const before, after = `{"type":"Point","coordinates":[10,60]}`, `{"type":"Point","coordinates":[11,61]}`
	const reset = 27 * 365 * 24 * time.Hour
	for back, want := range map[time.Duration]string{time.Hour: before, 400 * 24 * time.Hour: before, reset: after} {
		var d Reducer
		var all []Sighting
		for i, location := range []string{before, after} {
			r := record.Record{
				Thing: "flood/1", Attribute: "status", Teller: record.Intern("norvale", "sensor", "b", "x", "l"), Seq: uint64(i + 1), Value: record.TextValue("closed"),
				Stamp:      record.Stamp{Era: record.NewEra(zero, 0), Earliest: record.NoEarliest, Latest: int32(100 + i)},
				ObservedAt: zero.Add(-back * time.Duration(i)).UnixMicro(), Confidence: record.Backdated, Extra: &record.Extra{Location: location},
			}
			all = d.appendSighting(all, &r)
		}
		all = PruneSightings(all)
		if wrong := len(all) != 1 || all[0].Place != geometry.PlaceOf(want); back == reset {
			knownissue.Shows(t, "reset-clock-keeps-an-old-place", wrong, "the sightings are %+v", all)
		} else if wrong {
			t.Errorf("after a report that is dated %v back, the sightings are %+v", back, all)
		}
	}
}
