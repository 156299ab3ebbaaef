package verdict_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/knownissue"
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
	knownissue.Shows(t, "stored-retry-queues-a-fact", v.Hazard, "the closure was ended, and it is %s", gist(v))
}

// Each of two overlapping tries is stamped before the other is saved. By its first stamp, the all-clear may be the older.
func TestASecondCopyOfAnAgedAllClearEndsNoClosure(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	aged := func(seq uint64, value string, earliest, latest int32) record.Record {
		r := untimed(seq, value, latest)
		r.Confidence, r.Stamp.Earliest = record.Backdated, earliest*ticksPerMinute
		return r
	}
	records := []record.Record{aged(1, "closed", 0, 60), aged(2, "open", 40, 58)}
	if v := decide(new(verdict.Judge), p, records); !v.Hazard {
		t.Errorf("with one copy it is %s", gist(v))
	}
	v := decide(new(verdict.Judge), p, append(records, aged(2, "open", 40, 61)))
	if !v.Hazard || v.Rank == 0 {
		t.Errorf("with two it is %s, with the rank %d", gist(v), v.Rank)
	}
}

// The closure was seen at 50, under a token of 0. The all-clear was seen at 45, told at 61, and sent at 80.
func TestAnAgedAllClearThatWasHeldBackEndsNoAgedClosure(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	records := []record.Record{untimed(1, "closed", 51), untimed(2, "open", 66)}
	for i, earliest := range []int32{-11, 43} {
		records[i].Confidence, records[i].Stamp.Earliest = record.Backdated, earliest*ticksPerMinute
	}
	if v := decide(new(verdict.Judge), p, records); !v.Hazard || v.Rank == 0 {
		t.Errorf("it is %s, with the rank %d", gist(v), v.Rank)
	}
	for i := range records {
		records[i].ObservedAt = 60 + int64(i)
		records[i].Backdate(true)
	}
	if v := decide(new(verdict.Judge), p, records); !v.Hazard || v.Rank == 0 {
		t.Errorf("with readings it is %s, with the rank %d", gist(v), v.Rank)
	}
}

// These are also the records of a closure that came late, and of the report that ended it.
func TestADeviceThatRenumbersWithNoTokenOrClockHasItsClosureShown(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	v := decide(new(verdict.Judge), p, []record.Record{untimed(900, "open", 1), untimed(1, "closed", 60)})
	if v.Rank == 0 {
		t.Error("the fact is not queued")
	}
	if !v.Hazard {
		t.Errorf("the fact shows %v", v.Value)
	}
}

// A retry may come under a token that its device got after making the report. The first copy is superseded by then.
func TestAnAllClearThatIsRetriedUnderANewerTokenEndsNoClosure(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	records := []record.Record{timed("crew", 3, "open", 1, nil), timed("crew", 3, "closed", 3, nil), timed("crew", 3, "open", 6, nil)}
	records[1].Seq++
	if v := decide(new(verdict.Judge), p, records); !v.Hazard || v.Rank == 0 {
		t.Errorf("it is %s, with the rank %d", gist(v), v.Rank)
	}
}

// timed returns a report of some grade of source, made in a minute.
func timed(source string, grade int, value string, minute int32, extra *record.Extra) record.Record {
	r := untimed(1, value, minute)
	r.Teller, r.Stamp.Earliest, r.Extra = record.Intern("norvale", source, "b", "test", treaty.ExampleLevel("norvale", grade)), r.Stamp.Latest-4, extra
	return r
}

func TestANewTreatyWakesNoUnauthorisedAllClear(t *testing.T) {
	first, second := exampleTreaty(t), exampleTreaty(t)
	second.Version++
	for i := range first.Mandates {
		first.Mandates[i].By = []string{"tessaly"}
	}
	closure := timed("crew", 3, "closed", 1, nil)
	records := []record.Record{closure, timed("duty", 3, "open", 2, &record.Extra{Ruling: record.NewRuling([]record.ID{closure.ID()})})}
	if v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: first, Order: stormOrder()}), records); !v.Hazard {
		t.Errorf("under the first treaty it is %s", gist(v))
	}
	v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: second, Earlier: []*treaty.Treaty{first}, Order: stormOrder()}), records)
	if !v.Hazard || v.Rank == 0 {
		t.Errorf("under the second it is %s", gist(v))
	}
}

// The retelling then times the bulletin, which seems newer than the closure.
func TestRevokingABulletinsFirstTellerOpensNothing(t *testing.T) {
	monday, tuesday := &record.Extra{Bulletin: "urn:bulletin:dot:monday"}, &record.Extra{Bulletin: "urn:bulletin:dot:tuesday"}
	records := []record.Record{timed("passer-by", 0, "open", 1, monday), timed("crew", 3, "closed", 60, tuesday), timed("desk", 3, "open", 120, monday)}
	basis := verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()}
	if v := decide(new(verdict.Judge), verdict.NewPolicy(basis), records); !v.Hazard {
		t.Errorf("before the revocation it is %s", gist(v))
	}
	basis.Revoked = []verdict.Source{{Network: "norvale", Name: "passer-by"}}
	v := decide(new(verdict.Judge), verdict.NewPolicy(basis), records)
	if !v.Hazard {
		t.Errorf("after the revocation it is %s", gist(v))
	}
}

func TestAValueThatDoesNotFitEndsNoHazardInSilence(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	records := []record.Record{timed("one", 3, "closed", 1, nil), timed("two", 3, "clsoed", 30, nil)}
	if v := decide(new(verdict.Judge), p, records); v.Rank == 0 {
		t.Errorf("it is %s, in no queue", gist(v))
	}
	for i, depth := range []int64{90, -999} {
		records[i].Attribute, records[i].Value = "water_depth_cm", record.NumberValue(depth, 0)
	}
	if v := decide(new(verdict.Judge), p, records); v.Rank == 0 {
		t.Errorf("it is %s, in no queue", gist(v))
	}
}

// These are also the records of a closure that came late, under the token that both reports were made with.
func TestADeviceThatRenumbersAndKeepsItsTokenHasItsClosureHeard(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	records := []record.Record{untimed(900, "open", 2), untimed(1, "closed", 24*60)}
	records[0].Stamp.Earliest, records[1].Stamp.Earliest = 1, 1
	v := decide(new(verdict.Judge), p, records)
	if !v.Hazard || v.Rank == 0 {
		t.Errorf("it is %s, with the rank %d", gist(v), v.Rank)
	}
	records[0].ObservedAt, records[1].ObservedAt = 2, 1 // its clock was reset too
	if v = decide(new(verdict.Judge), p, records); !v.Hazard || v.Rank == 0 {
		t.Errorf("with readings it is %s, with the rank %d", gist(v), v.Rank)
	}
}

func TestAPasserBysBulletinSoftensNoCrewsHazard(t *testing.T) {
	terms := exampleTreaty(t, `"urn:bulletin:"`+"\nclass = \"routine\"", `"urn:bulletin:"`+"\nclass = \"authoritative\"")
	records := []record.Record{timed("crew", 3, "closed", 1, nil), timed("passer-by", 0, "full", 60, &record.Extra{Bulletin: "urn:bulletin:county:5"})}
	records[0].Thing, records[1].Thing = "shelter/1", "shelter/1"
	v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: terms, Order: stormOrder()}), records)
	if v.Value != records[0].Value {
		t.Errorf("it is %s", gist(v))
	}
}

// The device has lost its token with its numbering, and its clock has been reset.
func TestARenumberedClosureWithNoTokenHoldsThoughItHasAReading(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	records := []record.Record{untimed(900, "open", 2), untimed(1, "closed", 24*60)}
	records[0].Stamp.Earliest = 1
	if v := decide(new(verdict.Judge), p, records); !v.Hazard {
		t.Errorf("with no readings it is %s", gist(v))
	}
	records[0].ObservedAt, records[1].ObservedAt = 2, 1
	v := decide(new(verdict.Judge), p, records)
	if !v.Hazard || v.Rank == 0 {
		t.Errorf("it is %s, with the rank %d", gist(v), v.Rank)
	}
}

// The limit was set at 120, under a token of 60. The withdrawal was noted after it, and dates from about 90.
func TestABackdatedWithdrawalEndsNoLimitThatMayBeNewer(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for attribute, values := range map[string][2]record.Value{
		"status":       {record.TextValue("open"), record.TextValue("restricted")},
		"load_limit_t": {record.NumberValue(40, 0), record.NumberValue(3, 0)},
	} {
		records := []record.Record{timed("passer-by", 0, "", 1, nil), untimed(1, "", 120), untimed(2, "", 94)}
		records[1].Stamp.Earliest, records[2].Stamp.Earliest, records[2].Confidence = 60*ticksPerMinute, 88*ticksPerMinute, record.Backdated
		for i, value := range []record.Value{values[0], values[1], {Kind: record.Withdrawn}} {
			records[i].Thing, records[i].Attribute, records[i].Value = "bridge/1", attribute, value
		}
		if v := decide(new(verdict.Judge), p, records); v.Value != values[1] || v.Rank == 0 {
			t.Errorf("it is %s, with the rank %d", gist(v), v.Rank)
		}
	}
}
