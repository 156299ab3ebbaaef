package verdict_test

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/knownissue"
)

// A sender with no clock sees a road open, and holds that for two hours. It then fetches a token and sends it. A crew has closed the road meanwhile.
func TestAnAllClearThatWasHeldAndSentUnderANewerToken(t *testing.T) {
	t.Parallel()
	sentAt := func(d time.Duration) record.Stamp {
		now := timeline.Reading{Era: datedEra, Earliest: d.Milliseconds(), Latest: d.Milliseconds()}
		return timeline.Bracket(&now, now, timeline.DeviceTimes{})
	}
	closed, open := openRoad("crew", 1, sentAt(time.Hour)), openRoad("patrol", 1, sentAt(2*time.Hour))
	closed.Value = record.TextValue("closed")
	v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)}), []record.Record{closed, open})
	knownissue.Limit(t, "held-report-looks-newer", !v.Hazard && v.Rank == 0, "the road is %s, in no queue", gist(v))
}

// An own feed reports and confirms one number after another.
func TestTheDoubtsOfValuesThatAFeedNoLongerHas(t *testing.T) {
	t.Parallel()
	const values = 50
	var records []record.Record
	for k := range 2 * values {
		r := openRoad("loader", uint64(k+1)<<record.RevisionShift, record.Stamp{Era: datedEra, Earliest: int32(k) * 60 * ticksPerMinute, Latest: int32(k)*60*ticksPerMinute + 1})
		r.Teller, r.Attribute, r.Value = record.Intern("norvale", "loader", record.ListBoot+"gauges", "test", "officer"), "water_depth_cm", record.NumberValue(int64(k/2), 0)
		if k%2 == 1 {
			r = doubtOf(r)
		}
		records = append(records, r)
	}
	v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)}), records)
	kept := slices.DeleteFunc(v.Inputs, func(in verdict.Input) bool { return !in.Role.IsInput() })
	knownissue.Shows(t, "ended-doubts-are-kept", len(kept) >= values, "the fact has %d inputs", len(kept))
}
