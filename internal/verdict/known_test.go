package verdict_test

import (
	"testing"

	"entente/internal/record"
	"entente/internal/testkit/knownissue"
	"entente/internal/verdict"
)

func untimed(seq uint64, value string, arrival int32) record.Record {
	return record.Record{
		Thing: "road/4", Attribute: "status", Teller: record.Intern("norvale", "crew", "b", "test", "officer"), Seq: seq, Value: record.TextValue(value),
		ObservedAt: record.NoReading, Stamp: record.Stamp{Era: 1, Earliest: record.NoEarliest, Latest: arrival * ticksPerMinute},
	}
}

// Stores no longer make such a copy, but keep those that earlier releases made.
func TestAStoredRetryOfASupersededReportQueuesNothing(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	v := decide(new(verdict.Judge), p, []record.Record{untimed(1, "closed", 1), untimed(2, "open", 2), untimed(1, "closed", 3)})
	knownissue.Shows(t, "stored-retry-queues-a-fact", v.Rank > 0, "the copy queues the fact for %v", v.Reasons.Names())
}

// These are also the records of a closure that came late, and of the report that ended it.
func TestADeviceThatRenumbersWithNoTokenOrClockHasItsClosureShown(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	v := decide(new(verdict.Judge), p, []record.Record{untimed(900, "open", 1), untimed(1, "closed", 60)})
	if v.Rank == 0 {
		t.Error("the fact is not queued")
	}
	knownissue.Shows(t, "renumbered-closure-is-only-queued", !v.Hazard, "the fact shows %v", v.Value)
}
