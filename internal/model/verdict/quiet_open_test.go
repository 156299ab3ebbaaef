package verdict_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/knownissue"
)

// In each of these a closure ends in no queue, though the records show a reason for doubt.

func TestAClosureThatIsSaidAnewSoonAfterARulingReopensIt(t *testing.T) {
	t.Parallel()
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	closed := timed("sensor", 3, "closed", 1, nil)
	ruling := timed("duty", 3, "open", 60, &record.Extra{Ruling: record.NewRuling([]record.ID{closed.ID()})})
	saidAnew := func(ticksLater int32) verdict.Verdict {
		again := closed
		again.Stamp.Earliest, again.Stamp.Latest = ruling.Stamp.Latest+ticksLater, ruling.Stamp.Latest+ticksLater+4
		return decide(new(verdict.Judge), p, []record.Record{closed, ruling, again})
	}
	if v := saidAnew(3 * ticksPerMinute); !v.Hazard {
		t.Errorf("three minutes later it is %s", gist(v))
	}
	v := saidAnew(ticksPerMinute / 2)
	knownissue.Shows(t, "quick-restart-drops-a-closure", !v.Hazard && v.Rank == 0, "half a minute later it is %s, in no queue", gist(v))
}

// The closure is number 1, reads a second before the all-clear, and arrives after it.
func TestASteadyDevicesClosureThatArrivesLastIsHeard(t *testing.T) {
	t.Parallel()
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)})
	arriving := func(ticksLater int32) verdict.Verdict {
		open := openRoad("sensor", 900, record.Stamp{Era: datedEra, Earliest: 104, Latest: 108})
		closed := openRoad("sensor", 1, record.Stamp{Era: datedEra, Earliest: 100, Latest: 108 + ticksLater})
		open.ObservedAt, closed.ObservedAt, closed.Value = 26_000_000, 25_000_000, record.TextValue("closed")
		return decide(new(verdict.Judge), p, []record.Record{open, closed})
	}
	if v := arriving(ticksPerMinute / 4); !v.Hazard {
		t.Errorf("after 15 s it is %s", gist(v))
	}
	v := arriving(ticksPerMinute / 12)
	knownissue.Shows(t, "quick-restart-drops-a-closure", !v.Hazard && v.Rank == 0, "after 5 s it is %s, in no queue", gist(v))
}
