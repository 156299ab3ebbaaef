package verdict_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

func TestOnlyAListedValueAnswersAHazardWhereAnyValueFits(t *testing.T) {
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	pump := func(source string, value record.Value, minute int32) record.Record {
		r := timed(source, 3, "", minute, nil)
		r.Thing, r.Value = "pump/1", value
		return r
	}
	down, safe := pump("one", record.TextValue("down"), 1), pump("two", record.TextValue("safe"), 30)
	for _, value := range []record.Value{record.TextValue("dwon"), record.NumberValue(0, 0)} {
		if v := decide(new(verdict.Judge), p, []record.Record{down, pump("three", value, 60)}); !v.Hazard || v.Rank == 0 {
			t.Errorf("after %v it is %s, with the rank %d", value, gist(v), v.Rank)
		}
		if v := decide(new(verdict.Judge), p, []record.Record{down, safe, pump("three", value, 60)}); v.Value != value || v.Rank > 0 {
			t.Errorf("after an all-clear and %v it is %s, with the rank %d", value, gist(v), v.Rank)
		}
	}
}

func TestRevokingARoutineSourceOpensNothingInSilence(t *testing.T) {
	basis := verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()}
	before := verdict.NewPolicy(basis)
	basis.Revoked = []verdict.Source{{Network: "norvale", Name: "caller"}}
	for _, extra := range []*record.Extra{nil, {Bulletin: "urn:bulletin:dot:5"}} {
		for _, grade := range []int{0, 4} {
			records := []record.Record{timed("caller", 0, "closed", 2, extra), timed("other", grade, "open", 1, nil)}
			closed := decide(new(verdict.Judge), before, records).Hazard
			if closed != (grade == 0) {
				t.Errorf("against the grade %d, closed is %v", grade, closed)
			}
			if v := decide(new(verdict.Judge), verdict.NewPolicy(basis), records); v.Hazard || v.Reasons == verdict.ReasonRevoked != closed {
				t.Errorf("against the grade %d it is %s, queued for %v", grade, gist(v), v.Reasons.Names())
			}
		}
	}
}

func TestALooserTreatyQueuesWhatNoCredibleReportHadClosed(t *testing.T) {
	first, second := exampleTreaty(t), exampleTreaty(t, `"responder", class = "trained"`, `"responder", class = "professional"`)
	records := []record.Record{timed("caller", 0, "closed", 1, nil), timed("helper", 2, "open", 1, nil)}
	if v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: first, Order: stormOrder()}), records); !v.Hazard {
		t.Errorf("under the first treaty it is %s", gist(v))
	}
	v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: second, Earlier: []*treaty.Treaty{first}, Order: stormOrder()}), records)
	if v.Hazard || v.Reasons != verdict.ReasonEarlierTreaty {
		t.Errorf("under the second it is %s, queued for %v", gist(v), v.Reasons.Names())
	}
}

func TestARuledRestrictionLapsesIntoTheQueue(t *testing.T) {
	first, second := exampleTreaty(t), exampleTreaty(t)
	second.Version++
	for i := range second.Mandates {
		second.Mandates[i].By = []string{"tessaly"}
	}
	open := timed("crew", 3, "open", 1, nil)
	records := []record.Record{open, timed("duty", 4, "restricted", 2, &record.Extra{Ruling: record.NewTimedRuling([]record.ID{open.ID()}, 0)})}
	if v := decide(new(verdict.Judge), verdict.NewPolicy(verdict.Basis{Treaty: first, Order: stormOrder()}), records); v.Rule != verdict.Ruled {
		t.Errorf("at first it is %s", gist(v))
	}
	records = append(records, timed("patrol", 4, "open", 120, nil))
	for reason, basis := range map[verdict.Reasons]verdict.Basis{
		verdict.ReasonEarlierTreaty: {Treaty: second, Earlier: []*treaty.Treaty{first}, Order: stormOrder()},
		verdict.ReasonRevoked:       {Treaty: first, Revoked: []verdict.Source{{Network: "norvale", Name: "duty"}}, Order: stormOrder()},
	} {
		if v := decide(new(verdict.Judge), verdict.NewPolicy(basis), records); v.Reasons != reason || v.Inputs[1].Flags&verdict.Unanswered == 0 {
			t.Errorf("it is %s, queued for %v and not %v", gist(v), v.Reasons.Names(), reason.Names())
		}
	}
}

func TestAnUnvouchedBulletinHasItsIssuersWeightOnlyForCaution(t *testing.T) {
	terms := exampleTreaty(t, `"urn:bulletin:"`+"\nclass = \"routine\"", `"urn:bulletin:"`+"\nclass = \"authoritative\"")
	p := verdict.NewPolicy(verdict.Basis{Treaty: terms, Order: stormOrder()})
	limit := func(source string, grade int, tonnes int64, bulletin string) record.Record {
		r := timed(source, grade, "", 1, &record.Extra{Bulletin: bulletin})
		r.Thing, r.Attribute, r.Value = "bridge/1", "load_limit_t", record.NumberValue(tonnes, 0)
		return r
	}
	for name, records := range map[string][]record.Record{
		"a patrol's limit is lowered": {limit("patrol", 2, 40, ""), limit("caller", 0, 5, "urn:bulletin:roads:17")},
		"but not raised":              {limit("patrol", 2, 5, ""), limit("caller", 0, 40, "urn:bulletin:roads:17")},
	} {
		if v := decide(new(verdict.Judge), p, records); v.Value != record.NumberValue(5, 0) {
			t.Errorf("%s: it is %s", name, gist(v))
		}
	}
}

func TestRevokingABulletinsFirstTellerQueuesWhatItsEchoThenEnds(t *testing.T) {
	basis := verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()}
	before := verdict.NewPolicy(basis)
	basis.Revoked = []verdict.Source{{Network: "norvale", Name: "first"}}
	after := verdict.NewPolicy(basis)
	depth := func(source string, grade int, cm int64, minute int32, extra *record.Extra) record.Record {
		r := timed(source, grade, "", minute, extra)
		r.Attribute, r.Value = "water_depth_cm", record.NumberValue(cm, 0)
		return r
	}
	old := &record.Extra{Bulletin: "urn:bulletin:rivers:1"}
	for grade := range 2 {
		restriction := []record.Record{timed("first", grade, "open", 1, old), timed("desk", 3, "restricted", 30, old), timed("desk", 3, "open", 60, old)}
		restriction[2].Seq++
		for _, records := range [][]record.Record{restriction, {depth("first", grade, 0, 1, old), depth("gauge", 1, 80, 30, nil), depth("desk", 3, 0, 60, old)}} {
			if v := decide(new(verdict.Judge), before, records); v.Value != records[1].Value {
				t.Errorf("before the revocation it is %s", gist(v))
			}
			want := verdict.ReasonRevoked
			if records[1].Extra == old {
				want |= verdict.ReasonUnheard // only its own name has ended it
			}
			if v := decide(new(verdict.Judge), after, records); v.Reasons != want || v.Inputs[0].Flags&verdict.Unanswered == 0 {
				t.Errorf("with a teller of grade %d it is %s, queued for %v", grade, gist(v), v.Reasons.Names())
			}
			if v := decide(new(verdict.Judge), after, []record.Record{records[0], records[2]}); v.Rank > 0 {
				t.Errorf("with nothing to end, it is queued for %v", v.Reasons.Names())
			}
		}
	}
}
