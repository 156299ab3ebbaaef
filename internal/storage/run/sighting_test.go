package run

import (
	"testing"
	"time"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
)

func TestASensorWhoseClockWasSetBackKeepsBothPlaces(t *testing.T) {
	zero := time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)
	const before, after = `{"type":"Point","coordinates":[10,60]}`, `{"type":"Point","coordinates":[11,61]}`
	for _, back := range []time.Duration{time.Hour, 400 * 24 * time.Hour, 27 * 365 * 24 * time.Hour} {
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
		if all = PruneSightings(all); len(all) != 2 || all[0].Place != geometry.PlaceOf(before) || all[1].Place != geometry.PlaceOf(after) {
			t.Errorf("after a report that is dated %v back, the sightings are %+v", back, all)
		}
	}
}
